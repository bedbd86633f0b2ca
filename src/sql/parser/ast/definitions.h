// The statements that change the schema.
#pragma once

#include "sql/parser/ast/expressions.h"

namespace spillway::sql::ast {

// REFERENCES. The rules are given by their letters in pg_constraint.
struct ReferenceDef {
  ObjectName parent;
  Identifiers columns;
  char on_update;
  char on_delete;
  bool matches_full;
  Identifiers set_on_delete;
};

// One that was written beside a column arrives with that column in `columns`.
struct ConstraintDef {
  enum class Kind : uint8_t { check, primary_key, unique, foreign_key };

  Kind kind;
  std::string_view name;
  Identifiers columns;
  Identifiers included;
  const Expr* condition = nullptr;
  List<Option> storage_options;
  bool not_valid = false;
  const ReferenceDef* reference = nullptr;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool equates_nulls = false;
  std::string_view index = {};  // USING INDEX.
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
  bool is_generated = false;  // By `default_value`.
};

struct LikeClause {
  ObjectName table;
  bool with_comments;
  bool with_checks;
  bool with_defaults;
  bool with_generated;
  bool with_identity;
  bool with_indexes;
};

struct TableElement : OneOf<ColumnDef, ConstraintDef, LikeClause> {};

// PARTITION BY.
struct PartitionKeyDef {
  bool is_list;
  Identifiers columns;
};

// FOR VALUES. All are empty for DEFAULT. MINVALUE and MAXVALUE arrive as the names of columns.
struct PartitionBoundDef {
  Exprs from;
  Exprs to;
  Exprs listed;
};

// PARTITION OF, ATTACH PARTITION or DETACH PARTITION, with the relation that is named after those words.
struct PartitionClause {
  ObjectName relation;
  const PartitionBoundDef* bound;  // Null for DETACH, and for an index.
  bool concurrently = false;
  bool finalizes = false;
};

enum class OnCommit : uint8_t { preserve_rows, delete_rows, drop };

// TEMPORARY arrives as the schema pg_temp, here and in the other statements that make a relation.
struct CreateTableStmt {
  ObjectName table;
  List<TableElement> elements;
  List<Option> storage_options;
  bool if_not_exists;
  const PartitionKeyDef* partition_key = nullptr;
  const PartitionClause* partition_of = nullptr;  // Then its columns have no types.
  std::optional<OnCommit> on_commit = {};
};

struct IndexItem {
  Expr key;  // Usually a ColumnRef.
  std::string_view operator_class;
  bool descending;
  bool nulls_first;
};

struct CreateIndexStmt {
  std::string_view name;
  ObjectName table;
  std::string_view method;
  List<IndexItem> columns;
  Identifiers included;
  const Expr* predicate;
  List<Option> storage_options;
  bool unique;
  bool concurrently;
  bool if_not_exists;
  bool equates_nulls = false;
};

struct ReindexStmt {
  ObjectName relation;
  bool is_table;
  bool concurrently;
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

struct SetDeferrable {
  std::string_view constraint;
  bool is_deferrable;
  bool is_initially_deferred;
};

struct DropExpression {
  std::string_view column;
  bool if_exists;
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
  enum class Kind : uint8_t { column, constraint };

  Kind kind;
  std::string_view old_name;
  std::string_view new_name;
};

struct AddIdentity {
  std::string_view column;
  IdentityDef identity;
};

struct SetIdentity {
  std::string_view column;
  std::optional<bool> always;
  List<Option> sequence_options;
};

struct DropIdentity {
  std::string_view column;
  bool if_exists;
};

// SET (...) or RESET (...).
struct SetStorageOptions {
  List<Option> options;
  std::optional<bool> is_unlogged = {};
  bool resets = false;
};

struct AlterAction : OneOf<AddColumn, AddConstraint, DropColumn, DropConstraint, ValidateConstraint,
                           SetColumnType, SetColumnDefault, SetColumnNotNull, Rename, AddIdentity,
                           SetIdentity, DropIdentity, SetStorageOptions, SetDeferrable, DropExpression> {};

// The word after DROP, ALTER or COMMENT ON.
enum class ObjectType : uint8_t {
  table,
  index,
  sequence,
  materialized_view,
  view,
  schema,
  database,
  type,
  domain,
  function,
  procedure,
  routine,
  aggregate,
  column,
  constraint
};

// ALTER VIEW ... RENAME COLUMN too.
struct AlterTableStmt {
  ObjectName table;
  List<AlterAction> actions;
  bool if_exists;
  ObjectType type = ObjectType::table;
  const PartitionClause* partition = nullptr;  // In place of any actions.
};

// RENAME TO, SET SCHEMA or OWNER TO.
struct AlterObjectStmt {
  enum class Property : uint8_t { name, schema, owner };

  ObjectType type;
  ObjectName object;
  Property property;
  std::string_view value;
  bool if_exists;
};

// OWNED BY and SEQUENCE NAME arrive as the options "owned_by" and "sequence_name", with the parts of a name.
struct CreateSequenceStmt {
  ObjectName sequence;
  List<Option> options;
  bool if_not_exists;
};

struct AlterSequenceStmt {
  ObjectName sequence;
  List<Option> options;
  bool if_exists;
};

struct CreateViewStmt {
  ObjectName view;
  Identifiers columns;
  std::string_view query;  // As it was written.
  bool or_replace;
  List<Option> options = {};
};

struct CreateMaterializedViewStmt {
  CreateViewStmt definition;
  List<Option> storage_options;
  bool with_data;
  bool if_not_exists;
};

struct RefreshStmt {
  ObjectName view;
  bool with_data;
  bool concurrently;
};

// SELECT INTO too.
struct CreateTableAsStmt {
  ObjectName table;
  Identifiers columns;
  List<Option> storage_options;
  const SelectStmt* query;
  bool with_data;
  bool if_not_exists;
  std::optional<OnCommit> on_commit = {};
};

struct CreateEnumStmt {
  ObjectName type;
  List<std::string_view> labels;
};

// ALTER TYPE ... ADD VALUE.
struct AlterEnumStmt {
  ObjectName type;
  std::string_view label;
  std::optional<std::string_view> neighbour;
  bool is_after;
  bool if_not_exists;
};

struct RenameLabelStmt {
  ObjectName type;
  std::string_view old_label;
  std::string_view new_label;
};

// CREATE RULE ... DO INSTEAD NOTHING, or DROP RULE.
struct RuleStmt {
  enum class Action : uint8_t { ignore_updates, ignore_deletes, drop };

  Action action;
  ObjectName table;
  std::string_view rule;
  bool is_lenient;  // OR REPLACE, or IF EXISTS.
};

struct CreateDomainStmt {
  ObjectName domain;
  ColumnDef value;  // Its type and rules.
};

struct CreateSchemaStmt {
  std::string_view name;   // Empty for the owner's.
  std::string_view owner;  // Empty for the current user.
  bool if_not_exists;
};

struct CreateDatabaseStmt {
  std::string_view name;
  List<Option> options;
};

struct DropDatabaseStmt {
  std::string_view name;
  bool if_exists;
  bool force;
};

struct CommentStmt {
  ObjectType type;
  ObjectName object;      // For a column or a constraint, its relation.
  std::string_view part;  // The name of those.
  std::string_view text;  // Empty to remove it.
};

struct DropStmt {
  ObjectType type;
  List<ObjectName> objects;
  bool if_exists;
  bool concurrently;
  bool cascade;
};

struct TruncateStmt {
  List<ObjectName> tables;
  bool restart_identity;
  bool cascade;
};

}  // namespace spillway::sql::ast
