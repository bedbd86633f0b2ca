#include "sql/procedural/changed_rows.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "sql/catalog/user_type.h"
#include "sql/expression/arrays.h"
#include "sql/types/composite.h"
#include "sql/types/error.h"

namespace spillway::sql::procedural {
namespace {

const Table* table_defining(Type type, const Schema& schema) {
  return type.has_named_rows() ? schema.find<Table>(DeclaredType{type}.definition()) : nullptr;
}

[[noreturn]] void fail_changed_rows(const Table& table) {
  fail(sqlstate::serialization_failure,
       R"(the columns of table "{}" were changed while a function was using its row type)", table.name);
}

bool has_columns_of(const Table& table, Composite row) {
  return std::ranges::equal(row.shape().fields(), table.columns, {}, &CompositeField::name, &Column::name);
}

}  // namespace

Value with_present_fields(Value row, Type type, std::span<const Schema* const> earlier, const Schema& now,
                          Arena& arena) {
  const Table* table = table_defining(type, now);
  if (row.is_null()) return row;
  if (type.is_array) {
    std::vector<Value> rows = elements_of(Array(row));
    for (Value& each : rows) each = with_present_fields(each, type.element(), earlier, now, arena);
    return Array::pack(rows, arena, Array(row).lower_bound());
  }
  const Composite fields(row);
  if (table == nullptr) {  // A view can only gain columns, at its end.
    const std::vector<CompositeField> present = row_fields_in(now, type);
    if (present.size() <= fields.size()) return row;
    std::vector<Value> values(present.size());
    for (size_t i = 0; i < fields.size(); ++i) values[i] = fields.field_as(i, present[i].type);
    return Composite::pack(RowShape(RowShape::encode(present)), values, arena);
  }
  for (const Schema* schema : earlier) {
    const Table* old = table_defining(type, *schema);
    if (old == nullptr || !has_columns_of(*old, fields)) continue;
    std::vector<CompositeField> present = row_fields_of(*table);
    std::vector<Value> values(table->columns.size());
    for (size_t i = 0; i < values.size(); ++i) {
      const std::optional<size_t> place = old->position_of_column(table->number_of_column(i));
      if (!place || fields[*place].is_null()) continue;
      if (fields.type_of(*place).unmodified() != table->columns[i].type.unmodified())
        present[i].type = fields.type_of(*place);
      values[i] = fields[*place];
    }
    return Composite::pack(RowShape(RowShape::encode(present)), values, arena);
  }
  if (has_columns_of(*table, fields)) return row;
  fail_changed_rows(*table);
}

void require_same_places(Type type, const Schema& earlier, const Schema& now) {
  const Table* old = table_defining(type, earlier);
  const Table* table = table_defining(type, now);
  if (old == nullptr || table == nullptr) return;
  for (size_t i = 0; i < old->columns.size(); ++i) {
    if (table->position_of_column(old->number_of_column(i)) != i) fail_changed_rows(*table);
    const Type from = old->columns[i].type;
    const Type to = table->columns[i].type;
    if (from != to && !(from.is(TypeId::varchar) && to.is(TypeId::varchar))) fail_changed_rows(*table);
  }
}

}  // namespace spillway::sql::procedural
