// The statements that change the schema.
#pragma once

#include "sql/parser/ast/expressions.h"

namespace spillway::sql::ast {

// One that was written beside a column arrives with that column in `columns`.
struct ConstraintDef {
  enum class Kind : uint8_t { check, primary_key, unique };

  Kind kind;
  std::string_view name;
  Identifiers columns;
  const Expr* condition = nullptr;
  List<Option> storage_options;
  bool not_valid = false;
};

struct IdentityDef {
  bool always;
  List<Option> sequence_options;
};

struct ColumnDef {
  std::string_view name;
  TypeName type;
  std::optional<bool> not_null;  // Nothing unless NULL or NOT NULL was written.
  const Expr* default_value = nullptr;
  const IdentityDef* identity = nullptr;
  List<ConstraintDef> constraints;
};

struct TableElement : OneOf<ColumnDef, ConstraintDef> {};

struct CreateTableStmt {
  ObjectName table;
  List<TableElement> elements;
  List<Option> storage_options;
  bool if_not_exists;
};

struct IndexItem {
  std::string_view column;
  bool descending;
  bool nulls_first;
};

struct CreateIndexStmt {
  std::string_view name;
  ObjectName table;
  List<IndexItem> columns;
  List<Option> storage_options;
  bool unique;
  bool concurrently;
  bool if_not_exists;
};

struct AddColumn {
  ColumnDef column;
  bool if_not_exists;
};

struct AddConstraint {
  ConstraintDef constraint;
};

struct DropColumn {
  std::string_view column;
  bool if_exists;
  bool cascade;
};

struct DropConstraint {
  std::string_view constraint;
  bool if_exists;
  bool cascade;
};

struct ValidateConstraint {
  std::string_view constraint;
};

struct SetColumnType {
  std::string_view column;
  TypeName type;
  const Expr* using_value;
};

struct SetColumnDefault {
  std::string_view column;
  const Expr* value;  // Null for DROP DEFAULT.
};

struct SetColumnNotNull {
  std::string_view column;
  bool not_null;
};

struct Rename {
  enum class Kind : uint8_t { table, column, constraint };

  Kind kind;
  std::string_view old_name;  // Of a column or a constraint.
  std::string_view new_name;
};

struct AlterAction : OneOf<AddColumn, AddConstraint, DropColumn, DropConstraint, ValidateConstraint,
                           SetColumnType, SetColumnDefault, SetColumnNotNull, Rename> {};

struct AlterTableStmt {
  ObjectName table;
  List<AlterAction> actions;
  bool if_exists;
};

// ALTER SEQUENCE ... AS, and no other form.
struct AlterSequenceStmt {
  ObjectName sequence;
  TypeName type;
  bool if_exists;
};

struct DropStmt {
  enum class Kind : uint8_t { table, index };

  Kind kind;
  List<ObjectName> objects;
  bool if_exists;
  bool concurrently;
  bool cascade;
};

struct TruncateStmt {
  List<ObjectName> tables;
  bool restart_identity;
};

}  // namespace spillway::sql::ast
