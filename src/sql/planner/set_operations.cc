#include "sql/planner/set_operations.h"

#include "sql/executor/operators/aggregation.h"
#include "sql/executor/operators/join.h"
#include "sql/executor/operators/streaming.h"
#include "sql/expression/comparison.h"
#include "sql/expression/tree.h"
#include "sql/planner/row_sources.h"
#include "sql/planner/set_calls.h"

namespace spillway::sql {

PlannedQuery plan_intersect_or_except(const ast::SetOperation& operation, Planner& planner) {
  Arena& arena = planner.arena();
  Binder& binder = planner.binder();
  const BoundPointer left = bind_operand(*operation.left, planner);
  UnionSides sides = align_for_union(left, bind_operand(*operation.right, planner), planner);

  // Each side leaves NULL in the other's mark, which is not counted.
  const Slot marks = planner.add_slots(2);
  const Slot counts = planner.add_slots(2);
  const Expression* zero = make_constant(TypeId::int8, Value::of_integer(0), arena);
  const Expression* one = make_constant(TypeId::int8, Value::of_integer(1), arena);
  const Expression* null = make_constant(TypeId::int8, Value::null(), arena);
  sides.left = with_projection(std::move(sides.left), {{marks, one}, {marks + 1, null}});
  sides.right = with_projection(std::move(sides.right), {{marks, null}, {marks + 1, one}});
  PlannedQuery query = without_duplicates(std::move(sides).concatenated(), planner);
  for (const Slot side : {0, 1}) {
    const Expression* mark = make_column(marks + side, TypeId::int8, "side", arena);
    static_cast<Aggregation&>(*query.root)
        .aggregates.push_back({resolve_aggregate("count", {&mark, 1}, binder), counts + side});
  }

  const std::array count{make_column(counts, TypeId::int8, "left", arena),
                         make_column(counts + 1, TypeId::int8, "right", arena)};
  const bool intersects = operation.kind == ast::SetOperation::Kind::intersect;
  const Expression* copies = intersects ? make_extreme(Extreme::least, TypeId::int8, count, arena)
                                        : binder.apply_operator("-", count[0], count[1]);
  if (!operation.all) {
    query.root = with_filter(std::move(query.root),
                             intersects ? make_comparison(Comparison::greater, copies, zero, arena)
                                        : make_comparison(Comparison::equal, count[1], zero, arena));
    return query;
  }
  const std::array bounds{one, copies};
  const Routine series =
      choose_routine(ExpressionKind::function, "generate_series", routines_named("generate_series"), bounds)
          .value();
  SetCalls repetition(planner);
  repetition.add({make_call(ExpressionKind::function, series, bounds, binder), series.generator});
  auto loop = std::make_unique<NestedLoop>();
  loop->outer = std::move(query.root);
  loop->inner = repetition.plan();
  query.root = std::move(loop);
  return query;
}

}  // namespace spillway::sql
