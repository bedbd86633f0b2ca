// The statements that read and write rows.
#pragma once

#include <optional>
#include <string>

#include "sql/parser/ast/expressions.h"

namespace spillway::sql::ast {

struct Stmt;

// An entry of a select list or of RETURNING.
struct SelectItem {
  const Expr* value;
  std::string_view alias;
  int32_t position = 0;  // Counted from 1.
};

// The name that PostgreSQL gives to an output column: its alias, or one that is taken from its value.
std::string column_name(const SelectItem& item);

struct Alias {
  std::string_view name;
  Identifiers columns;
};

struct FromItem : OneOf<struct TableRef, struct SubqueryRef, struct FunctionRef, struct JoinRef> {};

struct TableRef {
  std::string_view visible_name() const { return alias.name.empty() ? table.name : alias.name; }

  ObjectName table;
  Alias alias;
};

struct SubqueryRef {
  const SelectStmt* select;
  Alias alias;
  bool lateral;
};

// A function may always use the items to its left, so the word LATERAL adds nothing.
struct FunctionRef {
  const Expr* call;  // A FunctionCall, or the likes of CURRENT_SCHEMA and CAST.
  Alias alias;
  bool with_ordinality;
  List<TypeName> column_types = {};  // Of a column definition list, whose names are those of the alias.
  int32_t position = 0;              // Of the call, counted from 1.
};

// CROSS JOIN is an inner join without a condition.
struct JoinRef {
  enum class Kind : uint8_t { inner, left, right, full };

  Kind kind;
  FromItem left;
  FromItem right;
  const Expr* on;
  Identifiers using_columns;
  bool natural;
};

struct CommonTableExpr {
  std::string_view name;
  Identifiers columns;
  const Stmt* statement;                     // A SELECT, an INSERT, an UPDATE or a DELETE.
  std::optional<bool> is_materialized = {};  // If MATERIALIZED or NOT MATERIALIZED was written.
};

struct WithClause {
  List<CommonTableExpr> entries;
  bool recursive;
};

// FOR UPDATE and its kin. Both enumerations rise in strictness.
struct LockingClause {
  enum class Strength : uint8_t { key_share, share, no_key_update, update };
  enum class Wait : uint8_t { block, skip_locked, nowait };

  Strength strength;
  Wait wait;
  List<ObjectName> tables;  // Empty means all.
};

struct SetOperation {
  enum class Kind : uint8_t { set_union, intersect, except };

  Kind kind;
  bool all;
  const SelectStmt* left;
  const SelectStmt* right;
};

struct SelectStmt {
  bool has_group_by() const { return !group_by.empty() || !grouping_sets.empty(); }

  const WithClause* with = nullptr;

  // Its rows come from a set operation, or from VALUES, or else from the members that follow those.
  const SetOperation* set_operation = nullptr;
  List<Exprs> values;  // All are of one length.
  bool distinct = false;
  Exprs distinct_on;
  List<SelectItem> targets;
  List<FromItem> from;
  const Expr* where = nullptr;
  Exprs group_by;
  List<List<size_t>> grouping_sets;  // Positions in that. Empty for a plain GROUP BY.
  bool has_distinct_sets = false;
  const Expr* having = nullptr;

  List<SortItem> order_by;
  const Expr* offset = nullptr;
  const Expr* limit = nullptr;
  bool with_ties = false;
  List<LockingClause> locking;
};

// The one expression of a SELECT that has nothing else, or null.
const Expr* sole_expression(const Stmt& statement);

// SET (a, b) = (1, 2) arrives as two of these.
struct SetItem {
  std::string_view column;
  const Expr* value;
  bool sets_part;  // As in SET a.b = 1, which is most often a mistaken SET table.column = 1.
  // In SET (a, b) = (SELECT ...), the value is that subquery, and the column gets one of its outputs.
  size_t output = 0;
  size_t outputs = 0;
};

struct OnConflictClause {
  bool has_target() const { return !keys.empty() || !constraint.empty(); }

  Exprs keys;  // With the predicate, they choose the indexes.
  const Expr* predicate = nullptr;
  std::string_view constraint;
  List<SetItem> update;  // Empty for DO NOTHING.
  const Expr* where = nullptr;
};

struct InsertStmt {
  enum class Overriding : uint8_t { nothing, user_value, system_value };

  const WithClause* with;
  TableRef target;
  Identifiers columns;
  Overriding overriding;
  const SelectStmt* source;  // Null for DEFAULT VALUES.
  const OnConflictClause* on_conflict;
  List<SelectItem> returning;
};

struct UpdateStmt {
  const WithClause* with;
  TableRef target;
  List<SetItem> set;
  List<FromItem> from;
  const Expr* where;
  List<SelectItem> returning;
};

struct DeleteStmt {
  const WithClause* with;
  TableRef target;
  List<FromItem> using_items;
  const Expr* where;
  List<SelectItem> returning;
};

// WHEN [NOT] MATCHED.
struct MergeAction {
  enum class Kind : uint8_t { nothing, insert, update, erase };

  Kind kind = Kind::nothing;
  bool is_for_matched;
  const Expr* condition;
  List<SetItem> set = {};
  Identifiers columns = {};
  InsertStmt::Overriding overriding = {};
  Exprs values = {};
};

struct MergeStmt {
  const WithClause* with;
  TableRef target;
  FromItem source;
  const Expr* on;
  List<MergeAction> actions;
};

}  // namespace spillway::sql::ast
