#include "sql/catalog/publication.h"

#include <algorithm>

namespace spillway::sql {

bool Publication::lists(ObjectId table) const {
  return (has_all_tables && !is_temporary(table)) || std::ranges::count(tables, table) > 0;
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
                            const Table& table) -> std::pair<std::string_view, bool> {
    if (publication == nullptr) return {};
    if (table.is_partitioned() && publication->lists(table.id))
      return {publication->actions, publication->via_root};
    if (!publication->shows(table) && !publication->shows_as_whole(table)) return {};
    return {publication->actions, publication->shows_as_whole(table)};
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
