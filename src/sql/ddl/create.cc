// CREATE TABLE, CREATE INDEX and ALTER TABLE.

#include "sql/ddl/lookup.h"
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

void alter(const ast::AlterAction& action, TableDraft& draft, SessionState& session) {
  if (const auto* addition = action.as<ast::AddConstraint>())
    return draft.add_constraint(addition->constraint);
  reject(!action.is<ast::AddColumn>(), "ALTER TABLE other than ADD COLUMN and ADD CONSTRAINT");
  const auto& [column, if_not_exists] = *action.as<ast::AddColumn>();
  if (!if_not_exists || !draft.table().find_column(column.name)) return draft.add_column(column);
  session.notice(NoticeLevel::notice, sqlstate::duplicate_column,
                 fmt::format(R"(column "{}" of relation "{}" already exists, skipping)", column.name,
                             draft.table().name));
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
  draft.finish();
}

void create_index(const ast::CreateIndexStmt& statement, Execution& execution) {
  reject(statement.concurrently, "CONCURRENTLY");
  check_storage_options(statement.storage_options);

  TableDraft draft(execution, lock_table(execution.session(), statement.table));
  std::vector<IndexColumn> columns;
  for (const ast::IndexItem& item : statement.columns) {
    columns.push_back({static_cast<uint16_t>(target_column(draft.table(), item.column)), item.descending,
                       item.nulls_first});
  }
  if (statement.if_not_exists && !claim_or_skip(execution.session(), statement.name)) return;
  draft.add_index(statement.name, statement.unique ? IndexKind::unique : IndexKind::plain,
                  std::move(columns));
  draft.finish();
}

void alter_table(const ast::AlterTableStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  std::shared_ptr<const Table> table = lock_table(session, statement.table, statement.if_exists);
  if (!table) {
    return session.notice(NoticeLevel::notice, sqlstate::successful_completion,
                          fmt::format(R"(relation "{}" does not exist, skipping)", statement.table.name));
  }
  TableDraft draft(execution, std::move(table));
  for (const ast::AlterAction& action : statement.actions) alter(action, draft, session);
  draft.finish();
}

}  // namespace spillway::sql
