#include "sql/planner/join_order.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <set>
#include <tuple>

#include "base/check.h"
#include "sql/expression/tree.h"
#include "sql/planner/estimator.h"

namespace spillway::sql {
namespace {

// A semi join that comes before what it needs is an inner one.
JoinKind kind_after(const JoinPart& part, RelationSet joined) {
  return (part.needs & ~joined) == 0 ? part.kind : JoinKind::inner;
}

// Not even a column of an outer query, which belongs to no relation here.
bool reads_only(const Expression& expression, const Relation& relation) {
  return !reads_column(expression, [&](Slot slot) { return !relation.holds(slot); });
}

// For an equality between the part alone and others: which argument is the part's.
std::optional<size_t> hashed_side(const Expression& test, const JoinPart& part, const FromClause& from,
                                  bool lasts) {
  if (test.kind != ExpressionKind::comparison || test.comparison != Comparison::equal ||
      test.depends_on.is_volatile)
    return std::nullopt;
  for (const size_t side : {0, 1}) {
    const Expression& own = test.argument(side);
    const Expression& other = test.argument(1 - side);
    if (from.relations_in(own) == 0 || (from.relations_in(own) & ~part.members) != 0 ||
        (from.relations_in(other) & part.members) != 0)
      continue;
    // Then the row of an outer query may give the probe, but no part of the key.
    if (lasts ? other.depends_on.columns && reads_only(own, *part.relation) : from.relations_in(other) != 0)
      return side;
  }
  return std::nullopt;
}

class JoinSearch {
 public:
  JoinSearch(const JoinGraph& graph, const RowRequest& request, const FromClause& from, Planner& planner)
      : graph_(graph), request_(request), from_(from), planner_(planner), estimator_(planner.estimator()) {
    for (const JoinPart& part : graph.parts) {
      RelationSet& neighbours = neighbours_[&part] = part.needs;
      for (const JoinCondition& condition : graph.conditions)
        neighbours |= (condition.relations & part.members) != 0 ? condition.relations : 0;
    }
  }

  JoinOrder best(Starts starts) {
    starts_once_ = starts.is_once;
    may_end_early_ = request_.is_limited() || starts.is_limited;
    const size_t most_kept = !planner_.has_effort_left() ? 1 : graph_.parts.size() <= 10 ? 48 : 4;
    std::vector<Prefix> prefixes{
        {.estimate = {.rows = starts.expected, .ordered_keys = all_keys}, .has_one_row = starts.is_once}};
    for (size_t size = 1; size <= graph_.parts.size(); ++size) {
      prefixes = extend_all(prefixes, size == graph_.parts.size());
      std::ranges::sort(prefixes, {},
                        [](const Prefix& prefix) { return std::pair(prefix.rank, prefix.joined); });
      prefixes.resize(std::min(prefixes.size(), most_kept));
      CHECK(!prefixes.empty());
    }
    return {std::move(prefixes.front().steps), prefixes.front().estimate};
  }

 private:
  struct Prefix {
    std::vector<JoinStep> steps = {};
    RelationSet joined = 0;
    Estimate estimate;
    bool has_one_row;
    double rank = 0;
  };

  // The ways to one relation from a set of others.
  struct Approach {
    Conditions tests;
    Estimate alone;  // With the tests that name no other.
    bool has_join_tests = false;
    bool may_look_up = false;
    bool may_hash = false;
    bool finds_one_row = false;
    double hashed_rows = 0;
    double rows_per_probe = 0;
    double matches = 0;                     // For each outer row.
    std::map<bool, Estimate> lookups = {};  // By JoinStep::takes_request.
  };

  std::vector<Prefix> extend_all(const std::vector<Prefix>& prefixes, bool is_last) {
    // The cheapest of each kind. One that starts sooner or keeps more of the order may win in the end.
    std::map<std::tuple<RelationSet, size_t, bool>, size_t> kinds;
    std::vector<Prefix> longer;
    const auto offer = [&](Prefix prefix) {
      const Estimate& estimate = prefix.estimate;
      const bool streams = request_.is_limited() && (request_.order.empty() || estimate.ordered_keys > 0);
      for (const bool stops_early : {false, true}) {
        if (stops_early && (!streams || is_last)) continue;
        prefix.rank = is_last || stops_early ? estimator_.cost_of(estimate, request_)
                                             : estimate.total + estimate.rows * cost::hash_probe;
        const auto [kind, is_new] = kinds.try_emplace(
            {prefix.joined, std::min(estimate.ordered_keys, request_.order.size()), stops_early},
            longer.size());
        if (is_new) longer.push_back(prefix);
        // Near ties go to the order in which the query was written.
        if (prefix.rank < 0.999 * longer[kind->second].rank) longer[kind->second] = prefix;
      }
    };
    for (const Prefix& prefix : prefixes) {
      // A row that is found by its key comes first, since nothing else need be read if it is missing.
      const auto by_key = std::ranges::find_if(graph_.parts, [&](const JoinPart& part) {
        return prefix.has_one_row && part.kind == JoinKind::inner && (prefix.joined & part.members) == 0 &&
               part.relation->table != nullptr && approach_to(part, prefix.joined).finds_one_row;
      });
      if (by_key != graph_.parts.end()) {
        extend(prefix, *by_key, offer);
        continue;
      }
      for (const JoinPart& part : graph_.parts) {
        check_for_interrupts();
        const bool is_ready = (part.needs & ~prefix.joined) == 0 || (part.may_lead && prefix.has_one_row);
        if ((prefix.joined & part.members) == 0 && is_ready) extend(prefix, part, offer);
      }
    }
    return longer;
  }

  void extend(const Prefix& prefix, const JoinPart& part, absl::FunctionRef<void(Prefix)> offer) {
    const double starts = prefix.estimate.rows;
    const bool may_take_request = prefix.has_one_row && kind_after(part, prefix.joined) <= JoinKind::left &&
                                  (request_.is_limited() || !request_.order.empty());
    if (std::optional<Prefix> longer = join_in_bulk(prefix, part, most_hashed_rows))
      offer(*std::move(longer));
    if (part.right) {
      const JoinStep step{&part, starts, may_take_request};
      return offer(join(prefix, step, estimate_right_side(step, prefix.has_one_row),
                        graph_.finds_one_row(part, 0, planner_)));
    }
    Approach& approach = approach_to(part, prefix.joined);
    if (prefix.has_one_row && !(part.relation->is_fixed && approach.has_join_tests)) {
      for (const bool takes_request : {true, false}) {
        const bool is_only_choice = graph_.parts.size() == 1 || !planner_.has_effort_left();
        if (takes_request ? !may_take_request : may_take_request && is_only_choice) continue;
        const JoinStep step{&part, starts, takes_request};
        offer(join(prefix, step, estimate_lookup(step, prefix.joined, approach), approach.finds_one_row));
      }
      return;
    }

    const JoinStep step{&part, starts};
    const std::optional<Estimate> lookup =
        approach.may_look_up ? std::optional(estimate_lookup(step, prefix.joined, approach)) : std::nullopt;
    const bool uses_index = lookup && (approach.finds_one_row || lookup->total < approach.alone.total / 4);
    const bool fits = approach.hashed_rows <= most_hashed_rows;
    if (!approach.may_hash || (uses_index && !(fits && estimator_.may_prefer_whole_table())))
      return offer(join(prefix, step, lookup.value(), approach.finds_one_row));

    const double build = approach.alone.total + approach.alone.rows * cost::hashed_row * (fits ? 1 : 100);
    const double probe = cost::hash_probe + approach.rows_per_probe * cost::passed_row;
    JoinStep hashed{.part = &part, .starts = starts, .is_hashed = true};
    Estimate each{approach.matches, build, build / starts + probe};
    if (lookup && planner_.has_effort_left() && (uses_index || lookup->total < 4 * each.total)) {
      // Where hashing is cheaper it begins at once, unless the key is unique: one common value can cost more.
      const double gain = may_end_early_ ? 1 : lookup->total / each.total;
      hashed.lookups_before_hashing =
          gain > 1 && !approach.finds_one_row ? 0 : build / lookup->total / std::max(gain, 1.0);
      if (!uses_index) each.total = std::min(each.total, lookup->total);
    }
    if (uses_index) {  // JO2.
      // A LIMIT may make lookups cheaper, and then turn out not to end the join soon.
      const bool may_turn_to_hash = hashed.lookups_before_hashing && each.total < lookup->total;
      offer(join(prefix, may_turn_to_hash ? hashed : step, *lookup, approach.finds_one_row));
    }
    if (!hashed.lookups_before_hashing) {
      if (std::optional<Prefix> spilling = join_in_bulk(prefix, part, most_hashed_rows_without_fallback))
        return offer(*std::move(spilling));
    }
    offer(join(prefix, hashed, each, approach.finds_one_row));
  }

  // For a table that is too large for a HashLookup, or a left join that is best not hashed
  // relation by relation. With few outer rows, a wrong estimate of them would make it a cliff.
  std::optional<Prefix> join_in_bulk(const Prefix& prefix, const JoinPart& part, double most_rows_of_lookup) {
    constexpr double fewest_outer_rows = 5000;
    const double starts = prefix.estimate.rows;
    if (starts < fewest_outer_rows || !starts_once_ || prefix.has_one_row || planner_.side_effects() > 0 ||
        planner_.may_vary() || !planner_.has_effort_left() || from_.needed_by(part.members) != 0)
      return std::nullopt;
    const Conditions tests = part.right ? part.right_group->conditions : graph_.tests_of(part, prefix.joined);
    auto bulk = std::make_shared<BulkJoin>(BulkJoin{{part, tests, from_, /*lasts=*/false}});
    if (bulk->tests.equalities.empty() || !estimator_.may_prefer_whole_table()) return std::nullopt;

    const JoinStep step{.part = &part, .starts = starts, .bulk = bulk};
    Estimate alone;
    double matches = 0;
    if (part.right) {
      std::tie(bulk->right, alone) = right_side_alone(part, bulk->tests.on_input);
      matches = estimate_right_side(step, /*starts_once=*/false).rows;
      bulk->hashes_outer_rows = 2 * starts < alone.rows;
      bulk->is_lookup = !bulk->hashes_outer_rows && alone.rows <= most_hashed_rows;
      if (bulk->is_lookup && part.right->parts.size() == 1) return std::nullopt;
    } else {
      const Approach& approach = approach_to(part, prefix.joined);
      if (approach.hashed_rows <= most_rows_of_lookup) return std::nullopt;
      alone = approach.alone;
      matches = approach.matches;
    }
    // It reads all rows of a key, where an index might find the few that pass the other tests.
    const double candidates =
        bulk->tests.on_matches.empty() ? matches : std::max(matches, rows_per_key(bulk->tests, alone.rows));
    const double hashed_rows = bulk->hashes_outer_rows ? starts : alone.rows;
    const double per_row = cost::hash_probe + (hashed_rows > most_hashed_rows ? cost::spilled_row : 0);
    const double total = alone.total + hashed_rows * (cost::hashed_row - cost::hash_probe) +
                         (starts + alone.rows) * per_row + starts * candidates * cost::passed_row;
    Prefix longer = join(prefix, step, {matches, 0, total / starts}, /*finds_one_row=*/false);
    longer.estimate.startup = longer.estimate.total;
    longer.estimate.ordered_keys = 0;
    return longer;
  }

  using RightSide = std::pair<std::shared_ptr<const JoinGraph>, Estimate>;

  const RightSide& right_side_alone(const JoinPart& part, const Conditions& own) {
    RightSide& side = right_sides_alone_[&part];
    if (side.first) return side;
    planner_.spend_effort();
    side.first = std::make_shared<JoinGraph>(from_, *part.right_group, own, RowRequest(), planner_);
    side.second = choose_join_order(*side.first, {}, {}, from_, planner_).estimate;
    return side;
  }

  double rows_per_key(const HashedTests& tests, double rows) const {
    for (const auto& [test, side] : tests.equalities)
      rows /= std::max(1.0, spread_of(test->argument(side)).first);
    return rows;
  }

  // `each` is for one outer row, but its startup for the first.
  Prefix join(const Prefix& outer, const JoinStep& step, const Estimate& each, bool finds_one_row) const {
    const JoinKind kind = kind_after(*step.part, outer.joined);
    double factor = each.rows;
    if (kind == JoinKind::left)
      factor = (step.part->stops_at_match ? 1 : std::max(factor, 1.0)) *
               estimator_.selectivity(graph_.tests_of(*step.part, outer.joined));
    if (kind == JoinKind::semi) factor = std::min(factor, 1.0);
    if (kind == JoinKind::anti) factor = std::max(1 - factor, 0.05);

    Prefix longer = outer;
    longer.steps.push_back(step);
    longer.joined |= step.part->members;
    longer.has_one_row &= finds_one_row || kind > JoinKind::left;
    Estimate& estimate = longer.estimate;
    constexpr double beyond_any_size = 1e30;  // So that no product overflows.
    // Too few rows make all that follows look free. Less than one still says that it may never start.
    constexpr double fewest_rows = 0.5;
    estimate.rows = std::clamp(step.starts * factor, fewest_rows, beyond_any_size);
    estimate.total = std::min(estimate.total + step.starts * each.total, beyond_any_size);
    estimate.startup = std::min(estimate.startup + std::min(step.starts, 1.0) * each.startup, estimate.total);
    if (outer.has_one_row && !longer.has_one_row)
      estimate.ordered_keys = step.takes_request ? each.ordered_keys : 0;
    return longer;
  }

  Estimate estimate_right_side(const JoinStep& step, bool starts_once) {
    const double starts = planner_.has_effort_left() ? std::exp2(std::round(std::log2(step.starts))) : 1;
    const auto [entry, is_new] = right_sides_.try_emplace({step.part, starts_once ? 0 : starts});
    if (!is_new) return entry->second;
    planner_.spend_effort();
    const Estimate all = choose_join_order(*step.part->right, step.takes_request ? request_ : RowRequest(),
                                           {starts, starts_once, may_end_early_}, from_, planner_)
                             .estimate;
    return entry->second = {all.rows / starts, all.startup, all.total / starts, all.ordered_keys};
  }

  Estimate estimate_reading(const Relation& relation, const RowRequest& request) const {
    return relation.table == nullptr ? relation.query->estimate(request)
                                     : estimate_access(planner_, relation.table_slots(), request);
  }

  Estimate estimate_lookup(const JoinStep& step, RelationSet joined, Approach& approach) const {
    const auto [entry, is_new] = approach.lookups.try_emplace(step.takes_request, approach.alone);
    Estimate& estimate = entry->second;
    if (!is_new) return estimate;
    const RowRequest request = request_for(step, joined, approach.tests, request_);
    if (kind_after(*step.part, joined) != step.part->kind) {
      if (const std::optional<OrderKey> key = key_to_stream_by(step, request_, from_)) {
        Estimate ordered =
            estimate_reading(*step.part->relation, {approach.tests, {&*key, 1}, request_.window});
        const double startup = ordered.startup;
        make_distinct(*step.part, ordered);
        if (ordered.ordered_keys > 0) estimate = {.startup = startup, .total = ordered.total};
      }
    } else if (step.takes_request || (approach.has_join_tests && approach.may_look_up)) {
      estimate = estimate_reading(*step.part->relation, request);
    }
    if (kind_after(*step.part, joined) > JoinKind::left)
      estimate.total = estimator_.cost_of(estimate, request);
    if (step.part->relation->table == nullptr) estimate.total += cost::subquery_start;
    estimate.rows = approach.matches;
    return estimate;
  }

  Approach& approach_to(const JoinPart& part, RelationSet joined) {
    const auto [entry, is_new] = approaches_.try_emplace({&part, joined & neighbours_[&part], joined == 0});
    Approach& approach = entry->second;
    if (!is_new) return approach;
    const Relation& relation = *part.relation;
    approach.tests = graph_.tests_of(part, joined);
    const HashedTests hashed(part, approach.tests, from_, relation.is_fixed);
    approach.alone = estimate_reading(relation, {hashed.on_input});
    approach.has_join_tests = hashed.on_input.size() < approach.tests.size();
    approach.may_hash = !hashed.equalities.empty() || relation.table == nullptr;
    approach.may_look_up =
        relation.table != nullptr ||
        (planner_.has_effort_left() && std::ranges::any_of(approach.tests, [&](const Expression* test) {
           return std::ranges::count(hashed.on_input, test) == 0 && relation.query->accepts(*test);
         }));
    if (relation.needs != 0) {
      approach.may_look_up = true;
      approach.may_hash = false;
    }
    approach.finds_one_row = graph_.finds_one_row(part, joined, planner_);
    if (kind_after(part, joined) != part.kind) make_distinct(part, approach.alone);
    approach.matches = count_matches(part, joined, approach, hashed);
    if (approach.finds_one_row) approach.matches = std::min(approach.matches, 1.0);
    approach.hashed_rows = approach.alone.rows;
    approach.rows_per_probe = hashed.equalities.empty() ? approach.alone.rows : approach.matches;
    if (part.kind > JoinKind::left && hashed.on_matches.empty()) {  // It keeps only keys, and each once.
      Estimate keys = approach.alone;
      make_distinct(part, keys);
      approach.hashed_rows = keys.rows / 2;
      approach.rows_per_probe = 1;
    }
    return approach;
  }

  void make_distinct(const JoinPart& part, Estimate& estimate) const {
    estimate.startup = estimate.total += estimate.rows * cost::hashed_row;
    double values = 1;
    for (const Slot slot : from_.used_slots(part.members))
      values = std::min(
          estimate.rows,
          values *
              part.relation->query->distinct_values(slot - part.relation->first).value_or(estimate.rows));
    estimate.rows = values;
  }

  // Of the tests on one set of equal columns, only one counts: the others follow from it and from what the
  // outer rows have passed.
  double count_matches(const JoinPart& part, RelationSet joined, const Approach& approach,
                       const HashedTests& hashed) {
    Conditions own = hashed.on_input;
    Conditions joining = approach.tests;
    std::erase_if(joining, [&](const Expression* test) { return std::ranges::count(own, test) > 0; });
    const std::vector<const JoinCondition*> completed = graph_.completed_by(part, joined);
    std::set<Slot> counted;
    for (const JoinCondition* condition : completed) {
      const bool joins_equal_columns = condition->equal_columns && !std::has_single_bit(condition->relations);
      if (condition->is_implied || (joins_equal_columns && !counted.insert(*condition->equal_columns).second))
        std::erase(joining, condition->test);
    }
    for (const JoinCondition* condition : completed) {
      if (condition->equal_columns && counted.contains(*condition->equal_columns))
        std::erase(own, condition->test);
    }
    const double rows = own.size() == hashed.on_input.size() ? approach.alone.rows
                                                             : estimate_reading(*part.relation, {own}).rows;

    // The columns of a compound key are not independent: together they have no more values than there are
    // rows.
    struct Key {
      double values = 1;
      double most_values = 1;
    };
    std::map<RelationSet, Key> keys;  // By the relation on the other side.
    for (const auto& [test, side] : hashed.equalities) {
      if (std::erase(joining, test) == 0) continue;
      const auto [own_values, own_rows] = spread_of(test->argument(side));
      const auto [other_values, other_rows] = spread_of(test->argument(1 - side));
      Key& key = keys[from_.relations_in(test->argument(1 - side))];
      key.most_values = std::max({key.most_values, own_rows, other_rows});
      key.values = std::min(key.most_values, key.values * std::max({own_values, other_values, 1.0}));
    }
    double matches = rows * estimator_.selectivity(joining);
    for (const auto& [other, key] : keys) matches /= key.values;
    return matches;
  }

  // How many different values it has, among how many rows.
  std::pair<double, double> spread_of(const Expression& value) const {
    const RelationSet relations = from_.relations_in(value);
    if (!std::has_single_bit(relations)) return {1, 1};
    const Relation& relation = from_.relations()[std::countr_zero(relations)];
    const double rows = relation.table != nullptr ? estimator_.table_rows(*relation.table)
                                                  : relation.query->estimate({}).rows;
    const std::optional<double> values = relation.table == nullptr && value.kind == ExpressionKind::column
                                             ? relation.query->distinct_values(value.index - relation.first)
                                             : estimator_.distinct_values(value);
    return {std::min(rows, values.value_or(rows)), rows};
  }

  const JoinGraph& graph_;
  const RowRequest& request_;
  const FromClause& from_;
  Planner& planner_;
  Estimator& estimator_;
  bool may_end_early_ = false;
  bool starts_once_ = false;
  std::map<const JoinPart*, RightSide> right_sides_alone_;
  std::map<const JoinPart*, RelationSet> neighbours_;
  std::map<std::tuple<const JoinPart*, RelationSet, bool>, Approach> approaches_;
  std::map<std::pair<const JoinPart*, double>, Estimate> right_sides_;
};

}  // namespace

HashedTests::HashedTests(const JoinPart& part, Expressions tests, const FromClause& from, bool lasts) {
  for (const Expression* test : tests) {
    if (lasts ? reads_only(*test, *part.relation) && !test->depends_on.is_volatile
              : (from.relations_in(*test) & ~part.members) == 0) {
      on_input.push_back(test);
    } else if (const std::optional<size_t> side = hashed_side(*test, part, from, lasts)) {
      equalities.emplace_back(test, *side);
    } else {
      on_matches.push_back(test);
    }
  }
}

RowRequest request_for(const JoinStep& step, RelationSet joined, Expressions tests,
                       const RowRequest& of_whole) {
  if (kind_after(*step.part, joined) > JoinKind::left) return {tests, {}, first_row_only()};
  const std::span<const OrderKey> order = step.part->order.empty() ? of_whole.order : step.part->order;
  return step.takes_request ? RowRequest{tests, order, of_whole.window, of_whole.counts_groups}
                            : RowRequest{tests};
}

std::optional<OrderKey> key_to_stream_by(const JoinStep& step, const RowRequest& of_whole,
                                         const FromClause& from) {
  if (!step.takes_request || !of_whole.is_limited() || !of_whole.order.empty()) return std::nullopt;
  const Relation& relation = *step.part->relation;
  return OrderKey{relation.query->column(from.used_slots(step.part->members).front() - relation.first)};
}

JoinOrder choose_join_order(const JoinGraph& graph, const RowRequest& request, Starts starts,
                            const FromClause& from, Planner& planner) {
  return JoinSearch(graph, request, from, planner).best(starts);
}

std::optional<std::vector<JoinStep>> obvious_join_order(const JoinGraph& graph, Planner& planner) {
  std::vector<JoinStep> steps;
  for (RelationSet joined = 0; steps.size() < graph.parts.size();) {
    const auto next = std::ranges::find_if(graph.parts, [&](const JoinPart& part) {
      return (part.members & joined) == 0 && (part.needs & ~joined) == 0 &&
             (steps.size() + 1 == graph.parts.size() || part.kind > JoinKind::left ||
              graph.finds_one_row(part, joined, planner));
    });
    if (next == graph.parts.end()) return std::nullopt;
    steps.push_back({.part = &*next, .takes_request = true});
    joined |= next->members;
  }
  return steps;
}

}  // namespace spillway::sql
