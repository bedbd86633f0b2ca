// NewRows plans the rows that an INSERT, or an INSERT of MERGE, makes from the values that it is given.
#pragma once

#include <span>
#include <vector>

#include "sql/planner/clause.h"
#include "sql/planner/triggers.h"

namespace spillway::sql {

class NewRows {
 public:
  // Each is made in the slots from `row` on.
  NewRows(const Table& table, Slot row, ast::Identifiers columns, ast::InsertStmt::Overriding overriding,
          Planner& planner);

  // The positions of those that the values go to.
  std::span<const size_t> columns() const { return columns_; }
  // These give an assignment for each column of the table. A null value stands for DEFAULT.
  std::vector<Assignment> plan(Expressions values);
  std::vector<Assignment> plan(ast::Exprs values, Clause& clause);
  // After the last row.
  void require_privilege() const;

 private:
  const Expression* try_constant(const ast::Expr& literal, size_t position, Clause& clause);
  bool takes_given_value(const Column& column) const;
  const Expression* default_of(size_t position);

  const Table& table_;
  const Slot row_;
  const size_t named_columns_;
  const ast::InsertStmt::Overriding overriding_;
  Planner& planner_;
  const DomainGuard guard_{table_, TriggerEvent::insert, planner_};
  std::vector<size_t> columns_;
  size_t given_columns_ = 0;  // The first so many of those have a value, or DEFAULT.
  std::vector<const Expression*> defaults_;
  std::vector<const Expression*> last_constants_;  // For each column. Empty until the second row.
  Arena scratch_;
};

}  // namespace spillway::sql
