#include "sql/planner/barrier_query.h"

#include <algorithm>

#include "base/check.h"
#include "sql/executor/operators/streaming.h"
#include "sql/expression/casts.h"
#include "sql/expression/tree.h"

namespace spillway::sql {
namespace {

// A cast between dates and times overflows, and two rows may turn out to have different fields.
bool is_harmless_step(const Expression& node) {
  using enum ExpressionKind;
  const auto has_row = [](const Expression* operand) { return operand->type.id == TypeId::record; };
  switch (node.kind) {
    case constant:
    case parameter:
    case column:
    case logical_and:
    case logical_or:
    case logical_not:
    case is_null:
    case is_not_null:
    case case_when:
    case coalesce:
      return true;
    case comparison:
    case any:
    case all:
      return std::ranges::none_of(node.arguments, has_row);
    case operation:
      return node.name.starts_with("IS ") && std::ranges::none_of(node.arguments, has_row);
    case cast: {
      const Type from = node.argument(0).type;
      return node.type.modifier == Type::no_modifier && !has_row(&node) &&
             (is_subtype(from, node.type) || (is_integer(from) && node.type.is(TypeId::numeric)));
    }
    case function:
    case subquery:
    case external:
      return false;
  }
  UNREACHABLE();
}

bool is_harmless(const Expression& value) {
  bool is_so = true;
  sql::visit(value, [&](const Expression& node) {
    is_so = is_so && is_harmless_step(node) && (node.element == nullptr || is_harmless(*node.element));
    return is_so;
  });
  return is_so;
}

class BarrierQuery final : public BoundQuery {
 public:
  BarrierQuery(BoundPointer query, Planner& planner) : BoundQuery(planner), query_(std::move(query)) {
    first = query_->first;
    columns = query_->columns;
    untyped = query_->untyped;
  }

  bool accepts(const Expression& condition) override {
    const auto will_do = [&](const Expression* operand) {
      return is_harmless(*operand) || is_computed_ahead(condition, *operand);
    };
    return is_harmless_step(condition) && (condition.element == nullptr || is_harmless(*condition.element)) &&
           std::ranges::all_of(condition.arguments, will_do) && query_->accepts(condition);
  }

  std::optional<double> distinct_values(size_t position) override {
    return query_->distinct_values(position);
  }
  bool is_unique_by(absl::FunctionRef<bool(Slot)> is_fixed) const override {
    return query_->is_unique_by(is_fixed);
  }
  void drop_unused_outputs() override { query_->drop_unused_outputs(); }

 private:
  // SB2.
  bool is_computed_ahead(const Expression& condition, const Expression& operand) const {
    const bool compares =
        condition.kind == ExpressionKind::comparison || condition.kind == ExpressionKind::any;
    return compares && !operand.depends_on.is_volatile && !is_harmless(operand) &&
           !reads_column(operand, [this](Slot slot) { return holds(slot); });
  }

  Estimate estimate_accepted(const RowRequest& request) override { return query_->estimate(request); }

  Joined plan_accepted(const RowRequest& request) override {
    Arena& arena = planner_.arena();
    std::vector<Assignment> computed;
    Conditions conditions;
    for (const Expression* condition : request.conditions) {
      conditions.push_back(rewrite(*condition, arena, [&](const Expression& operand) -> const Expression* {
        if (&operand == condition) return nullptr;
        if (!is_computed_ahead(*condition, operand)) return &operand;
        computed.push_back({planner_.add_slots(1), &operand});
        return make_column_for(computed.back().slot, operand, "argument", arena);
      }));
      CHECK(is_harmless(*conditions.back()));  // SB1.
    }
    RowRequest inner = request;
    inner.conditions = conditions;
    Joined rows = query_->plan(inner);
    if (computed.empty()) return rows;
    rows.entries.clear();  // They would be looked up before those slots are set.
    rows.root = with_arguments(std::move(rows.root), std::move(computed));
    return rows;
  }

  const BoundPointer query_;
};

}  // namespace

BoundPointer behind_barrier(BoundPointer query, Planner& planner) {
  return std::make_shared<BarrierQuery>(std::move(query), planner);
}

}  // namespace spillway::sql
