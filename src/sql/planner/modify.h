// Planning UPDATE and DELETE, and the clauses that INSERT shares with them.
#pragma once

#include <memory>

#include "sql/executor/writes/modify.h"
#include "sql/planner/clause.h"

namespace spillway::sql {

std::unique_ptr<Command> plan_update(const PgQuery__UpdateStmt& update, Planner& planner);
std::unique_ptr<Command> plan_delete(const PgQuery__DeleteStmt& deletion, Planner& planner);

// The table that a statement writes, with a row of it in the frame.
struct TargetTable {
  TargetTable(const PgQuery__RangeVar& name, Planner& planner);

  // Its names, for a row that begins at `first`.
  Names names_at(Slot first, Planner& planner) const {
    return {alias, columns_of(table, first, planner.arena())};
  }

  const Table& table;
  std::string alias;
  TableSlots slots;
};

Returning plan_returning(NodeList targets, const Names& names, Planner& planner);
RowChange plan_set_clause(NodeList targets, const TargetTable& target, const Names& names, Planner& planner);

inline bool is_default(const Node& node) { return node.node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT; }

}  // namespace spillway::sql
