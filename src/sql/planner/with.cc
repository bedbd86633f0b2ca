#include "sql/planner/with.h"

#include "sql/executor/operators/common_table.h"
#include "sql/planner/insert.h"
#include "sql/planner/modify.h"

namespace spillway::sql {
namespace {

constexpr size_t max_common_tables = 32;

const PgQuery__WithClause* with_clause_of(const Node& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
      return statement.select_stmt->with_clause;
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return statement.insert_stmt->with_clause;
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return statement.update_stmt->with_clause;
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return statement.delete_stmt->with_clause;
    default:
      return nullptr;
  }
}

std::unique_ptr<Command> plan_body(const Node& statement, Planner& planner) {
  planner.check_with(with_clause_of(statement));
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
      return plan_select(*statement.select_stmt, planner);
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return plan_insert(*statement.insert_stmt, planner);
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return plan_update(*statement.update_stmt, planner);
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return plan_delete(*statement.delete_stmt, planner);
    default:
      return nullptr;
  }
}

std::unique_ptr<CommonTable> plan_common_table(const PgQuery__CommonTableExpr& entry, Planner& planner) {
  if (planner.find_common_table(entry.ctename) != nullptr) {
    fail(sqlstate::duplicate_alias, R"(WITH query name "{}" specified more than once)", entry.ctename);
  }
  reject(entry.search_clause != nullptr || entry.cycle_clause != nullptr, "SEARCH or CYCLE");
  auto table = std::make_unique<CommonTable>();
  table->name = entry.ctename;
  table->writes = entry.ctequery->node_case != PG_QUERY__NODE__NODE_SELECT_STMT;
  table->command = plan_body(*entry.ctequery, planner);
  reject(table->command == nullptr, "this statement in WITH");
  table->columns = table->command->columns();
  table->inputs = std::exchange(planner.common_tables_read(), {});

  const size_t width = table->columns ? table->columns->size() : 0;
  if (entry.n_aliascolnames > width) {
    fail(sqlstate::invalid_column_reference,
         R"(WITH query "{}" has {} columns available but {} columns specified)", table->name, width,
         entry.n_aliascolnames);
  }
  for (size_t i = 0; i < entry.n_aliascolnames; ++i) {
    (*table->columns)[i].name = string_of(*entry.aliascolnames[i]);
  }
  return table;
}

}  // namespace

std::unique_ptr<Command> plan_data_statement(const Node& statement, Planner& planner) {
  const PgQuery__WithClause* with = with_clause_of(statement);
  if (with == nullptr) return plan_body(statement, planner);
  reject(with->recursive, "WITH RECURSIVE");
  if (with->n_ctes > max_common_tables) {
    fail(sqlstate::statement_too_complex, "WITH can have at most {} entries", max_common_tables);
  }
  planner.accept_with(with);
  planner.plan().needs_view = true;

  std::vector<std::unique_ptr<CommonTable>> tables;
  for (const Node* entry : nodes(with->ctes, with->n_ctes)) {
    planner.add_common_table(*tables.emplace_back(plan_common_table(*entry->common_table_expr, planner)));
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
