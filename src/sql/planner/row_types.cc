// The methods of Planner that the binder asks about the rows of named types.
#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/catalog/user_type.h"
#include "sql/expression/casts.h"
#include "sql/expression/records.h"
#include "sql/expression/tree.h"
#include "sql/planner/planner.h"
#include "sql/planner/table_rules.h"
#include "sql/planner/views.h"

namespace spillway::sql {

bool Planner::has_standard_rows() const {
  return view_context_.view == nullptr || view_context_.view->has_standard_rows;
}

std::vector<CompositeField> Planner::written_fields(Type type) const {
  std::vector<CompositeField> fields = row_fields(type);
  const ObjectId definition = DeclaredType{type}.definition();
  if (view_context_.uses != nullptr && type.has_named_rows())
    view_context_.uses->row_types.insert(definition);
  const StoredView* view = view_context_.view;
  if (view == nullptr) return fields;
  const auto bound = std::ranges::find(view->rows, definition, &RowBinding::definition);
  if (bound == view->rows.end()) return fields;
  if (fields.size() < bound->fields.size()) fail_damaged(*view);
  fields.resize(bound->fields.size());
  for (size_t i = 0; i < fields.size(); ++i) fields[i].name = bound->fields[i].name;
  return fields;
}

const Expression* Planner::domain_check(Type type, uint32_t domain) {
  if (domain == 0) return nullptr;
  const Expression* rules = nullptr;
  without_marking([&] {
    rules = plan_domain_rules(ObjectId{domain}, make_column(0, type, "VALUE", arena()), *this,
                              Stability::immutable);
  });
  if (rules == nullptr) return nullptr;
  if (view_context_.view == nullptr) plan_.found_by_path.insert(schema().holder_of(ObjectId{domain}));
  return fold_constants(*rules, arena());
}

const Expression* Planner::constrain_elements(const Expression* array, uint32_t domain) {
  if (domain == 0 || array->element_domain == domain) return array;
  const auto* defined = schema().find<UserType>(ObjectId{domain});
  if (defined == nullptr) return array;
  array = make_cast(array, defined->type.array(), Coercion::assignment, arena());
  if (const Expression* check = domain_check(defined->type, domain))
    array = make_checked_elements(array, check, arena());
  return with_domains(array, {0, domain}, arena());
}

Type Planner::parent_row_type(Type type) const {
  if (!type.has_named_rows() || type.is_array) return type;
  const auto* table = schema().find<Table>(DeclaredType{type}.definition());
  if (table == nullptr || !table->is_partition()) return type;
  return {TypeId::record, static_cast<int32_t>(partitioned_table_of(schema(), *table).id)};
}

void Planner::note_selection(const ast::FieldSelect& selection, Type type, size_t position) {
  if (view_context_.outer == nullptr && type.has_named_rows())
    fixed_rows_.emplace(nullptr, DeclaredType{type}.definition());
  if (view_context_.uses == nullptr || !type.has_named_rows()) return;
  view_context_.uses->selected_fields.emplace(DeclaredType{type}.definition(), position);
  if (selection.anchor == 0) return;
  const std::string_view present = row_fields(type).at(position).name;
  if (present == selection.field) return;
  view_context_.uses->renamed_fields[{selection.anchor - 1, selection.ordinal}] = present;
  ++view_context_.uses->changed_names;
}

void Planner::note_built_row(const Expression& source, Type type) {
  // In a view of 0.3.0 a whole row is anonymous too. Unlike a ROW, it has no position in the text.
  if (!has_standard_rows() && source.type.id == TypeId::record && source.index == 0) return;
  fixed_rows_.emplace(view_context_.view, DeclaredType{type}.definition());
}

void Planner::note_short_row(uint32_t offset, size_t missing) {
  if (view_context_.uses != nullptr) view_context_.uses->short_rows[offset] = missing;
}

void Planner::note_longer_literal(uint32_t offset, std::string_view text) {
  if (view_context_.uses != nullptr) view_context_.uses->longer_literals[offset] = text;
}

}  // namespace spillway::sql
