#include "sql/catalog/publication.h"

#include <algorithm>
#include <tuple>

namespace spillway::sql {

bool Publication::lists(ObjectId table) const {
  return (has_all_tables && !is_temporary(table)) || std::ranges::count(tables, table) > 0;
}

bool Publication::remove(ObjectId table) {
  std::erase_if(column_lists, [table](const ColumnList& list) { return list.table == table; });
  return std::erase(tables, table) > 0;
}

std::span<const int16_t> Publication::columns_of(ObjectId table) const {
  const auto list = std::ranges::find(column_lists, table, &ColumnList::table);
  return list == column_lists.end() ? std::span<const int16_t>() : list->numbers;
}

bool Publication::has_column(const Table& table, size_t position) const {
  const std::span<const int16_t> listed = columns_of(table.id);
  return listed.empty() || std::ranges::binary_search(listed, table.number_of_column(position));
}

bool Publication::shows(const Table& table) const {
  if (leaves_out(table)) return false;
  if (table.is_partitioned()) return via_root && lists(table.id);
  return !shows_as_whole(table) &&
         (lists(table.id) || (table.is_partition() && lists(table.partition_of.table)));
}

std::vector<const Table*> Publication::shown_tables(const Schema& schema) const {
  std::vector<const Table*> shown;
  for (const Object* object : schema.objects_in(parent)) {
    if (const auto* table = object->as<Table>(); table != nullptr && shows(*table)) shown.push_back(table);
  }
  return shown;
}

std::vector<const Publication*> publications_of(const Schema& schema, ObjectId database) {
  std::vector<const Publication*> found;
  for (const Object* object : schema.members_of(database)) {
    if (const auto* publication = object->as<Publication>()) found.push_back(publication);
  }
  return found;
}

std::vector<const Table*> tables_published_differently(const Schema& schema, const Publication* one,
                                                       const Publication* other) {
  const auto treatment = [](const Publication* publication,
                            const Table& table) -> std::tuple<std::string_view, bool, std::vector<int16_t>> {
    if (publication == nullptr) return {};
    const bool is_as_whole = publication->shows_as_whole(table);
    const auto columns = publication->columns_of(is_as_whole ? table.partition_of.table : table.id);  // PU2.
    if (table.is_partitioned() && publication->lists(table.id))
      return {publication->actions, publication->via_root, {columns.begin(), columns.end()}};
    if (!publication->shows(table) && !is_as_whole) return {};
    return {publication->actions, is_as_whole, {columns.begin(), columns.end()}};
  };
  std::vector<const Table*> tables;
  for (const Object* object : schema.objects_in((one != nullptr ? one : other)->parent)) {
    const auto* table = object->as<Table>();
    if (table != nullptr && treatment(one, *table) != treatment(other, *table)) tables.push_back(table);
  }
  return tables;
}

const Publication* find_publication(const Schema& schema, ObjectId database, std::string_view name) {
  const Object* holder = schema.holder_of(database, Publication::key_of(name));
  return holder == nullptr ? nullptr : holder->as<Publication>();
}

}  // namespace spillway::sql
