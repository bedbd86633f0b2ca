// Planning WITH, and the statements that it may lead.
#pragma once

#include <memory>
#include <optional>

#include "sql/executor/operators/common_table.h"
#include "sql/planner/select.h"

namespace spillway::sql {

// Null unless it is a SELECT, an INSERT, an UPDATE or a DELETE.
std::unique_ptr<Command> plan_data_statement(const ast::Stmt& statement, Planner& planner);

// Plans the entries of a WITH clause, and lets queries name them for as long as it lives.
class WithScope {
 public:
  // `clause` may be null. Its entries may write only if it stands at the head of the statement.
  WithScope(const ast::WithClause* clause, Planner& planner, bool may_write = false);
  ~WithScope();
  WithScope(const WithScope&) = delete;
  WithScope& operator=(const WithScope&) = delete;

  // Gives the entries to the query or command that they belong to.
  template <typename Main>
  std::unique_ptr<Main> around(std::unique_ptr<Main> main) {
    if (tables_.empty()) return main;
    order_entries();
    return with_common_tables(std::move(tables_), std::move(main));
  }

 private:
  void add(const ast::CommonTableExpr& entry, bool is_recursive);
  std::unique_ptr<Command> plan_recursive(const ast::CommonTableExpr& entry, size_t position);
  void order_entries();

  Planner& planner_;
  const size_t outer_names_;
  CommonTables tables_;
  size_t locks_of_writers_ = 0;
};

// Nothing if no entry of a WITH has this name here.
std::optional<PlannedQuery> read_common_table(std::string_view name, Planner& planner);

}  // namespace spillway::sql
