#include "sql/catalog/same_meaning.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/catalog/user_type.h"

namespace spillway::sql {
namespace {

bool has_kept_place(const Object& object, const Schema& then, const Schema& now) {
  const Object* old = then.holder_of(object.id);
  return old != nullptr && old->name == object.name && old->parent == object.parent &&
         then.holder_of(old->parent)->name == now.holder_of(object.parent)->name;
}

bool is_written_alike(Type type, const Schema& then, const Schema& now) {
  if (const auto* old = then.find<UserType>(enum_id_of(type))) {
    return std::ranges::all_of(old->labels, [&](const EnumLabel& label) {
      const EnumLabel* present = present_label(now, {old->type, label});
      return present != nullptr && present->text == label.text;
    });
  }
  if (!type.has_named_rows()) return true;
  const Type row = type.is_array ? type.element() : type;
  return std::ranges::equal(row_fields_in(then, row), row_fields_in(now, row),
                            [&](const CompositeField& old, const CompositeField& present) {
                              return old.name == present.name && old.type == present.type &&
                                     is_written_alike(old.type, then, now);
                            });
}

bool has_kept_columns(const Table& old, const Table& table, const Schema& then, const Schema& now) {
  return has_kept_names(old, table) && old.dropped_numbers == table.dropped_numbers &&
         std::ranges::all_of(old.columns,
                             [&](const Column& column) { return is_written_alike(column.type, then, now); });
}

}  // namespace

bool has_kept_meaning(const Table& table, const Schema& then, const Schema& now) {
  // A partition that has come since shows no rows in the old snapshot, unless it has taken a known name.
  const auto misleads = [&](const Table* partition) {
    return then.holder_of(partition->id) != nullptr
               ? !has_kept_place(*partition, then, now)
               : then.holder_of(partition->parent, partition->name) != nullptr;
  };
  return has_kept_place(table, then, now) &&
         has_kept_columns(*then.find<Table>(table.id), table, then, now) &&
         std::ranges::none_of(partitions_of(now, table), misleads);
}

}  // namespace spillway::sql
