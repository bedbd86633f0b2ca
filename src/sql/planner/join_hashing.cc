#include "sql/planner/join_hashing.h"

#include <algorithm>

#include "sql/planner/estimator.h"

namespace spillway::sql {
namespace {

constexpr double fewest_lookups_before_hashing = 2;

std::optional<Hashing> hashing_of_table(const TableSlots& slots, const RowRequest& request,
                                        const HashedTests& tests, Planner& planner) {
  Estimator& estimator = planner.estimator();
  const auto cost_of_lookup = [&] {
    return estimator.cost_of(estimate_access(planner, slots, request), request);
  };
  const AccessPath path = choose_access_path(planner, slots, request);
  if (path.ordered_keys > 0) return std::nullopt;
  if (path.searched.empty() && path.alternatives.empty())
    return Hashing{.lookups_before = fewest_lookups_before_hashing + estimator.table_rows(*slots.table) *
                                                                         cost::hashed_row / cost_of_lookup()};

  // Nobody knows how often it will run. So the index serves until it has cost as much as the table will.
  const auto may_fail = [](const Expression* test) {
    return !never_fails_on(*test, [](Slot) { return true; });
  };
  if (!estimator.is_measuring() || !planner.may_vary() || planner.side_effects() > 0 ||
      !tests.on_matches.empty() || std::ranges::any_of(tests.on_input, may_fail) ||
      std::ranges::any_of(tests.equalities, may_fail, &std::pair<const Expression*, size_t>::first))
    return std::nullopt;
  const Estimate all = estimate_access(planner, slots, {tests.on_input});
  if (all.rows > most_hashed_rows || !estimator.may_prefer_whole_table()) return std::nullopt;
  return Hashing{.lookups_before = fewest_lookups_before_hashing +
                                   (all.total + all.rows * cost::hashed_row) / cost_of_lookup()};
}

std::optional<Hashing> hashing_of_query(BoundQuery& query, const RowRequest& request, Planner& planner) {
  if (!planner.has_effort_left() || !request.order.empty()) return std::nullopt;
  if (4 * query.estimate({request.conditions}).total < query.estimate({}).total) return std::nullopt;
  return Hashing{.lookups_before = fewest_lookups_before_hashing};
}

}  // namespace

std::optional<Hashing> choose_hashing(const JoinStep& step, const RowRequest& request, bool starts_once,
                                      const FromClause& from, Planner& planner) {
  const Relation& relation = *step.part->relation;
  const bool may_be_shared = relation.is_uncorrelated && planner.may_vary();
  const HashedTests lasting(*step.part, request.conditions, from, /*lasts=*/true);
  if (step.is_hashed) {
    const HashedTests of_one_run(*step.part, request.conditions, from, /*lasts=*/false);
    const bool is_same_in_each_run =
        of_one_run.on_input == lasting.on_input && of_one_run.equalities == lasting.equalities;
    return Hashing{relation.is_fixed || (may_be_shared && is_same_in_each_run), step.lookups_before_hashing};
  }
  if (lasting.equalities.empty()) return std::nullopt;
  if (relation.is_fixed) return Hashing();
  if (!starts_once) return std::nullopt;
  if (relation.table != nullptr) return hashing_of_table(relation.table_slots(), request, lasting, planner);
  return may_be_shared ? hashing_of_query(*relation.query, request, planner) : std::nullopt;
}

}  // namespace spillway::sql
