#include "sql/catalog/table_check.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "sql/types/descriptor.h"
#include "sql/types/error.h"
#include "sql/types/object_reference.h"

namespace spillway::sql {
namespace {

// Whether some numbers in brackets would give it.
bool has_possible_modifier(Type type) {
  if (type.modifier == Type::no_modifier) return true;
  if (type.modifier < 0) return false;
  std::vector<int32_t> numbers{category_of(type) == TypeCategory::string ? maximum_length(type)
                                                                         : type.modifier};
  if (type.is(TypeId::numeric)) numbers = {numeric_precision(type), numeric_scale(type)};
  try {
    return descriptor_of(type.id).modifier.encode(type.id, numbers) == type.modifier;
  } catch (const SqlError&) {
    return false;
  }
}

bool is_storable(Type type) {
  return is_sound_type(type) && !is_vector(type) && !is_object_reference(type.element());
}

bool is_sound(const Column& column) {
  if (!is_storable(column.type) || column.identity > Identity::by_default) return false;
  return column.identity == Identity::none || is_integer(column.type);
}

bool is_sound(const Index& index, const Table& table) {
  const auto is_sound_part = [&](const IndexColumn& part) {
    if ((part.is_computed() || part.column < table.columns.size()) &&
        type_of(table, part).id == TypeId::record)
      return false;
    if (part.is_computed())
      return part.column == IndexColumn::computed && part.is_nullable && is_storable(part.type);
    return part.column < table.columns.size() && (!index.is_primary() || table.columns[part.column].not_null);
  };
  return index.kind <= IndexKind::plain && index.is_primary() == (&index == table.primary_key()) &&
         index.is_primary() == (index.tree == table.tree) && !index.columns.empty() &&
         std::ranges::all_of(index.columns, is_sound_part) && (index.is_simple() || !index.is_constraint()) &&
         (index.is_built() || !index.is_unique()) && (!index.is_inverted || can_be_inverted(table, index)) &&
         std::ranges::all_of(index.included, [&](uint16_t column) { return column < table.columns.size(); });
}

bool has_sound_numbers(const Table& table) {
  const std::vector<int16_t>& dropped = table.dropped_numbers;
  return dropped.empty() || (table.last_column_number() <= max_column_number && dropped.front() > 0 &&
                             std::cmp_less_equal(dropped.back(), table.last_column_number()) &&
                             std::ranges::adjacent_find(dropped, std::greater_equal()) == dropped.end());
}

// A retired field gives its value to old rows, and integers can be widened without a rewrite.
bool gives_values_of(const RowField& field, const Column& column) {
  if (field.type.is_array || column.type.is_array)
    return field.type.is_array == column.type.is_array &&
           (is_integer(column.type.element())
                ? is_integer(field.type.element())
                : storage_of(field.type.element()) == storage_of(column.type.element()));
  return storage_of(field.type) == storage_of(column.type) ||
         (field.is_retired && is_integer(field.type) && is_integer(column.type) &&
          declared_size(field.type) < declared_size(column.type));
}

}  // namespace

bool has_sound_columns(const Table& table) {
  return table.columns.size() <= max_columns && has_sound_numbers(table) &&
         std::ranges::all_of(table.columns, [](const Column& column) { return is_sound(column); }) &&
         std::ranges::all_of(table.indexes, [&](const Index& index) { return is_sound(index, table); });
}

bool has_sound_fields(const Table& table) {
  std::vector<bool> is_stored(table.columns.size());
  for (const RowField& field : table.fields) {
    if (!is_storable(field.type)) return false;
    if (field.column == RowField::no_column) {
      if (!field.is_retired || !field.backfill.empty()) return false;
      continue;
    }
    if (field.column >= table.columns.size() || !gives_values_of(field, table.columns[field.column]))
      return false;
    if (!field.is_retired) is_stored[field.column] = true;
  }
  return std::ranges::all_of(fresh_fields(table),
                             [&](const RowField& needed) { return is_stored[needed.column]; });
}

bool is_sound_type(Type type) {
  if (type.has_named_rows()) return true;
  if (type.id == TypeId::enumeration) return std::cmp_greater_equal(type.modifier, first_user_oid);
  return std::ranges::count(all_type_ids(), type.id) > 0 && type.id != TypeId::record &&
         type.id != TypeId::unknown && type.id != TypeId::void_type &&
         (is_vector(type) || has_possible_modifier(type.element()));
}

}  // namespace spillway::sql
