#include "sql/planner/full_join_query.h"

#include <algorithm>

#include "sql/executor/operators/hash_join.h"
#include "sql/executor/operators/streaming.h"
#include "sql/expression/tree.h"
#include "sql/planner/join_graph.h"
#include "sql/planner/joins.h"

namespace spillway::sql {
namespace {

// The rows of one side, before its outputs are computed. Requests are in terms of its relations.
class SideRows final : public BoundQuery {
 public:
  SideRows(FullJoinSide side, Planner& planner) : BoundQuery(planner), side_(std::move(side)) {}

  bool accepts(const Expression& condition) override {
    return never_fails_on(condition,
                          [&](Slot slot) { return side_.from->relation_holding(slot) != nullptr; });
  }

  std::optional<double> distinct_values(size_t position) override {
    return side_.from->distinct_values(*side_.outputs[position].value);
  }

 private:
  const FromClause& with_uses_marked() {
    for (const auto& [slot, value] : side_.outputs) {
      if (planner_.is_used(slot) || value->kind != ExpressionKind::column) planner_.mark_used(*value);
    }
    return *side_.from;
  }

  Estimate estimate_accepted(const RowRequest& request) override {
    return estimate_joins(with_uses_marked(), request, planner_);
  }
  Joined plan_accepted(const RowRequest& request) override {
    return plan_joins(with_uses_marked(), request, planner_);
  }

  const FullJoinSide side_;
};

class FullJoinQuery final : public BoundQuery {
 public:
  FullJoinQuery(std::array<BoundPointer, 2> sides, const Expression* on, bool has_side_effects,
                Planner& planner)
      : BoundQuery(planner), sides_(std::move(sides)), has_side_effects_(has_side_effects) {
    first = sides_[0]->first;
    for (const BoundPointer& side : sides_) std::ranges::copy(side->columns, std::back_inserter(columns));
    if (on != nullptr) on_ = conjuncts_of(*on);
    for (const Expression* test : on_) {
      if (test->kind != ExpressionKind::comparison || test->comparison != Comparison::equal) continue;
      const size_t left = reads_only_side(test->argument(0), 0) ? 0 : 1;
      if (reads_only_side(test->argument(left), 0) && reads_only_side(test->argument(1 - left), 1))
        keys_.push_back({test->arguments[left], test->arguments[1 - left]});
    }
  }

  bool accepts(const Expression& condition) override {
    const Expression* const test = &condition;
    return !has_side_effects_ && !condition.depends_on.is_volatile && planner_.has_effort_left() &&
           never_fails_on(condition, [&](Slot slot) { return holds(slot); }) &&
           (required_side({&test, 1}) || merged_key_in(condition) != nullptr);
  }

  std::optional<double> distinct_values(size_t position) override {
    const size_t left_width = sides_[0]->columns.size();
    return position < left_width ? sides_[0]->distinct_values(position)
                                 : sides_[1]->distinct_values(position - left_width);
  }

 private:
  using Key = std::array<const Expression*, 2>;  // By side.

  bool reads_only_side(const Expression& value, size_t side) const {
    return value.depends_on.columns && !value.depends_on.is_volatile &&
           !reads_column(value, [&](Slot slot) { return !sides_[side]->holds(slot); });
  }

  std::optional<size_t> required_side(Expressions conditions) const {
    for (const Expression* condition : conditions) {
      for (const size_t side : {0, 1}) {
        if (rejects_nulls_in(*condition, [&](Slot slot) { return sides_[side]->holds(slot); })) return side;
      }
    }
    return std::nullopt;
  }

  // The COALESCE of the two sides of a key, if the condition compares that with a value from elsewhere.
  const Expression* merged_key_in(const Expression& condition) const {
    const bool compares = condition.kind == ExpressionKind::comparison;
    if (!compares && condition.kind != ExpressionKind::any) return nullptr;
    const auto is_own = [&](Slot slot) { return holds(slot); };
    const size_t own = compares && reads_column(condition.argument(1), is_own) ? 1 : 0;
    const Expression& merged = condition.argument(own);
    const auto is_merged = [&](const Key& key) {
      return std::ranges::is_permutation(
          merged.arguments, key,
          [](const Expression* one, const Expression* other) { return equivalent(*one, *other); });
    };
    return merged.kind == ExpressionKind::coalesce && !reads_column(condition.argument(1 - own), is_own) &&
                   std::ranges::any_of(keys_, is_merged)
               ? &merged
               : nullptr;
  }

  // FJ2.
  Conditions conditions_on(size_t side, Expressions on_merged_keys) const {
    Conditions own;
    for (const Expression* condition : on_merged_keys) {
      const Expression* merged = merged_key_in(*condition);
      const Expression* key = merged->arguments[reads_only_side(merged->argument(0), side) ? 0 : 1];
      own.push_back(rewrite(*condition, planner_.arena(),
                            [&](const Expression& node) { return &node == merged ? key : nullptr; }));
    }
    return own;
  }

  std::unique_ptr<FromClause> as_left_join(size_t outer) const {
    auto from = std::make_unique<FromClause>(planner_);
    from->add_left_join(sides_[outer], sides_[1 - outer], on_);
    return from;
  }

  Estimate estimate_side(size_t side, const RowRequest& request) const {
    return sides_[side]->estimate({conditions_on(side, request.conditions)});
  }

  Estimate estimate_accepted(const RowRequest& request) override {
    if (const std::optional<size_t> outer = required_side(request.conditions))
      return estimate_joins(*as_left_join(*outer), request, planner_);
    const Estimate left = estimate_side(0, request);
    const Estimate right = estimate_side(1, request);
    const Estimate& hashed = left.rows < right.rows ? left : right;
    const double rows = std::max(left.rows, right.rows);
    const double hashing = hashed.rows * cost::hashed_row;
    return {rows, hashed.total + hashing, left.total + right.total + hashing + rows * cost::hash_probe};
  }

  Joined plan_accepted(const RowRequest& request) override {
    if (const std::optional<size_t> outer = required_side(request.conditions))
      return plan_joins(*as_left_join(*outer), request, planner_);
    if (has_side_effects_ || !planner_.has_effort_left()) return {plan_hashed(1, request)};

    return {
        plan_hashed(2 * estimate_side(0, request).rows < estimate_side(1, request).rows ? 0 : 1, request)};
  }

  OperatorPointer plan_hashed(size_t hashed, const RowRequest& request) const {
    auto full = std::make_unique<HashJoin>();
    full->kind = JoinKind::left;
    full->keeps_right_rows = true;
    for (const size_t side : {0, 1}) {
      HashJoin::Side& planned = side == hashed ? full->right : full->left;
      planned.rows = sides_[side]->plan({conditions_on(side, request.conditions)}).root;
      for (Slot slot = sides_[side]->first; sides_[side]->holds(slot); ++slot) {
        if (planner_.is_used(slot)) planned.slots.push_back(slot);
      }
      for (const Key& key : keys_)
        planned.key.push_back({{.type = key[1]->type, .nullable = false}, key[side]});
    }
    full->condition = planner_.all_of(on_);
    check_depth(*full);
    return full;
  }

  const std::array<BoundPointer, 2> sides_;
  const bool has_side_effects_;
  Conditions on_;
  std::vector<Key> keys_;
};

}  // namespace

BoundPointer bind_full_join(std::array<FullJoinSide, 2> sides, Slot first, const Expression* on,
                            bool has_side_effects, Planner& planner) {
  std::array<BoundPointer, 2> queries;
  for (const size_t side : {0, 1}) {
    const std::vector<Assignment> outputs = sides[side].outputs;
    std::vector<ResultColumn> columns;
    for (const auto& [slot, value] : outputs)
      columns.push_back({.name = label_of(*value), .type = value->type});
    queries[side] = with_outputs(std::make_shared<SideRows>(std::move(sides[side]), planner), first,
                                 std::move(columns), outputs, planner);
    first += static_cast<Slot>(outputs.size());
  }
  return std::make_shared<FullJoinQuery>(std::move(queries), on, has_side_effects, planner);
}

}  // namespace spillway::sql
