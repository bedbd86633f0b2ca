// Every kind of statement, and the syntax of those that neither query nor define.
#pragma once

#include "sql/parser/ast/definitions.h"
#include "sql/parser/ast/privileges.h"
#include "sql/parser/ast/queries.h"
#include "sql/types/error.h"

namespace spillway::sql::ast {

struct Stmt
    : OneOf<SelectStmt, InsertStmt, UpdateStmt, DeleteStmt, MergeStmt, CreateTableStmt, CreateIndexStmt,
            ReindexStmt, AlterTableStmt, AlterObjectStmt, CreateSequenceStmt, AlterSequenceStmt,
            CreateViewStmt, CreateMaterializedViewStmt, RefreshStmt, CreateTableAsStmt, CreateEnumStmt,
            AlterEnumStmt, CreateDomainStmt, RenameLabelStmt, RuleStmt, CreateSchemaStmt, CreateDatabaseStmt,
            DropDatabaseStmt, CommentStmt, DropStmt, TruncateStmt, struct SetConstraintsStmt, struct CopyStmt,
            struct ExplainStmt, struct TransactionStmt, struct DeclareStmt, struct FetchStmt,
            struct CloseStmt, struct SetStmt, struct ShowStmt, struct VacuumStmt, struct DeallocateStmt,
            struct DiscardStmt, struct ChannelStmt, CreateRoleStmt, AlterRoleStmt, struct SetDefaultStmt,
            struct CreateExtensionStmt, GrantRoleStmt, DropRoleStmt, GrantStmt, DefaultPrivilegesStmt,
            ReassignOwnedStmt, DropOwnedStmt, struct LockStmt, struct PrepareStmt, struct ExecuteStmt,
            struct CreateFunctionStmt, struct AlterFunctionStmt, struct CreateAggregateStmt, struct DoStmt,
            struct CallStmt, struct CreateCompositeStmt, struct CreateTriggerStmt, struct AlterTriggerStmt,
            struct PublicationStmt, struct SubscriptionStmt, struct ReplicaIdentityStmt, struct RefusedStmt> {
};

struct PublicationStmt {
  enum class Action : uint8_t { create, add_tables, drop_tables, set, drop, set_owner };
  struct ListedTable {
    ObjectName name;
    Identifiers columns;
  };

  Action action;
  Identifiers names;
  List<ListedTable> tables = {};
  List<Option> options = {};
  bool all_tables = false;
  bool if_exists = false;
  std::string_view owner = {};
};

struct SubscriptionStmt {
  // ENABLE and DISABLE are `enable`, with the option `enabled`.
  enum class Action : uint8_t {
    create,
    drop,
    enable,
    set_options,
    set_connection,
    set_publications,
    add_publications,
    drop_publications,
    refresh,
    skip,
    rename,
    set_owner
  };

  Action action;
  std::string_view name;
  std::string_view value = {};  // The connection string, the new name or the new owner.
  Identifiers publications = {};
  List<Option> options = {};
  bool if_exists = false;
};

struct ReplicaIdentityStmt {
  ObjectName table;
  bool is_full;
  bool if_exists;
};

// From STDIN or to STDOUT.
struct CopyStmt {
  ObjectName table;
  Identifiers columns;
  const SelectStmt* query;  // In place of the table.
  List<Option> options;
  bool is_from;
};

struct ExplainStmt {
  const Stmt* statement;  // A SELECT, an INSERT, an UPDATE or a DELETE.
  List<Option> options;
};

struct TransactionStmt {
  enum class Kind : uint8_t { begin, start, commit, rollback, savepoint, release, rollback_to };

  Kind kind;
  List<Option> modes;  // Named like the settings that they change.
  std::string_view savepoint;
  bool chain;
};

struct SetConstraintsStmt {
  List<ObjectName> constraints;  // Empty for ALL.
  bool is_deferred;
};

struct DeclareStmt {
  std::string_view cursor;
  const SelectStmt* query;
  bool is_held;  // WITH HOLD.
};

// FETCH or MOVE.
struct FetchStmt {
  std::string_view cursor;
  int64_t rows;
  bool is_move;
  bool rewinds;  // MOVE BACKWARD ALL.
};

struct CloseStmt {
  std::string_view cursor;  // Empty for ALL.
};

// SET or RESET.
struct SetStmt {
  enum class Kind : uint8_t {
    to_value,
    to_default,
    from_current,
    reset,
    reset_all,
    transaction,              // SET TRANSACTION, with `modes`.
    session_characteristics,  // Likewise.
    snapshot,                 // SET TRANSACTION SNAPSHOT, with one value.
  };

  Kind kind;
  std::string_view name;
  List<std::string_view> values;
  List<Option> modes;
  bool local;
};

struct ShowStmt {
  std::string_view name;
};

// VACUUM or ANALYZE.
struct VacuumStmt {
  struct Target {
    ObjectName table;
    Identifiers columns;
  };

  List<Target> targets;
  bool only_analyzes;
};

struct LockStmt {
  // In PostgreSQL's order.
  enum class Mode : uint8_t {
    access_share = 1,
    row_share,
    row_exclusive,
    share_update_exclusive,
    share,
    share_row_exclusive,
    exclusive,
    access_exclusive
  };

  List<ObjectName> relations;
  Mode mode;
  bool no_wait;
};

struct PrepareStmt {
  std::string_view name;
  List<TypeName> parameter_types;
  const Stmt* statement;  // A SELECT, an INSERT, an UPDATE or a DELETE.
};

struct ExecuteStmt {
  std::string_view name;
  Exprs arguments;
};

struct DeallocateStmt {
  std::string_view name;  // Empty for ALL.
};

struct DiscardStmt {
  enum class Kind : uint8_t { all, plans, sequences, temporary };

  Kind kind;
};

struct ChannelStmt {
  enum class Kind : uint8_t { listen, unlisten, notify };

  Kind kind;
  std::string_view channel;  // Empty for all.
  std::string_view payload = {};
};

// ALTER SYSTEM, ALTER DATABASE or ALTER ROLE, with SET or RESET.
struct SetDefaultStmt {
  enum class Target : uint8_t { system, database, role };

  Target target;
  std::string_view role;  // These two are empty for all.
  std::string_view database;
  SetStmt setting;
};

// DROP EXTENSION and COMMENT ON EXTENSION too.
struct CreateExtensionStmt {
  std::string_view name;
  std::string_view tag = "CREATE EXTENSION";
  bool if_exists = false;
};

// The grammar accepts it, but the tree has no place for some part of it. The error is raised only when the
// statement is planned, since a failed transaction must answer 25P02 to this statement as to any other.
struct RefusedStmt {
  [[noreturn]] void raise() const { fail(state, "{}", message); }

  SqlState state;
  std::string_view message;
};

}  // namespace spillway::sql::ast
