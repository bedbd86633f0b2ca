#include "sql/planner/view_columns.h"

#include <algorithm>

#include "sql/planner/views.h"

namespace spillway::sql {

ColumnNeed need_of_column(const StoredView& view, ObjectAddress column, Plan& scratch) try {
  ParameterTypes none{.may_grow = false};
  Planner planner(scratch, none);
  ViewUses uses{.blanks_whole_rows = true};
  const ViewScope scope(planner, view);
  planner.view_context().uses = &uses;
  bind_query(scope.query(), planner);

  for (const auto& [binding, columns] : uses.relations) {
    const auto found = std::ranges::find(columns, column.column, &NamedValue::column_number);
    if (binding.relation == column.id && found != columns.end() && planner.is_used(found->value->index))
      return ColumnNeed::by_name;
  }
  const auto is_expanded = [&](const auto& row) {
    return DeclaredType{row.second}.definition() == column.id;
  };
  const size_t position = planner.schema().find<Table>(column.id)->position_of_column(column.column).value();
  if (uses.selected_fields.contains({column.id, position}) ||
      std::ranges::any_of(uses.expanded_rows, is_expanded))
    return ColumnNeed::by_name;
  // Without standard rows, (t).amount selects from a row that has no named type, and leaves no note.
  const bool counts_fields =
      !view.has_standard_rows || std::ranges::count(view.rows, column.id, &RowBinding::definition) > 0;
  return counts_fields ? ColumnNeed::by_place : ColumnNeed::none;
} catch (const SqlError& error) {
  if (!is_fault_of_query(error)) throw;
  return ColumnNeed::by_place;
}

}  // namespace spillway::sql
