#include "sql/planner/locking.h"

#include <algorithm>

namespace spillway::sql {
namespace {

WhenLocked policy_of(PgQuery__LockWaitPolicy policy) {
  if (policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitError) return WhenLocked::fail;
  return policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitSkip ? WhenLocked::skip : WhenLocked::wait;
}

void check_clause(const PgQuery__LockingClause& clause, const FromClause& from) {
  reject(clause.strength < PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORNOKEYUPDATE, "FOR SHARE");
  reject(from.has_outer_join(), "FOR UPDATE with an outer join");
  for (const Node* node : nodes(clause.locked_rels, clause.n_locked_rels)) {
    const PgQuery__RangeVar& name = *node->range_var;
    if (is_given(name.schemaname)) {
      fail(sqlstate::syntax_error, "FOR UPDATE must specify unqualified relation names");
    }
    if (from.names().has_table(name.relname)) continue;
    fail(sqlstate::undefined_table, R"(relation "{}" in FOR UPDATE clause not found in FROM clause)",
         name.relname);
  }
}

bool covers(const PgQuery__LockingClause& clause, const Relation& relation) {
  const NodeList names = nodes(clause.locked_rels, clause.n_locked_rels);
  return names.empty() || std::ranges::any_of(names, [&](const Node* name) {
           return name->range_var->relname == relation.alias;
         });
}

}  // namespace

std::vector<RowLock> plan_row_locks(NodeList clauses, const FromClause& from, Planner& planner) {
  for (const Node* clause : clauses) check_clause(*clause->locking_clause, from);
  std::vector<RowLock> locks;
  for (const Relation& relation : from.relations()) {
    std::optional<PgQuery__LockWaitPolicy> policy;
    for (const Node* node : clauses) {
      const PgQuery__LockingClause& clause = *node->locking_clause;
      // The strictest policy wins, and has the highest number.
      if (covers(clause, relation)) {
        policy = std::max(policy.value_or(clause.wait_policy), clause.wait_policy);
      }
    }
    if (!policy) continue;
    reject(relation.table == nullptr, "FOR UPDATE of a subquery or a function");
    locks.emplace_back(relation.table_slots(), policy_of(*policy));
    planner.mark_used(relation.table_slots().key());
    planner.mark_used(relation.table_slots().value());
    if (planner.plan().writes_as.empty()) planner.plan().writes_as = "SELECT FOR UPDATE";
  }
  return locks;
}

}  // namespace spillway::sql
