#include "sql/planner/merge.h"

#include <algorithm>
#include <array>

#include "sql/executor/writes/merge.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/joins.h"
#include "sql/planner/modify.h"
#include "sql/planner/new_rows.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {
namespace {

void require_reachable(ast::List<ast::MergeAction> actions) {
  limit_list(actions.size(), "MERGE");
  std::array<bool, 2> is_settled{};  // For rows that are not matched, and for those that are.
  for (const ast::MergeAction& action : actions) {
    if (std::exchange(is_settled.at(action.is_for_matched ? 1 : 0), action.condition == nullptr))
      fail(sqlstate::syntax_error, "unreachable WHEN clause specified after unconditional WHEN clause");
  }
}

}  // namespace

std::unique_ptr<Command> plan_merge(const ast::MergeStmt& merge, Planner& planner) {
  using Kind = ast::MergeAction::Kind;
  require_reachable(merge.actions);
  const TargetTable target(merge.target, planner);
  reject(!target.table.rules.empty(), "MERGE into a table with rules");
  FromClause from(planner);
  from.add(merge.source);
  const Names of_source = from.names();
  Names of_both = target.names_at(target.slots.first, planner);
  of_both.add(of_source);
  const Expression* on = Clause(planner, of_both, "JOIN/ON").bind_condition(merge.on);

  std::vector<MergeAction> actions;
  RowWrites writes;
  for (const ast::MergeAction& written : merge.actions) {
    Clause clause(planner, written.is_for_matched ? of_both : of_source, "MERGE");
    MergeAction& action = actions.emplace_back(MergeAction{
        written.kind, written.is_for_matched, planner.fold(clause.bind_condition(written.condition))});
    if (written.kind == Kind::insert) {
      NewRows rows(target.table, planner.add_slots(target.table.columns.size()), written.columns,
                   written.overriding, planner);
      action.new_row = rows.plan(written.values, clause);
      for (Assignment& assignment : action.new_row) assignment.value = planner.fold(assignment.value);
      rows.require_privilege();
      writes.inserts = true;
    } else if (written.kind == Kind::update) {
      action.change = plan_set_clause(written.set, target, of_both, planner);
      std::ranges::copy(columns_set_by(action.change), std::back_inserter(writes.updated_columns));
    } else if (written.kind == Kind::erase) {
      planner.require(target.table, Privileges::delete_rows);
      writes.deletes = true;
    } else {  // Its condition could count the target's rows.
      planner.require(target.table, Privileges::select, Requirement::Columns::listed_or_any);
    }
  }

  Merge::Parts parts{.writer = plan_writer(target.table, planner),
                     .lock_to_update = lock_for_write(target.slots, /*deletes=*/false, planner),
                     .lock_to_erase = lock_for_write(target.slots, /*deletes=*/true, planner),
                     .recheck = Recheck(planner.fold(on)),
                     .actions = std::move(actions)};
  plan_foreign_keys(parts.writer, writes, planner);
  // Its updates share one lock, which cannot tell which of them a row is for.
  constexpr auto update = ast::MergeAction::Kind::update;
  if (std::ranges::count(parts.actions, update, &MergeAction::kind) == 1)
    expect_new_keys(parts.lock_to_update,
                    std::ranges::find(parts.actions, update, &MergeAction::kind)->change, parts.writer);
  planner.mark_used(target.slots.key());
  planner.mark_used(target.slots.value());
  from.join_target(target.slots, target.alias, on, /*keeps_unmatched=*/writes.inserts);
  parts.join = plan_joins(from, {}, planner).root;
  planner.plan().needs_view = true;
  planner.plan().writes_as = "MERGE";
  planner.plan().changes_rows = true;
  return std::make_unique<Merge>(std::move(parts));
}

}  // namespace spillway::sql
