// CREATE TABLE, CREATE INDEX, REINDEX and CREATE SCHEMA.

#include "sql/ddl/inherited_changes.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_draft.h"
#include "sql/planner/table_rules.h"
#include "sql/users/accounts.h"

namespace spillway::sql {

void create_table(const ast::CreateTableStmt& statement, Execution& execution) {
  check_storage_options(statement.storage_options);
  const ObjectId name_space = lock_target_namespace(execution.session(), statement.table.schema);
  if (!claim_name(execution.session(), name_space, statement.table.name, statement.if_not_exists)) return;

  if (statement.partition_of != nullptr) return create_partition(statement, name_space, execution);
  TableDraft draft(execution, name_space, statement.table.name);
  draft.set_unlogged(statement.table.is_unlogged);
  draft.set_on_commit(statement.on_commit);
  for (const ast::TableElement& element : statement.elements) {
    if (const auto* constraint = element.as<ast::ConstraintDef>()) {
      draft.add_constraint(*constraint);
    } else if (const auto* like = element.as<ast::LikeClause>()) {
      draft.add_columns_like(*like);
    } else {
      draft.add_column(*element.as<ast::ColumnDef>());
    }
  }
  if (statement.partition_key != nullptr) draft.set_partition_key(*statement.partition_key);
  draft.create();
}

void create_index(const ast::CreateIndexStmt& statement, Execution& execution) {
  // Every build is concurrent. The word only brings PostgreSQL's restriction with it.
  if (statement.concurrently) execution.session().block.forbid_block("CREATE INDEX CONCURRENTLY");
  const auto holder =
      lock_named(execution.session(), ast::ObjectType::table, statement.table, LockMode::alter);
  require_stored_rows(*holder, statement.table.name);
  const auto table = std::static_pointer_cast<const Table>(holder);
  require_create_in(execution.session(), table->parent);
  TableDraft draft(execution, table);
  require_no_open_query(execution.session(), draft.table());
  if (statement.concurrently && table->is_partitioned()) {
    SqlError error(sqlstate::feature_not_supported,
                   fmt::format(R"(cannot create index on partitioned table "{}" concurrently)", table->name));
    error.hint =
        "Create it ON ONLY the table and on each partition, and use ALTER INDEX ... ATTACH PARTITION.";
    throw error;
  }
  InheritedChanges changes(execution, draft, statement.table.is_only);
  if (!draft.add_index(statement)) return;
  // Readers need not leave, since their plans stay right.
  changes.alter(statement.concurrently ? "CREATE INDEX CONCURRENTLY" : "CREATE INDEX", LockMode::sole_writer);
}

void reindex(const ast::ReindexStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  if (statement.concurrently) session.block.forbid_block("REINDEX CONCURRENTLY");
  const ast::ObjectType type = statement.is_table ? ast::ObjectType::table : ast::ObjectType::index;
  const auto holder = lock_named(session, type, statement.relation, LockMode::alter);
  statement.is_table ? require_stored_rows(*holder, statement.relation.name)
                     : require_type(*holder, statement.relation.name, type);
  TableDraft draft(execution, std::static_pointer_cast<const Table>(holder));
  reject(statement.concurrently && draft.table().is_partitioned(),
         "REINDEX CONCURRENTLY of all partitions at once");
  InheritedChanges changes(execution, draft, /*is_only=*/false);
  const std::string_view index = statement.is_table ? "" : statement.relation.name;
  draft.rebuild_indexes(index);
  changes.note_rebuild(index);
  changes.alter("REINDEX", LockMode::exclusive);
}

void create_schema(const ast::CreateSchemaStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  const std::string owner =
      own_role_named(session, statement.owner.empty() ? ast::current_role : statement.owner);
  const std::string_view name = statement.name.empty() ? owner : statement.name;
  if (!claim_schema_name(session, name, statement.if_not_exists)) return;

  Namespace made;
  initialize(made, session, session.search_path().database().value(), name);
  session.catalog.store(made);
  session.rights.set_first_owner(made, owner);
}

}  // namespace spillway::sql
