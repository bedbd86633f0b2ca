#include "sql/planner/grouping.h"

#include <algorithm>

#include "sql/executor/operators/streaming.h"
#include "sql/expression/logic.h"
#include "sql/expression/tree.h"
#include "sql/planner/joins.h"
#include "sql/planner/views.h"

namespace spillway::sql {

void Grouping::add_key(const Expression* key) {
  if (find_key(*key) == nullptr) keys_.push_back({planner_.add_slots(1), key});
}

// Two outputs that each throw a die are two keys, although they are written alike.
void Grouping::add_output_as_key(const Expression* output) {
  const bool is_new_draw =
      output->depends_on.is_volatile && std::ranges::count(keys_, output, &Assignment::value) == 0;
  is_new_draw ? keys_.push_back({planner_.add_slots(1), output}) : add_key(output);
}

bool Grouping::holds_aggregate(const Expression& expression) const {
  return reads_column(expression,
                      [&](Slot slot) { return std::ranges::count(aggregates_, slot, &Aggregate::slot) > 0; });
}

std::vector<Slot> Grouping::slots() const {
  std::vector<Slot> all;
  for (const Assignment& key : keys_) all.push_back(key.slot);
  for (const Aggregate& aggregate : aggregates_) all.push_back(aggregate.slot);
  return all;
}

const Expression* Grouping::over_groups(const Expression& expression) {
  return rewrite(expression, planner_.arena(), [&](const Expression& node) -> const Expression* {
    const std::optional<SlotOrigin> origin = from_.origin_of(node);
    if (origin && is_determined_by_keys(*origin)) {
      ViewUses* uses = planner_.view_context().uses;
      if (uses != nullptr && find_key(node) == nullptr)
        uses->keys.push_back(origin->table->primary_key()->id);
      add_key(&node);
    }
    if (const Assignment* key = find_key(node)) {
      return make_column_for(key->slot, node, label_of(node), planner_.arena());
    }
    if (!origin) return nullptr;
    fail(sqlstate::grouping_error,
         R"(column "{}.{}" must appear in the GROUP BY clause or be used in an aggregate function)",
         origin->alias, node.name);
  });
}

OperatorPointer Grouping::plan() {
  auto aggregation = std::make_unique<Aggregation>();
  aggregation->input = read_only_extremes();
  if (!aggregation->input) aggregation->input = plan_joins(from_, {}, planner_).root;
  aggregation->is_grouped = has_keys();
  for (const auto& [slot, key] : keys_) aggregation->keys.push_back({slot, planner_.fold(key)});
  for (Aggregate aggregate : aggregates_) {
    aggregate.call.argument = planner_.fold(aggregate.call.argument);
    aggregate.call.filter = planner_.fold(aggregate.call.filter);
    aggregation->aggregates.push_back(aggregate);
  }
  return aggregation;
}

const Assignment* Grouping::find_key(const Expression& expression) const {
  const auto itself = std::ranges::find(keys_, &expression, &Assignment::value);
  if (itself != keys_.end()) return &*itself;
  const auto found =
      std::ranges::find_if(keys_, [&](const Assignment& key) { return equivalent(*key.value, expression); });
  return found == keys_.end() ? nullptr : &*found;
}

// Grouping by a table's primary key leaves each of its other columns with one value.
bool Grouping::is_determined_by_keys(const SlotOrigin& origin) const {
  const Index* primary_key = origin.table == nullptr ? nullptr : origin.table->primary_key();
  return primary_key != nullptr && std::ranges::all_of(primary_key->columns, [&](const IndexColumn& column) {
           return std::ranges::any_of(keys_, [&](const Assignment& key) {
             const std::optional<SlotOrigin> keyed = from_.origin_of(*key.value);
             return keyed && keyed->table == origin.table && keyed->row == origin.row &&
                    keyed->column == column.column;
           });
         });
}

// If all that is wanted are minima and maxima that indexes hold in order, the first row from each
// index gives the same answer as all rows. Null if not.
OperatorPointer Grouping::read_only_extremes() {
  if (has_keys() || aggregates_.empty() || from_.relations().size() != 1) return nullptr;
  const Relation& relation = from_.relations().front();
  if (relation.table == nullptr) return nullptr;

  std::vector<AccessPath> paths;
  for (const auto& [call, slot] : aggregates_) {
    if ((call.name != "min" && call.name != "max") || call.filter != nullptr) return nullptr;
    Conditions conditions = from_.group().conditions;
    conditions.push_back(make_null_test(ExpressionKind::is_not_null, call.argument, planner_.arena()));
    const OrderKey order{call.argument, call.name == "max"};
    paths.push_back(choose_access_path(planner_, relation.table_slots(), conditions, {&order, 1}));
    if (!paths.back().gives_order) return nullptr;
  }
  const RowWindow first_row{make_constant(TypeId::int8, Value::of_integer(1), planner_.arena())};
  std::vector<OperatorPointer> scans;
  for (const AccessPath& path : paths) {
    scans.push_back(with_limit(make_scan(relation.table_slots(), relation.alias, path, planner_), first_row));
  }
  return concatenate(std::move(scans));
}

}  // namespace spillway::sql
