// Expressions as they were written, before names and types are resolved.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "sql/parser/ast/node.h"

namespace spillway::sql::ast {

struct SelectStmt;

struct Expr
    : OneOf<struct Literal, struct ParameterRef, struct ColumnRef, struct Star, struct DefaultValue,
            struct TypeCast, struct Collate, struct ArrayExpr, struct RowExpr, struct Subscript,
            struct FieldSelect, struct Connective, struct IsTest, struct OperatorCall, struct AnyOrAll,
            struct InList, struct Between, struct IsDistinct, struct NullIf, struct CaseExpr, struct FirstOf,
            struct FunctionCall, struct KeywordFunction, struct SubqueryExpr> {};

using Exprs = List<Expr>;

struct Literal {
  // An `integer` fits 32 bits. Every other number is a `number`.
  enum class Kind : uint8_t { null, boolean, integer, number, string, bits };

  Kind kind = Kind::null;
  int32_t integer = 0;     // Of an integer, and 1 or 0 of a boolean.
  std::string_view text;   // Of a number or a string. That of bits begins with b or x.
  uint32_t offset = 0;     // In the statement's text.
  bool is_stored = false;  // Of a string in a text from the catalog.
};

struct ParameterRef {
  int32_t number;
};

struct ColumnRef {
  std::string_view schema;
  std::string_view table;
  std::string_view column;
  int32_t position = 0;  // Counted from 1.
};

// * or table.*
struct Star {
  std::string_view table;
  int32_t position = 0;    // Counted from 1. Zero if it was not written, as in TABLE t.
  bool is_stored = false;  // In a text from the catalog.
};

// The word DEFAULT in VALUES or SET.
struct DefaultValue {};

// The standard's spellings arrive under their internal names: integer is pg_catalog.int4.
struct TypeName {
  ObjectName name;
  List<int32_t> modifiers;
  bool is_array = false;
};

struct TypeCast {
  const Expr* operand;
  TypeName type;
};

struct Collate {
  const Expr* operand;
  ObjectName collation;
};

struct ArrayExpr {
  Exprs elements;
};

struct RowExpr {
  Exprs fields;
  int32_t position = 0;    // Counted from 1.
  bool is_stored = false;  // In a text from the catalog.
};

// array[index], or the slice array[index:upper], of which either bound may be absent.
struct Subscript {
  const Expr* array;
  const Expr* index;
  const Expr* upper = nullptr;
  bool is_slice = false;
};

// (row).field, or (row).* if the name is empty.
struct FieldSelect {
  const Expr* row;
  std::string_view field;
  // The parser does not tell where the name stands. It is the `ordinal`th that is selected from what
  // surrounds the token at `anchor`. Both are counted from 1.
  int32_t anchor = 0;
  int32_t ordinal = 0;
};

struct Connective {
  enum class Kind : uint8_t { conjunction, disjunction, negation };

  std::string_view keyword() const;

  Kind kind;
  Exprs operands;
};

// IS [NOT] NULL, TRUE, FALSE or UNKNOWN.
struct IsTest {
  enum class Kind : uint8_t { is_null, is_true, is_false, is_unknown };

  std::string_view keywords() const;

  const Expr* operand;
  Kind kind;
  bool negated;
};

// OPERATOR(pg_catalog.~) arrives as "~", and LIKE as "~~". A prefix operator has no left operand.
struct OperatorCall {
  std::string_view symbol;
  const Expr* left;
  const Expr* right;
};

// left = ANY (array), and the same with ALL or another operator.
struct AnyOrAll {
  std::string_view symbol;
  const Expr* left;
  const Expr* array;
  bool is_any;
};

struct InList {
  const Expr* subject;
  Exprs items;
  bool negated;
};

struct Between {
  const Expr* subject;
  const Expr* low;
  const Expr* high;
  bool negated;
  bool symmetric;
};

struct IsDistinct {
  const Expr* left;
  const Expr* right;
  bool negated;
};

struct NullIf {
  const Expr* left;
  const Expr* right;
};

struct CaseExpr {
  struct When {
    const Expr* test;
    const Expr* result;
  };

  const Expr* subject;
  List<When> branches;
  const Expr* otherwise;
};

// The first of its arguments that is not NULL: as they stand, or in falling or rising order.
struct FirstOf {
  enum class Kind : uint8_t { coalesce, greatest, least };

  std::string_view keyword() const;

  Kind kind;
  Exprs arguments;
};

// An entry of ORDER BY, with its defaults filled in.
struct SortItem {
  const Expr* value;
  bool descending;
  bool nulls_first;
};

struct WindowFrame {
  enum class Unit : uint8_t { range, rows, groups };
  enum class Edge : uint8_t { unbounded, preceding, current_row, following };

  bool operator==(const WindowFrame&) const = default;

  Unit unit = Unit::range;
  Edge start = Edge::unbounded;
  Edge end = Edge::current_row;
};

// OVER (...), with what it takes from a named window filled in.
struct WindowSpec {
  Exprs partition_by;
  List<SortItem> order_by;
  WindowFrame frame;
  const Expr* start_offset = nullptr;
  const Expr* end_offset = nullptr;
};

struct FunctionCall {
  bool is_positional() const { return argument_names.empty() && !is_variadic; }

  ObjectName name;
  Exprs arguments;
  List<SortItem> order_by;
  const Expr* filter = nullptr;
  const WindowSpec* over = nullptr;
  bool star = false;
  bool distinct = false;
  bool has_sql_syntax = false;     // As EXTRACT(year FROM x) and x AT TIME ZONE y have.
  Identifiers argument_names;      // Of the last arguments.
  bool is_variadic = false;        // The last argument has the word VARIADIC.
  bool is_in_stored_text = false;  // Then only an id means a user's function (catalog/references.h).
  bool is_within_group = false;    // Then `order_by` is that of WITHIN GROUP.
};

// A function that is called without brackets, such as CURRENT_DATE.
struct KeywordFunction {
  enum class Kind : uint8_t {
    current_date,
    current_timestamp,
    localtime,
    localtimestamp,
    current_role,
    current_user,
    user,
    session_user,
    current_catalog,
    current_schema,
  };

  std::string_view keyword() const;

  Kind kind;
  int32_t precision = -1;
};

// IN (SELECT ...) arrives as = ANY.
struct SubqueryExpr {
  enum class Kind : uint8_t { scalar, exists, array, any, all };

  Kind kind;
  const SelectStmt* select;
  const Expr* left = nullptr;  // Of ANY and ALL, as is the symbol.
  std::string_view symbol;
};

inline bool is_null_literal(const Expr& expr) {
  return expr.is<Literal>() && expr.as<Literal>()->kind == Literal::Kind::null;
}

// Calls `visit` for the expression and those below it, parents first. False skips a node's children.
// It does not enter the SELECT of a subquery.
void walk(const Expr& expr, absl::FunctionRef<bool(const Expr&)> visit);

}  // namespace spillway::sql::ast
