#include "sql/planner/joins.h"

#include <algorithm>

#include "sql/executor/operators/aggregation.h"
#include "sql/executor/operators/join.h"
#include "sql/executor/operators/lookahead.h"
#include "sql/executor/operators/presorted.h"
#include "sql/executor/operators/sources.h"
#include "sql/executor/operators/streaming.h"
#include "sql/planner/estimator.h"
#include "sql/planner/join_order.h"

namespace spillway::sql {
namespace {

// It recurses once for each link of a chain of UNIONs, so what has large variables is not inlined.
class JoinBuilder {
 public:
  JoinBuilder(const FromClause& from, Planner& planner, std::optional<JoinTarget> target = {})
      : from_(from), planner_(planner), target_(target) {}

  Joined build(const JoinGraph& graph, const RowRequest& request, Starts starts) {
    std::optional<std::vector<JoinStep>> steps =
        starts.is_once ? obvious_join_order(graph, planner_) : std::nullopt;
    if (!steps) steps = choose_join_order(graph, request, starts, from_, planner_).steps;

    Joined joined{.has_one_row = true, .ordered_keys = all_keys};
    if (!graph.gate.empty() || graph.parts.empty())
      joined.root = with_filter(one_empty_row(), planner_.all_of(graph.gate));
    RelationSet members = 0;
    for (const JoinStep& step : *steps) {
      const JoinPart& part = *step.part;
      const Conditions tests = graph.tests_of(part, members);
      const Starts inner_starts{step.starts, starts.is_once && joined.has_one_row};
      const RowRequest of_part = request_for(step, members, part.right ? Expressions() : tests, request);
      const Hashing hashing = part.right ? Hashing::none : hashing_for(step, of_part, inner_starts.is_once);
      Joined inner = part.right                     ? build(*part.right, of_part, inner_starts)
                     : (part.needs & ~members) != 0 ? read_distinct(step, of_part)
                     : hashing == Hashing::none     ? look_up(*part.relation, of_part, inner_starts.is_once)
                                                    : read_through_hash(step, of_part, hashing);
      join(joined, members, inner, step);
      if (part.right) joined.root = with_filter(std::move(joined.root), planner_.all_of(tests));
      members |= part.members;
    }
    joined.root = with_filter(std::move(joined.root), planner_.all_of(graph.last));
    return joined;
  }

 private:
  enum class Hashing : uint8_t { none, for_join, for_statement };

  // The outer side's order holds, or the inner side's if there is only one outer row.
  [[gnu::noinline]] void join(Joined& outer, RelationSet outer_members, Joined& inner,
                              const JoinStep& step) const {
    const bool leads = (step.part->needs & ~outer_members) != 0;
    const JoinKind kind = leads ? JoinKind::inner : step.part->kind;

    if (!step.takes_request) inner.ordered_keys = 0;
    if (inner.has_one_row) inner.ordered_keys = all_keys;
    if (!outer.root && kind == JoinKind::inner) {
      outer = std::move(inner);
      return;
    }
    auto loop = std::make_unique<NestedLoop>();
    loop->outer = outer.root ? std::move(outer.root) : one_empty_row();
    loop->inner = std::move(inner.root);
    loop->kind = kind;
    if (kind != JoinKind::inner) loop->inner_slots = from_.used_slots(step.part->members);
    KeyHint entry = inner.entry.cut_down_to(is_safe_to_look_ahead);
    if (!outer.has_one_row && !entry.is_empty()) {
      const Demand demand = demand_for(entry);
      loop->outer = with_lookahead(std::move(loop->outer), from_.used_slots(outer_members), std::move(entry),
                                   demand, inner.is_hashed);
    }
    outer.root = std::move(loop);
    if (outer.has_one_row && kind <= JoinKind::left) {
      outer.has_one_row = inner.has_one_row;
      outer.ordered_keys = inner.ordered_keys;
    }
  }

  Demand demand_for(const KeyHint& entry) const {
    if (!target_ || std::ranges::count(target_->table->indexes, entry.tree, &Index::tree) == 0)
      return Demand::some_rows;
    return target_->takes_any_order ? Demand::all_rows_in_any_order : Demand::all_rows;
  }

  [[gnu::noinline]] Hashing hashing_for(const JoinStep& step, const RowRequest& request,
                                        bool starts_once) const {
    const Relation& relation = *step.part->relation;
    if (step.is_hashed) return relation.is_fixed ? Hashing::for_statement : Hashing::for_join;
    if ((!relation.is_fixed && (relation.table == nullptr || !starts_once)) ||
        HashedTests(*step.part, request.conditions, from_, /*lasts=*/true).equalities.empty()) {
      return Hashing::none;
    }
    if (relation.is_fixed) return Hashing::for_statement;
    // A correlated subquery would otherwise read the same rows in each of its runs.
    const AccessPath path = choose_access_path(planner_, relation.table_slots(), request);
    return path.searched.empty() && path.alternatives.empty() && path.ordered_keys == 0
               ? Hashing::for_statement
               : Hashing::none;
  }

  [[gnu::noinline]] Joined read_through_hash(JoinStep step, const RowRequest& request, Hashing hashing) {
    const Relation& relation = *step.part->relation;
    auto lookup = std::make_unique<HashLookup>();
    lookup->lasts_for_statement = hashing == Hashing::for_statement;
    if (lookup->lasts_for_statement && relation.table != nullptr) {
      const double each =
          planner_.estimator().cost_of(estimate_access(planner_, relation.table_slots(), request), request);
      step.lookups_before_hashing =
          2 + planner_.estimator().table_rows(*relation.table) * cost::hashed_row / each;
    }
    const HashedTests tests(*step.part, request.conditions, from_, lookup->lasts_for_statement);
    lookup->input = look_up(relation, {tests.on_input}, /*starts_once=*/true).root;
    lookup->filter = planner_.all_of(tests.on_matches);
    lookup->keeps_duplicates = step.part->kind == JoinKind::inner || !tests.on_matches.empty();
    if (lookup->keeps_duplicates) lookup->slots = from_.used_slots(step.part->members);
    Conditions hashed;
    for (const auto& [test, side] : tests.equalities) {
      const KeyField field{.type = test->argument(side).type, .nullable = false};
      lookup->key.push_back({field, test->arguments[side]});
      lookup->probe.push_back({field, test->arguments[1 - side]});
      hashed.push_back(test);
    }
    lookup->condition = planner_.all_of(hashed);
    if (!step.lookups_before_hashing) return {std::move(lookup)};

    Joined fallback = look_up(relation, request, /*starts_once=*/false);
    const Slot flag = planner_.add_slots(1);
    lookup->fallback = HashLookup::Fallback{
        std::move(fallback.root), static_cast<uint64_t>(std::min(*step.lookups_before_hashing, 1e18)), flag};
    return {.root = std::move(lookup), .entry = std::move(fallback.entry), .is_hashed = flag};
  }

  Joined look_up(const Relation& relation, const RowRequest& request, bool starts_once) {
    if (relation.table != nullptr) return scan(relation, request);
    relation.query->drop_unused_outputs();
    Joined rows = relation.query->plan(request);
    if (!starts_once && relation.needs == 0) rows.root = opened_at_each_start(std::move(rows.root));
    return rows;
  }

  [[gnu::noinline]] Joined scan(const Relation& relation, const RowRequest& request) {
    const AccessPath path = choose_access_path(planner_, relation.table_slots(), request);
    return {make_scan(relation.table_slots(), relation.alias, path, planner_), path.finds_one_row(),
            path.ordered_keys, path.depends_on_outer_row ? path.hint() : KeyHint()};
  }

  // For a semi join that leads.
  [[gnu::noinline]] Joined read_distinct(const JoinStep& step, const RowRequest& request) {
    const Relation& relation = *step.part->relation;
    const std::optional<OrderKey> key = key_to_stream_by(step, request, from_);
    Joined rows = look_up(
        relation,
        key ? RowRequest{request.conditions, {&*key, 1}, request.window} : RowRequest{request.conditions},
        /*starts_once=*/true);
    const std::vector<Slot> slots = from_.used_slots(step.part->members);
    auto distinct = std::make_unique<Aggregation>();
    distinct->input = std::move(rows.root);
    distinct->is_grouped = true;
    for (const Slot slot : slots)
      distinct->keys.push_back({slot, relation.query->column(slot - relation.first)});
    if (!key || rows.ordered_keys == 0) return {std::move(distinct)};

    auto batches = std::make_unique<PresortedBatches>(std::move(distinct->input), std::span(&*key, 1), slots,
                                                      planner_.add_slots(1));
    distinct->input = batches->make_reader();
    batches->body = std::move(distinct);
    return {std::move(batches)};
  }

  const FromClause& from_;
  Planner& planner_;
  const std::optional<JoinTarget> target_;
};

}  // namespace

Joined plan_joins(const FromClause& from, const RowRequest& request, Planner& planner,
                  std::optional<JoinTarget> target) {
  return JoinBuilder(from, planner, target)
      .build(JoinGraph(from, from.group(), request.conditions, planner), request, {});
}

Estimate estimate_joins(const FromClause& from, const RowRequest& request, Planner& planner) {
  return choose_join_order(JoinGraph(from, from.group(), request.conditions, planner), request, {}, from,
                           planner)
      .estimate;
}

}  // namespace spillway::sql
