#include "sql/planner/bound_query.h"

#include <algorithm>
#include <array>

#include "io/tasks/task.h"
#include "sql/executor/explanation.h"
#include "sql/expression/casts.h"
#include "sql/expression/comparison.h"
#include "sql/expression/tree.h"
#include "sql/planner/estimator.h"
#include "sql/planner/names.h"

namespace spillway::sql {
namespace {

// Inlined entries of WITH add up their depths, which no bound on the parse tree limits. What is left must do
// for the deepest expression, and for parsing the definition of an index.
void check_room_to_plan() {
  if (io::stack_bytes_left() < 1536 * KiB)
    fail(sqlstate::statement_too_complex, "stack depth limit exceeded");
}

// Lets several plans use one operator (BQ2).
struct SharedOperator final : Operator {
  explicit SharedOperator(std::shared_ptr<const Operator> shared) : input(std::move(shared)) {}
  std::unique_ptr<Rows> make_rows(Execution& execution) const override { return input->open(execution); }
  void explain(Explanation& explanation) const override { input->explain(explanation); }
  size_t depth() const override { return input->depth(); }

  std::shared_ptr<const Operator> input;
};

class OpaqueQuery final : public BoundQuery {
 public:
  OpaqueQuery(PlannedQuery query, Planner& planner)
      : BoundQuery(planner),
        root_(std::move(query.root)),
        estimate_(std::move(query.estimate)),
        entries_(std::move(query.entries)),
        is_single_row_(query.is_single_row) {
    first = query.first;
    columns = std::move(query.columns);
  }

  bool is_unique_by(absl::FunctionRef<bool(Slot)> /*is_fixed*/) const override { return is_single_row_; }

 private:
  Estimate estimate_accepted(const RowRequest& /*request*/) override {
    return estimate_ ? estimate_() : listed_rows(100);
  }
  Joined plan_accepted(const RowRequest& /*request*/) override {
    return {.root = std::make_unique<SharedOperator>(root_), .entries = entries_};
  }

  const std::shared_ptr<const Operator> root_;
  const std::function<Estimate()> estimate_;
  const LookaheadTargets entries_;
  const bool is_single_row_;
};

class ProjectedQuery final : public BoundQuery {
 public:
  ProjectedQuery(BoundPointer input, std::vector<Assignment> outputs, Planner& planner)
      : BoundQuery(planner), input_(std::move(input)), outputs_(std::move(outputs)) {}

  bool accepts(const Expression& condition) override {
    return !condition.depends_on.is_volatile && over_input(condition) != nullptr;
  }

  std::optional<double> distinct_values(size_t position) override {
    return input_->distinct_values(position);
  }

  void drop_unused_outputs() override {
    for (auto& [slot, value] : outputs_) {
      if (!planner_.is_used(slot)) value = make_constant(value->type, Value::null(), planner_.arena());
      planner_.mark_used(*value);
    }
    input_->drop_unused_outputs();
  }

 private:
  const Expression* over_input(const Expression& value) const {
    return in_terms_of(value, [&](size_t position) { return outputs_[position].value; });
  }

  template <typename Outcome>
  Outcome ask_input(Outcome (BoundQuery::*ask)(const RowRequest&), RowRequest request) const {
    Conditions conditions;
    for (const Expression* condition : request.conditions) conditions.push_back(over_input(*condition));
    std::vector<OrderKey> order(request.order.begin(), request.order.end());
    for (OrderKey& key : order) key.value = over_input(*key.value);
    const bool keeps_order = std::ranges::count(order, nullptr, &OrderKey::value) == 0;
    request.conditions = conditions;
    request.order = order;
    Outcome outcome = (*input_.*ask)(keeps_order ? request : RowRequest{conditions});
    if (!keeps_order) outcome.ordered_keys = 0;
    return outcome;
  }

  Estimate estimate_accepted(const RowRequest& request) override {
    return ask_input(&BoundQuery::estimate, request);
  }

  Joined plan_accepted(const RowRequest& request) override {
    Joined rows = ask_input(&BoundQuery::plan, request);
    rows.root = with_projection(std::move(rows.root), outputs_);
    return rows;
  }

  const BoundPointer input_;
  std::vector<Assignment> outputs_;
};

bool is_infallible_step(const Expression& node) {
  using enum ExpressionKind;
  if (node.kind == cast) {
    const Type from = node.argument(0).type;
    return node.type.modifier == Type::no_modifier &&
           (is_subtype(from, node.type) || (is_moment(from) && is_moment(node.type)) ||
            (is_integer(from) && (node.type.is(TypeId::numeric) || node.type.is(TypeId::float8))));
  }
  if (node.kind != operation && node.kind != function) return node.kind != subquery && node.kind != external;
  constexpr auto names =
      std::to_array<std::string_view>({"~~", "~~*", "lower", "upper", "^@", "starts_with"});
  const bool reads_jsonb =
      (node.name == "->" || node.name == "->>") && node.argument(0).type.is(TypeId::jsonb);
  return reads_jsonb || node.name.starts_with("IS ") || std::ranges::count(names, node.name) > 0;
}

}  // namespace

const Expression* BoundQuery::column(size_t position) const {
  const ResultColumn& output = columns[position];
  Arena& arena = planner_.arena();
  return as_output(make_column(first + static_cast<Slot>(position), output.type, output.name, arena), output,
                   arena);
}

const Expression* BoundQuery::in_terms_of(const Expression& value,
                                          absl::FunctionRef<const Expression*(size_t)> source) const {
  // A computed output is repeated wherever it is named, which would multiply with each level of queries.
  constexpr uint32_t most_added_weight = 200;
  uint32_t added_weight = 0;
  bool is_whole = value.depth + most_added_weight < max_expression_depth / 2;
  const Expression* result =
      rewrite(value, planner_.arena(), [&](const Expression& node) -> const Expression* {
        if (!is_whole || !node.depends_on.columns) return &node;
        if (node.kind != ExpressionKind::column || !holds(node.index)) return nullptr;
        const Expression* replacement = source(node.index - first);
        is_whole = replacement != nullptr && (added_weight += replacement->weight - 1) <= most_added_weight;
        return is_whole ? replacement : &node;
      });
  return is_whole ? result : nullptr;
}

const Expression* BoundQuery::bound_on_rank(const Expression& condition) const {
  using enum Comparison;
  if (condition.kind != ExpressionKind::comparison) return nullptr;
  const size_t side = condition.argument(0).kind == ExpressionKind::column ? 0 : 1;
  const Comparison comparison = side == 0 ? condition.comparison : mirrored(condition.comparison);
  const Expression* rank = condition.arguments[side];
  const Expression* last = condition.arguments[1 - side];
  if ((comparison != less && comparison != less_or_equal && comparison != equal) ||
      rank->kind != ExpressionKind::column || !holds(rank->index) || !is_integer(last->type) ||
      !last->depends_on.same_for_all_rows() || !ranks_rows(rank->index - first))
    return nullptr;
  return make_comparison(less_or_equal, rank, last, planner_.arena());
}

BoundQuery::Division BoundQuery::divide(const RowRequest& request) {
  Division division;
  for (const Expression* condition : request.conditions) {
    (accepts(*condition) ? division.accepted : division.others).push_back(condition);
    if (division.rank_bound == nullptr) division.rank_bound = bound_on_rank(*condition);
  }
  if (division.rank_bound != nullptr) division.limit.count = division.rank_bound->arguments[1];
  return division;
}

Estimate BoundQuery::estimate(const RowRequest& request) {
  check_room_to_plan();
  const Division division = divide(request);
  const RowRequest inner = division.inner(request);
  const auto is_same = [&](const KnownEstimate& known) {
    return known.count == inner.window.count && same_order(known.order, request.order) &&
           std::ranges::equal(
               known.conditions, division.accepted,
               [](const Expression* one, const Expression* other) { return equivalent(*one, *other); });
  };
  const size_t position = std::ranges::find_if(known_, is_same) - known_.begin();
  if (position == known_.size()) {
    planner_.spend_effort();
    const Estimate fresh = estimate_accepted(inner);
    known_.push_back(
        {division.accepted, {request.order.begin(), request.order.end()}, inner.window.count, fresh});
  }
  Estimate result = known_[position].estimate;
  result.rows *= planner_.estimator().selectivity(division.others);
  return result;
}

Joined BoundQuery::plan(const RowRequest& request) {
  check_room_to_plan();
  planner_.spend_effort();
  const Division division = divide(request);
  const RowRequest inner = division.inner(request);
  Joined rows = plan_accepted(inner);
  rows.root = with_filter(with_end_unless(std::move(rows.root), division.rank_bound),
                          planner_.all_of(division.others));
  return rows;
}

PlannedQuery plan_whole(const BoundPointer& query) {
  Joined rows = query->plan({});
  return {std::move(rows.root),    query->first,
          query->columns,          [query] { return query->estimate({}); },
          std::move(rows.entries), query->is_unique_by([](Slot) { return false; })};
}

BoundPointer as_bound_query(PlannedQuery query, Planner& planner) {
  return std::make_shared<OpaqueQuery>(std::move(query), planner);
}

BoundPointer with_outputs(BoundPointer input, Slot first, std::vector<ResultColumn> columns,
                          std::vector<Assignment> outputs, Planner& planner) {
  auto query = std::make_shared<ProjectedQuery>(std::move(input), std::move(outputs), planner);
  query->first = first;
  query->columns = std::move(columns);
  return query;
}

Estimate listed_rows(double rows) { return {.rows = rows, .total = rows * cost::passed_row}; }

bool never_fails_on(const Expression& value, absl::FunctionRef<bool(Slot)> is_unchecked) {
  bool is_safe = true;
  sql::visit(value, [&](const Expression& node) {
    if (!is_safe || !node.depends_on.columns) return false;
    if (is_infallible_step(node)) return true;
    is_safe = !reads_column(node, is_unchecked);
    return false;
  });
  return is_safe;
}

}  // namespace spillway::sql
