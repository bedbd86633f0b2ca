// The method of FromClause that reads a FULL JOIN.
#include <map>

#include "base/check.h"
#include "sql/expression/tree.h"
#include "sql/planner/clause.h"
#include "sql/planner/full_join_query.h"

namespace spillway::sql {

// Each side is planned like a subquery, and to the query around it the join is one relation.
FromClause::Part FromClause::read_full_join(const ast::JoinRef& join) {
  const size_t earlier_side_effects = planner_.side_effects();
  std::array<FullJoinSide, 2> sides;
  for (FullJoinSide& side : sides) {
    side.from = std::make_unique<FromClause>(planner_);
    // LATERAL must find the names to the left, or it would take them for those of an outer query.
    side.from->left_sides_ = left_sides_;
    side.from->left_sides_.push_back(&names_);
    side.from->around_ = this;
  }
  sides[0].from->add(join.left);
  sides[1].from->add(join.right);

  const Slot first = planner_.add_slots(0);
  std::vector<SlotOrigin> origins;
  for (const size_t side : {0, 1}) {
    std::map<const Expression*, const Expression*> columns;
    sides[side].from->names_.set_witness(
        make_constant(TypeId::boolean, Value::of_bool(true), planner_.arena()));
    sides[side].from->names_.replace_values([&](const NamedValue& column) {
      const Expression*& output = columns[column.value];
      if (output != nullptr) return output;
      sides[side].outputs.push_back({planner_.add_slots(1), column.value});
      origins.push_back(sides[side].from->origin_of(*column.value).value_or(SlotOrigin{}));
      return output = make_column_for(sides[side].outputs.back().slot, *column.value, column.name,
                                      planner_.arena());
    });
  }
  const size_t width = planner_.add_slots(0) - first;
  CHECK(origins.size() == width);

  Names names = sides[0].from->names_;
  names.add(sides[1].from->names_);
  Conditions on;
  if (join.on != nullptr) on.push_back(Clause(planner_, names, "JOIN/ON").bind_condition(join.on));
  names.replace_unqualified(merge_columns(join, sides[0].from->names_, sides[1].from->names_, on));

  const Expression* condition = planner_.fold(planner_.all_of(on));
  BoundPointer query = bind_full_join(std::move(sides), first, condition,
                                      planner_.side_effects() > earlier_side_effects, planner_);

  Part part = add_relation(
      {.first = first, .width = width, .query = std::move(query), .origins = std::move(origins)}, {});
  part.names = std::move(names);
  return part;
}

}  // namespace spillway::sql
