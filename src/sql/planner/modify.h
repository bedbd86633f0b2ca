// Planning UPDATE and DELETE, and the clauses that INSERT shares with them.
#pragma once

#include <memory>

#include "sql/executor/writes/modify.h"
#include "sql/planner/clause.h"

namespace spillway::sql {

class WithScope;

// These close `with`.
std::unique_ptr<Command> plan_update(const ast::UpdateStmt& update, WithScope& with, Planner& planner);
std::unique_ptr<Command> plan_delete(const ast::DeleteStmt& deletion, WithScope& with, Planner& planner);

// The table that a statement writes, with a row of it in the frame.
struct TargetTable {
  TargetTable(const ast::TableRef& reference, Planner& planner);

  // Its names, for a row that begins at `first`.
  Names names_at(Slot first, Planner& planner) const {
    return {alias, columns_of(table, first, planner.arena(), reading),
            alias == table.name ? name_of_namespace(planner.schema(), table.parent) : ""};
  }

  const Table& table;
  std::string alias;
  TableSlots slots;
  RequirementId reading;  // Of the columns that the statement reads.
};

Returning plan_returning(ast::List<ast::SelectItem> targets, const Names& names, Planner& planner);
// Positions in the table.
std::vector<uint16_t> columns_set_by(const RowChange& change);
bool is_any_volatile(std::span<const Assignment> assignments);
// The order of the rows decides which gets which number from a sequence, and whether unique keys collide. An
// application may have chosen it with care.
bool depends_on_order(const RowChange& change, const TableWriter& writer);
// See RowLock::expect(). The writer has its foreign keys.
void expect_new_keys(RowLock& lock, const RowChange& change, const TableWriter& writer);
RowChange plan_set_clause(ast::List<ast::SetItem> targets, const TargetTable& target, const Names& names,
                          Planner& planner);

}  // namespace spillway::sql
