// Planning WITH, and the statements that it may lead.
#pragma once

#include <memory>
#include <optional>

#include "sql/executor/operators/common_table.h"
#include "sql/planner/select.h"

namespace spillway::sql {

// Null unless it is a SELECT, an INSERT, an UPDATE or a DELETE.
std::unique_ptr<Command> plan_data_statement(const ast::Stmt& statement, Planner& planner);

// The query of an entry, which is planned only when all its readers have been. If there is just one, the
// entry becomes a subquery of that reader, so that conditions can be pushed into it.
struct CommonQuery {
  bool is_inlined() const { return may_be_inlined && has_one_reader && !is_scanned; }

  BoundPointer query;  // Null unless it is a plain SELECT.
  bool may_be_inlined = false;
  const ast::SelectStmt* repeated = nullptr;  // For NOT MATERIALIZED: each further reader binds this anew.
  bool has_one_reader = false;                // False until all are known.
  bool is_scanned = false;  // By a reader that was planned sooner, as a correlated subquery is.
};

// Plans the entries of a WITH clause, and lets queries name them until it is closed.
class WithScope {
 public:
  // `clause` may be null. Its entries may write only if it stands at the head of the statement.
  WithScope(const ast::WithClause* clause, Planner& planner, bool may_write = false);
  ~WithScope();
  WithScope(const WithScope&) = delete;
  WithScope& operator=(const WithScope&) = delete;

  bool empty() const { return tables_.empty(); }
  // Once all that may name the entries has been bound.
  void close();

  // Gives the entries to the query or command that they belong to.
  template <typename Main>
  std::unique_ptr<Main> around(std::unique_ptr<Main> main) {
    close();
    CommonTables tables = plan_entries();
    return tables.empty() ? std::move(main) : with_common_tables(std::move(tables), std::move(main));
  }

 private:
  void add(const ast::CommonTableExpr& entry, bool is_recursive);
  std::unique_ptr<Command> plan_recursive(const ast::CommonTableExpr& entry, size_t position);
  void order_entries();
  CommonTables plan_entries();

  Planner& planner_;
  const size_t outer_names_;
  CommonTables tables_;
  std::vector<std::shared_ptr<CommonQuery>> queries_;  // One for each of those.
  bool is_closed_ = false;
  size_t locks_of_writers_ = 0;
};

// Null if no entry of a WITH has this name here.
BoundPointer read_common_table(std::string_view name, Planner& planner);

}  // namespace spillway::sql
