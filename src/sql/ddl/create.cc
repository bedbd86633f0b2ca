// CREATE TABLE and CREATE INDEX.

#include "sql/ddl/lookup.h"
#include "sql/ddl/sequence_watch.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_draft.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {
namespace {

void check_new_name(const ast::ObjectName& name, const Settings& settings) {
  const std::span<const Namespace> listed = settings.search_path().listed();
  std::optional<Namespace> target = namespace_named(name.schema);
  if (name.schema.empty() && !listed.empty()) target = listed.front();
  if (target == Namespace::public_schema) return;
  if (target) {
    fail(sqlstate::insufficient_privilege, R"(permission denied to create "{}.{}")", name_of(*target),
         name.name);
  }
  if (name.schema.empty()) {
    fail(sqlstate::invalid_schema_name, "no schema has been selected to create in");
  }
  fail(sqlstate::invalid_schema_name, R"(schema "{}" does not exist)", name.schema);
}

}  // namespace

void create_table(const ast::CreateTableStmt& statement, Execution& execution) {
  check_storage_options(statement.storage_options);
  check_new_name(statement.table, execution.settings());
  if (statement.if_not_exists && !claim_or_skip(execution.session(), statement.table.name)) return;

  TableDraft draft(execution, statement.table.name);
  for (const ast::TableElement& element : statement.elements) {
    if (const auto* constraint = element.as<ast::ConstraintDef>()) {
      draft.add_constraint(*constraint);
    } else {
      draft.add_column(*element.as<ast::ColumnDef>());
    }
  }
  draft.create();
}

void create_index(const ast::CreateIndexStmt& statement, Execution& execution) {
  // Every build is concurrent. The word only brings PostgreSQL's restriction with it.
  if (statement.concurrently) execution.session().block.forbid_block("CREATE INDEX CONCURRENTLY");
  check_storage_options(statement.storage_options);

  SequenceWatch watch(execution.session(), statement.table.name);
  const std::shared_ptr<const Table> table =
      lock_table(execution.session(), statement.table, LockMode::alter);
  TableDraft draft(execution, table);
  require_no_open_query(execution.session(), draft.table());
  std::vector<IndexColumn> columns;
  for (const ast::IndexItem& item : statement.columns) {
    columns.push_back({static_cast<uint16_t>(target_column(draft.table(), item.column)), item.descending,
                       item.nulls_first});
  }
  if (statement.if_not_exists && !claim_or_skip(execution.session(), statement.name)) return;
  draft.add_index(statement.name, statement.unique ? IndexKind::unique : IndexKind::plain,
                  std::move(columns));
  // Readers need not leave, since their plans stay right.
  draft.alter(statement.concurrently ? "CREATE INDEX CONCURRENTLY" : "CREATE INDEX", LockMode::sole_writer);
  watch.note_overtakers(*table);
}

}  // namespace spillway::sql
