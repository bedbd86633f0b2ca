// The methods of FromClause that read the name of a table, a view or a sequence.
#include <algorithm>

#include "sql/planner/barrier_query.h"
#include "sql/planner/clause.h"
#include "sql/planner/from_clause.h"
#include "sql/planner/system_relations.h"
#include "sql/planner/views.h"
#include "sql/planner/with.h"

namespace spillway::sql {

namespace {

size_t count_relations(const ast::FromItem& item) {
  const auto* join = item.as<ast::JoinRef>();
  return join == nullptr ? 1 : count_relations(join->left) + count_relations(join->right);
}

bool is_plain_column(const ast::SelectItem& target) {
  return target.value->is<ast::ColumnRef>() || target.value->is<ast::Star>();
}

// The outputs of a view's query, or of a sequence, become columns of that relation.
void adopt_columns(NamedValues& columns, const Object& relation) {
  const auto* view = relation.as<StoredView>();
  if (view != nullptr && view->columns.size() != columns.size()) fail_damaged(*view);
  for (size_t i = 0; i < columns.size(); ++i) {
    if (view != nullptr) columns[i].name = view->columns[i].name;
    columns[i].table_oid = static_cast<uint32_t>(relation.id);
    columns[i].column_number = static_cast<int16_t>(i + 1);
  }
}

}  // namespace

FromClause::Part FromClause::read(const ast::TableRef& reference) {
  const auto& [name, alias] = reference;
  if (BoundPointer rows = name.schema.empty() ? read_common_table(name.name, planner_) : nullptr) {
    return add_query(std::move(rows), std::string(name.name), alias);
  }

  if (std::optional<PlannedQuery> rows = plan_transition_table(name, planner_))
    return add_query(*std::move(rows), std::string(name.name), alias);
  const size_t first_relation = relations_.size();
  const SystemRelation* system = planner_.find_system_relation(name);
  const Object* relation = system == nullptr ? &planner_.find_relation(name) : nullptr;
  const RequirementId reading = relation == nullptr ? RequirementId::none
                                                    : planner_.require(*relation, Privileges::select,
                                                                       Requirement::Columns::listed_or_any);
  const Slot first_slot = planner_.add_slots(0);
  Part part = system == nullptr ? read_relation(*relation)
                                : add_query(plan_system_relation(*system, planner_), {}, {});
  if (system != nullptr) relations_.back().is_fixed = true;
  // Also the tables of a merged view, for FOR UPDATE OF.
  for (size_t i = first_relation; i < relations_.size(); ++i) relations_[i].alias = reference.visible_name();

  NamedValues columns(part.names.columns().begin(), part.names.columns().end());
  planner_.note_slots_of(reading, first_slot);
  for (NamedValue& column : columns) column.reading = reading;
  if (system != nullptr && !system->is_view()) columns.back().is_hidden = true;
  std::string_view schema =
      name_of_namespace(planner_.schema(), system == nullptr ? relation->parent : system->space);
  if (relation != nullptr && relation->kind() != ObjectKind::table) adopt_columns(columns, *relation);
  if (ViewUses* uses = planner_.view_context().uses) {
    uses->note_relation(reference, system == nullptr ? relation->id : ObjectId{}, schema,
                        system == nullptr ? columns : NamedValues());
  }
  const bool may_differ =
      system == nullptr && (planner_.view_context().view != nullptr || !alias.columns.empty());
  NamedValues present = may_differ ? columns : NamedValues();
  if (const RelationBinding* binding = system == nullptr ? planner_.binding_of(name) : nullptr) {
    columns = as_bound(columns, *binding);
    schema = binding->schema;
  }
  rename_columns(columns, alias);
  std::erase_if(columns, [](const NamedValue& column) { return column.value == nullptr; });
  part.names = {std::string(reference.visible_name()), std::move(columns), alias.name.empty() ? schema : ""};
  if (relation != nullptr && relation->kind() != ObjectKind::sequence)
    part.names.set_row_type({TypeId::record, static_cast<int32_t>(relation->id)});
  if (may_differ) keep_present_columns(part.names, std::move(present));
  if (system == nullptr && planner_.find_relation(name).kind() == ObjectKind::table) {
    const TableSlots slots = relations_.back().table_slots();
    part.names.add_ctid(slots.key(), planner_.arena(), reading);
    if (slots.table->is_partitioned())
      part.names.add_system_column("tableoid", slots.partition(), planner_.arena(), reading);
  }
  return part;
}

// Unless the aliases and the view know them by just their present names.
void FromClause::keep_present_columns(Names& names, NamedValues present) const {
  const auto are_same = [&](const auto& known) {
    return std::ranges::equal(present, known, {}, &NamedValue::name,
                              [](const auto& each) { return each.name; });
  };
  bool differ = !are_same(names.columns());
  if (const StoredView* view = planner_.view_context().view) {
    const ObjectId definition = DeclaredType{names.row_type_of(names.aliases().front())}.definition();
    for (const RowBinding& row : view->rows) differ |= row.definition == definition && !are_same(row.fields);
  }
  if (differ) names.set_present_columns(std::move(present));
}

FromClause::Part FromClause::read_relation(const Object& relation) {
  if (const auto* view = relation.as<StoredView>()) return read_view(*view);
  if (const auto* sequence = relation.as<Sequence>())
    return add_query(plan_sequence_row(*sequence, planner_), {}, {});

  const auto* table = relation.as<Table>();
  if (table == nullptr) fail(sqlstate::data_corrupted, R"("{}" is not a relation)", relation.name);
  planner_.use_table(*table);
  planner_.plan().needs_view = true;
  const size_t width = TableSlots::count(*table);
  const Slot first = planner_.add_slots(width);
  return add_relation({{}, first, width, table}, columns_of(*table, first, planner_.arena()));
}

FromClause::Part FromClause::read_view(const StoredView& view) {
  const bool notes_uses =
      planner_.view_context().uses != nullptr;  // Then each column needs a slot of its own.
  const ViewScope scope(planner_, view);
  const ast::SelectStmt& query = scope.query();
  size_t relations = 0;
  for (const ast::FromItem& item : query.from) relations += count_relations(item);

  // An outer join makes NULL of the columns of a row that is missing, but not of what is computed from them.
  // And a computed column is repeated wherever it is named, which multiplies with each level.
  constexpr size_t most_computing_levels = 4;
  const bool computes = !std::ranges::all_of(query.targets, is_plain_column);
  const bool fits = relations > 0 && merged_relations_ + relations <= max_relations / 2 &&
                    (!computes || (!is_on_nullable_side_ && computing_levels_ < most_computing_levels));
  if (view.is_security_barrier)
    return add_query(behind_barrier(bind_query(query, planner_), planner_), {}, {});
  if (!view.is_mergeable || notes_uses || !fits || keeps_columns_apart_)
    return add_query(bind_query(query, planner_), {}, {});

  merged_relations_ += relations - 1;
  const size_t levels = std::exchange(computing_levels_, computing_levels_ + (computes ? 1 : 0));
  Part merged = merge_view(query);
  computing_levels_ = levels;
  return merged;
}

// Its tables become ours. Otherwise a condition on one of its columns could use no index.
FromClause::Part FromClause::merge_view(const ast::SelectStmt& query) {
  Names own_names = std::exchange(names_, {});
  std::vector<const Names*> own_left_sides = std::exchange(left_sides_, {});
  JoinGroup own_group = std::exchange(group_, {});

  for (const ast::FromItem& item : query.from) add(item);
  NamedValues columns;
  planner_.without_marking([&] { columns = Clause(planner_, names_, "SELECT").bind_targets(query.targets); });
  for (NamedValue& column : columns) column.value = planner_.binder().resolve(column.value);
  add_condition(Clause(planner_, names_, "WHERE").bind_condition(query.where));

  names_ = std::move(own_names);
  left_sides_ = std::move(own_left_sides);
  return {std::exchange(group_, std::move(own_group)), {{}, std::move(columns)}};
}

}  // namespace spillway::sql
