#include "sql/planner/locking.h"

#include <algorithm>

#include "sql/planner/partitions.h"

namespace spillway::sql {
namespace {

using Wait = ast::LockingClause::Wait;

WhenLocked policy_of(Wait policy) {
  if (policy == Wait::nowait) return WhenLocked::fail;
  return policy == Wait::skip_locked ? WhenLocked::skip : WhenLocked::wait;
}

RowLockMode mode_of(ast::LockingClause::Strength strength) {
  using enum RowLockMode;
  return std::array{key_share, share, no_key_update, update}.at(static_cast<size_t>(strength));
}

void check_clause(const ast::LockingClause& clause, const FromClause& from) {
  for (const ast::ObjectName& name : clause.tables) {
    if (!name.schema.empty()) {
      fail(sqlstate::syntax_error, "FOR UPDATE must specify unqualified relation names");
    }
    if (std::ranges::count(from.relations(), name.name, &Relation::alias) > 0) continue;
    reject(from.names().has_table(name.name), "FOR UPDATE of a side of a FULL JOIN");
    fail(sqlstate::undefined_table, R"(relation "{}" in FOR UPDATE clause not found in FROM clause)",
         name.name);
  }
}

bool covers(const ast::LockingClause& clause, const Relation& relation) {
  return clause.tables.empty()
             ? !relation.is_common_table
             : std::ranges::count(clause.tables, relation.alias, &ast::ObjectName::name) > 0;
}

}  // namespace

std::vector<RowLock> plan_row_locks(ast::List<ast::LockingClause> clauses, const FromClause& from,
                                    Planner& planner) {
  for (const ast::LockingClause& clause : clauses) check_clause(clause, from);
  std::vector<RowLock> locks;
  for (const Relation& relation : from.relations()) {
    std::optional<Wait> policy;
    auto mode = RowLockMode::key_share;
    for (const ast::LockingClause& clause : clauses) {
      // The strictest policy wins, and has the highest number.
      if (covers(clause, relation)) {
        policy = std::max(policy.value_or(clause.wait), clause.wait);
        mode = std::max(mode, mode_of(clause.strength));
      }
    }
    if (!policy) continue;
    reject(relation.table == nullptr,
           "FOR UPDATE of a subquery, an entry of WITH, a function or a FULL JOIN");
    reject(from.is_nullable(relation), "FOR UPDATE of the nullable side of an outer join");
    locks.push_back(with_partitions(RowLock(relation.table_slots(), policy_of(*policy), mode,
                                            !planner.schema().foreign_keys_to(relation.table->id).empty()),
                                    planner));
    planner.lock_rows_of(*relation.table);
    planner.require_update_of(relation.first);
    planner.mark_used(relation.table_slots().key());
    planner.mark_used(relation.table_slots().value());
  }
  return locks;
}

}  // namespace spillway::sql
