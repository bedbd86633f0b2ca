#include "sql/planner/with.h"

#include "sql/executor/operators/common_table.h"
#include "sql/planner/insert.h"
#include "sql/planner/modify.h"

namespace spillway::sql {
namespace {

constexpr size_t max_common_tables = 32;

const ast::WithClause* with_clause_of(const ast::Stmt& statement) {
  if (const auto* select = statement.as<ast::SelectStmt>()) return select->with;
  if (const auto* insert = statement.as<ast::InsertStmt>()) return insert->with;
  if (const auto* update = statement.as<ast::UpdateStmt>()) return update->with;
  if (const auto* deletion = statement.as<ast::DeleteStmt>()) return deletion->with;
  return nullptr;
}

std::unique_ptr<Command> plan_body(const ast::Stmt& statement, Planner& planner) {
  planner.check_with(with_clause_of(statement));
  if (const auto* select = statement.as<ast::SelectStmt>()) return plan_select(*select, planner);
  if (const auto* insert = statement.as<ast::InsertStmt>()) return plan_insert(*insert, planner);
  if (const auto* update = statement.as<ast::UpdateStmt>()) return plan_update(*update, planner);
  if (const auto* deletion = statement.as<ast::DeleteStmt>()) return plan_delete(*deletion, planner);
  return nullptr;
}

std::unique_ptr<CommonTable> plan_common_table(const ast::CommonTableExpr& entry, Planner& planner) {
  if (planner.find_common_table(entry.name) != nullptr) {
    fail(sqlstate::duplicate_alias, R"(WITH query name "{}" specified more than once)", entry.name);
  }
  auto table = std::make_unique<CommonTable>();
  table->name = entry.name;
  table->writes = !entry.statement->is<ast::SelectStmt>();
  table->command = plan_body(*entry.statement, planner);
  table->columns = table->command->columns();
  table->inputs = std::exchange(planner.common_tables_read(), {});

  const size_t width = table->columns ? table->columns->size() : 0;
  if (entry.columns.size() > width) {
    fail(sqlstate::invalid_column_reference,
         R"(WITH query "{}" has {} columns available but {} columns specified)", table->name, width,
         entry.columns.size());
  }
  for (size_t i = 0; i < entry.columns.size(); ++i) {
    (*table->columns)[i].name = entry.columns[i];
  }
  return table;
}

}  // namespace

std::unique_ptr<Command> plan_data_statement(const ast::Stmt& statement, Planner& planner) {
  const ast::WithClause* with = with_clause_of(statement);
  if (with == nullptr) return plan_body(statement, planner);
  reject(with->recursive, "WITH RECURSIVE");
  if (with->entries.size() > max_common_tables) {
    fail(sqlstate::statement_too_complex, "WITH can have at most {} entries", max_common_tables);
  }
  planner.accept_with(with);
  planner.plan().needs_view = true;

  std::vector<std::unique_ptr<CommonTable>> tables;
  for (const ast::CommonTableExpr& entry : with->entries) {
    planner.add_common_table(*tables.emplace_back(plan_common_table(entry, planner)));
    planner.plan().may_meet_rows_twice |= tables.back()->writes;
  }
  return with_common_tables(std::move(tables), plan_body(statement, planner));
}

PlannedQuery read_common_table(const CommonTable& table, Planner& planner) {
  reject(!table.columns || table.columns->empty(), "reading a WITH query that returns no columns");
  planner.common_tables_read().push_back(&table);
  const Slot first = planner.add_slots(table.columns->size());
  return {scan_common_table(table, first), first, *table.columns};
}

}  // namespace spillway::sql
