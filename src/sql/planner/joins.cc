#include "sql/planner/joins.h"

#include <algorithm>

#include "sql/executor/operators/aggregation.h"
#include "sql/executor/operators/hash_join.h"
#include "sql/executor/operators/join.h"
#include "sql/executor/operators/lookahead.h"
#include "sql/executor/operators/presorted.h"
#include "sql/executor/operators/side_by_side.h"
#include "sql/executor/operators/sources.h"
#include "sql/executor/operators/streaming.h"
#include "sql/expression/tree.h"
#include "sql/planner/estimator.h"
#include "sql/planner/join_hashing.h"
#include "sql/planner/join_order.h"
#include "sql/planner/subquery_lookahead.h"

namespace spillway::sql {
namespace {

// It recurses once for each link of a chain of UNIONs, so what has large variables is not inlined.
// The lookups of several joins that follow from one and the same outer row, as the two accounts of a transfer do.
class LookupsOfOneRow {
 public:
  void add(NestedLoop& loop, RelationSet outer_members, const LookaheadTargets& entries,
           const FromClause& from) {
    if (entries.empty()) return;
    if (first_loop_ == nullptr) {
      first_loop_ = &loop;
      members_ = outer_members;
    }
    const auto is_unknown = [&](Slot slot) {
      const RelationSet holders = from.relations_holding(slot);
      return holders == 0 || (holders & ~members_) != 0;
    };
    std::ranges::copy_if(entries, std::back_inserter(targets_), [&](const LookaheadTarget& entry) {
      return !entry.hint.is_empty() &&
             std::ranges::none_of(entry.hint.expressions(),
                                  [&](const Expression* value) { return reads_column(*value, is_unknown); });
    });
  }

  void fetch_together() {
    if (first_loop_ != nullptr)
      first_loop_->outer = with_prefetch_for_row(std::move(first_loop_->outer), std::move(targets_));
  }

 private:
  NestedLoop* first_loop_ = nullptr;
  RelationSet members_ = 0;
  LookaheadTargets targets_;
};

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
    LookupsOfOneRow lookups;
    for (const JoinStep& step : *steps) {
      const JoinPart& part = *step.part;
      if (step.bulk && !step.bulk->is_lookup) {
        join_in_bulk(joined, std::exchange(members, members | part.members), graph, step);
        continue;
      }
      const Conditions tests = graph.tests_of(part, members);
      const Starts inner_starts{step.starts, starts.is_once && joined.has_one_row,
                                starts.is_limited || request.is_limited()};
      const RowRequest of_part = request_for(step, members, part.right ? Expressions() : tests, request);
      const std::optional<Hashing> hashing =
          part.right ? std::nullopt : choose_hashing(step, of_part, inner_starts.is_once, from_, planner_);
      Joined inner = step.bulk                      ? hash_right_side(step, inner_starts)
                     : part.right                   ? build(*part.right, of_part, inner_starts)
                     : (part.needs & ~members) != 0 ? read_distinct(step, of_part)
                     : !hashing                     ? look_up(*part.relation, of_part, inner_starts.is_once)
                                                    : read_through_hash(step, of_part, *hashing);
      join(joined, members, inner, step, lookups);
      if (part.right) joined.root = with_filter(std::move(joined.root), planner_.all_of(tests));
      members |= part.members;
    }
    if (starts.is_once && planner_.enclosing_queries().empty()) lookups.fetch_together();
    joined.root = with_filter(std::move(joined.root), planner_.all_of(graph.last));
    return joined;
  }

  // LR6 in operators/row_lock.h.
  [[gnu::noinline]] Joined read_ahead_of_locks(Joined joined) const {
    if (target_ && target_->takes_any_order && !joined.has_one_row)
      joined.root = with_read_ahead(std::move(joined.root), from_.used_slots(~RelationSet{0}));
    return joined;
  }

 private:
  // The outer side's order holds, or the inner side's if there is only one outer row.
  [[gnu::noinline]] void join(Joined& outer, RelationSet outer_members, Joined& inner, const JoinStep& step,
                              LookupsOfOneRow& lookups) const {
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
    loop->inner =
        with_limit(std::move(inner.root),
                   step.part->stops_at_match && !inner.has_one_row ? first_row_only() : RowWindow());
    loop->kind = kind;
    if (kind != JoinKind::inner) loop->inner_slots = from_.used_slots(step.part->members);
    if (outer.has_one_row) {
      lookups.add(*loop, outer_members, inner.entries, from_);
    } else if (!inner.entries.empty()) {
      const Demand demand = demand_for(inner.entries.front().hint);
      loop->outer = with_lookahead(std::move(loop->outer), from_.used_slots(outer_members),
                                   std::move(inner.entries), demand);
    }
    outer.root = std::move(loop);
    if (outer.has_one_row && kind <= JoinKind::left) {
      outer.has_one_row = inner.has_one_row;
      outer.ordered_keys = inner.ordered_keys;
    }
  }

  [[gnu::noinline]] void join_in_bulk(Joined& outer, RelationSet outer_members, const JoinGraph& graph,
                                      const JoinStep& step) {
    const JoinPart& part = *step.part;
    const auto& [tests, right, hashes_outer_rows, is_lookup] = *step.bulk;
    auto join = std::make_unique<HashJoin>();
    join->left = {std::move(outer.root), from_.used_slots(outer_members)};
    join->right = {
        (right ? build(*right, {}, {}) : look_up(*part.relation, {tests.on_input}, /*starts_once=*/true))
            .root,
        from_.used_slots(part.members)};
    for (const auto& [test, side] : tests.equalities) {
      const KeyField field{.type = test->argument(side).type, .nullable = false};
      join->right.key.push_back({field, test->arguments[side]});
      join->left.key.push_back({field, test->arguments[1 - side]});
    }
    join->condition = planner_.all_of(tests.on_matches);
    join->kind = hashes_outer_rows ? JoinKind::inner : part.kind;
    join->keeps_right_rows = hashes_outer_rows;
    if (hashes_outer_rows) std::swap(join->left, join->right);
    outer = {
        with_filter(std::move(join), right ? planner_.all_of(graph.tests_of(part, outer_members)) : nullptr)};
  }

  Demand demand_for(const KeyHint& entry) const {
    if (!target_ || std::ranges::count(target_->table->indexes, entry.tree, &Index::tree) == 0)
      return Demand::some_rows;
    return target_->takes_any_order ? Demand::all_rows_in_any_order : Demand::all_rows;
  }

  [[gnu::noinline]] Joined read_through_hash(const JoinStep& step, const RowRequest& request,
                                             Hashing hashing) {
    const Relation& relation = *step.part->relation;
    const HashedTests tests(*step.part, request.conditions, from_, hashing.lasts_for_statement);
    OperatorPointer input = look_up(relation, {tests.on_input}, /*starts_once=*/true).root;
    return hash_lookup(*step.part, tests, hashing, std::move(input),
                       hashing.lookups_before ? look_up(relation, request, /*starts_once=*/false) : Joined());
  }

  [[gnu::noinline]] Joined hash_right_side(const JoinStep& step, Starts starts) {
    OperatorPointer input = build(*step.bulk->right, {}, {}).root;
    return hash_lookup(*step.part, step.bulk->tests, {.lasts_for_statement = false, .lookups_before = 0},
                       std::move(input), {build(*step.part->right, {}, starts).root});
  }

  Joined hash_lookup(const JoinPart& part, const HashedTests& tests, Hashing hashing, OperatorPointer input,
                     Joined fallback) {
    auto lookup = std::make_unique<HashLookup>();
    lookup->lasts_for_statement = hashing.lasts_for_statement;
    lookup->input = std::move(input);
    lookup->filter = planner_.all_of(tests.on_matches);
    lookup->keeps_duplicates = part.kind <= JoinKind::left || !tests.on_matches.empty();
    if (lookup->keeps_duplicates) lookup->slots = from_.used_slots(part.members);
    Conditions hashed;
    for (const auto& [test, side] : tests.equalities) {
      const KeyField field{.type = test->argument(side).type, .nullable = false};
      lookup->key.push_back({field, test->arguments[side]});
      lookup->probe.push_back({field, test->arguments[1 - side]});
      hashed.push_back(test);
    }
    lookup->condition = planner_.all_of(hashed);
    lookup->handle = planner_.add_slots(1);

    Joined rows;
    if (hashing.lookups_before) {
      lookup->fallback = HashLookup::Fallback{std::move(fallback.root),
                                              static_cast<uint64_t>(std::min(*hashing.lookups_before, 1e18))};
      rows = {.has_one_row = fallback.has_one_row, .entries = std::move(fallback.entries)};
    }
    const bool may_prefetch =
        !hashed.empty() && planner_.side_effects() == 0 && is_safe_to_look_ahead(*lookup->condition);
    if (may_prefetch && rows.entries.empty()) rows.entries.emplace_back();
    if (may_prefetch) rows.entries.front().probe = lookup->probe;
    for (LookaheadTarget& entry : rows.entries) entry.hash_handle = lookup->handle;
    rows.root = std::move(lookup);
    return rows;
  }

  Joined look_up(const Relation& relation, const RowRequest& request, bool starts_once) {
    return relation.witness && planner_.is_used(*relation.witness)
               ? read_with_witness(relation, request, starts_once)
               : read(relation, request, starts_once);
  }

  // The conditions are tested before the witness is set, but only on rows that exist.
  [[gnu::noinline]] Joined read_with_witness(const Relation& relation, RowRequest request, bool starts_once) {
    const Expression* truth = make_constant(TypeId::boolean, Value::of_bool(true), planner_.arena());
    Conditions conditions;
    for (const Expression* condition : request.conditions) {
      conditions.push_back(rewrite(*condition, planner_.arena(), [&](const Expression& node) {
        return node.kind == ExpressionKind::column && node.index == relation.witness ? truth : nullptr;
      }));
    }
    request.conditions = conditions;
    Joined rows = read(relation, request, starts_once);
    rows.root = with_projection(std::move(rows.root), {{relation.witness.value(), truth}});
    return rows;
  }

  Joined read(const Relation& relation, const RowRequest& request, bool starts_once) {
    return relation.table != nullptr ? scan(relation, request) : read_query(relation, request, starts_once);
  }

  static Joined read_query(const Relation& relation, const RowRequest& request, bool starts_once) {
    relation.query->drop_unused_outputs();
    Joined rows = relation.query->plan(request);
    std::erase_if(rows.entries, [](const LookaheadTarget& entry) { return entry.hint.is_empty(); });
    for (LookaheadTarget& entry : rows.entries) entry.probe = {};
    if (!starts_once && relation.needs == 0) rows.root = opened_at_each_start(std::move(rows.root));
    return rows;
  }

  [[gnu::noinline]] Joined scan(const Relation& relation, const RowRequest& request) {
    AccessPath path = choose_access_path(planner_, relation.table_slots(), request);
    Joined rows{.has_one_row = path.finds_one_row(), .ordered_keys = path.ordered_keys};
    add_entries(relation, path, request, rows.entries);
    LookaheadTargets of_subqueries =
        rows.has_one_row ? LookaheadTargets() : planner_.subquery_lookahead().targets_in(path.remaining);
    const Conditions later = of_subqueries.empty() ? Conditions() : take_from_first_subquery(path.remaining);
    rows.root = make_scan(relation.table_slots(), relation.alias, path, planner_);
    if (later.empty()) return rows;
    rows.root =
        with_lookahead(std::move(rows.root), from_.used_slots(from_.relations_holding(relation.first)),
                       std::move(of_subqueries));
    rows.root = with_filter(std::move(rows.root), planner_.all_of(later));
    return rows;
  }

  // It leaves those that cannot fail. Any other may be guarded by the subquery.
  Conditions take_from_first_subquery(Conditions& conditions) const {
    Conditions taken;
    for (const Expression* condition : std::exchange(conditions, {})) {
      const bool stays = taken.empty() ? planner_.subquery_lookahead().targets_in({&condition, 1}).empty()
                                       : never_fails_on(*condition, [](Slot) { return true; });
      (stays ? conditions : taken).push_back(condition);
    }
    return taken;
  }

  void add_entries(const Relation& relation, const AccessPath& path, const RowRequest& request,
                   LookaheadTargets& entries) const {
    constexpr size_t most_entries = 4;
    for (const AccessPath& one : path.alternatives) add_entries(relation, one, request, entries);
    if (entries.size() == most_entries) return;
    LookaheadTarget target{path.hint(), relation.table, path.index};
    // As many as the first batches of the scan would ask for.
    constexpr size_t first_batch = next_batch_size(0);
    if (!target.hint.is_whole_key && !relation.table->is_partitioned() &&
        fetches_rows(relation.table_slots(), path, planner_))
      target.rows = first_batch + (request.is_limited() ? 0 : next_batch_size(first_batch));
    if (!path.depends_on_outer_row) return planner_.subquery_lookahead().add_fixed_range(std::move(target));
    add_safe_part(std::move(target), entries);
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
  JoinBuilder builder(from, planner, target);
  return builder.read_ahead_of_locks(
      builder.build(JoinGraph(from, from.group(), request, planner), request, {}));
}

Estimate estimate_joins(const FromClause& from, const RowRequest& request, Planner& planner) {
  const JoinGraph graph(from, from.group(), request, planner);
  const auto is_shut = [&](const Expression* test) {
    return planner.estimator().answer(Estimator::Question::is_true, *test) == false;
  };
  if (std::ranges::any_of(graph.gate, is_shut)) return {.rows = 0, .total = cost::passed_row};
  return choose_join_order(graph, request, {}, from, planner).estimate;
}

}  // namespace spillway::sql
