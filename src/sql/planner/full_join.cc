#include "sql/executor/operators/full_join.h"

#include <map>

#include "base/check.h"
#include "sql/executor/operators/streaming.h"
#include "sql/expression/tree.h"
#include "sql/planner/clause.h"
#include "sql/planner/from_clause.h"
#include "sql/planner/joins.h"

namespace spillway::sql {
namespace {

bool reads_only_side(const Expression& value, const FullJoin::Side& side) {
  return value.depends_on.columns && !value.depends_on.is_volatile &&
         !reads_column(value, [&](Slot slot) { return !std::ranges::binary_search(side.slots, slot); });
}

void add_keys(FullJoin& join, const Expression& condition) {
  for (const Expression* part : conjuncts_of(condition)) {
    if (part->kind != ExpressionKind::comparison || part->comparison != Comparison::equal) continue;
    const size_t left = reads_only_side(part->argument(0), join.left) ? 0 : 1;
    if (!reads_only_side(part->argument(left), join.left) ||
        !reads_only_side(part->argument(1 - left), join.right))
      continue;
    const KeyField field{.type = part->argument(1 - left).type, .nullable = false};
    join.left.key.push_back({field, part->arguments[left]});
    join.right.key.push_back({field, part->arguments[1 - left]});
  }
}

}  // namespace

// Each side is planned like a subquery, and to the query around it the join is one relation.
FromClause::Part FromClause::read_full_join(const ast::JoinRef& join) {
  std::array<FromClause, 2> sides{FromClause(planner_), FromClause(planner_)};
  for (FromClause& side : sides) {
    // LATERAL must find the names to the left, or it would take them for those of an outer query.
    side.left_sides_ = left_sides_;
    side.left_sides_.push_back(&names_);
    side.around_ = this;
  }
  sides[0].add(join.left);
  sides[1].add(join.right);

  const Slot first = planner_.add_slots(0);
  std::array<std::vector<Assignment>, 2> outputs;
  std::vector<SlotOrigin> origins;
  for (const size_t side : {0, 1}) {
    std::map<const Expression*, const Expression*> columns;
    sides[side].names_.replace_values([&](const NamedValue& column) {
      const Expression*& output = columns[column.value];
      if (output != nullptr) return output;
      planner_.mark_used(*column.value);
      outputs[side].push_back({planner_.add_slots(1), column.value});
      origins.push_back(sides[side].origin_of(*column.value).value_or(SlotOrigin{}));
      return output =
                 make_column_for(outputs[side].back().slot, *column.value, column.name, planner_.arena());
    });
  }
  const size_t width = planner_.add_slots(0) - first;
  CHECK(origins.size() == width);

  Names names = sides[0].names_;
  names.add(sides[1].names_);
  Conditions on;
  if (join.on != nullptr) on.push_back(Clause(planner_, names, "JOIN/ON").bind_condition(join.on));
  names.replace_unqualified(merge_columns(join, sides[0].names_, sides[1].names_, on));

  auto full = std::make_unique<FullJoin>();
  for (const size_t side : {0, 1}) {
    FullJoin::Side& planned = side == 0 ? full->left : full->right;
    for (const Assignment& output : outputs[side]) planned.slots.push_back(output.slot);
    planned.rows = with_projection(plan_joins(sides[side], {}, planner_).root, outputs[side]);
  }
  full->condition = planner_.fold(planner_.all_of(on));
  if (full->condition != nullptr) add_keys(*full, *full->condition);
  check_depth(*full);

  has_outer_join_ = true;
  Part part = add_relation({.first = first,
                            .width = width,
                            .query = as_bound_query({std::move(full)}, planner_),
                            .origins = std::move(origins)},
                           {});
  names.set_shape(Names::Shape::nullable_row);
  part.names = std::move(names);
  return part;
}

}  // namespace spillway::sql
