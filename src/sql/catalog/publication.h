// A publication: the tables of one database whose changes a consumer of the change feed may ask for.
//   PU1. It does not depend on its tables. The id of one that was dropped stays in it, and means nothing.
//   PU2. Changes go by the list of columns of the table whose name they bear.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/object.h"
#include "sql/catalog/schema.h"

namespace spillway::sql {

struct ColumnList {
  ObjectId table{};
  std::vector<int16_t> numbers;  // Ascending (T3).
};

struct Publication final : ObjectOfKind<Publication, ObjectKind::publication> {
  // Its parent is the database, but a schema may have the same name.
  static std::string key_of(std::string_view name) { return std::string(1, '\0').append(name); }

  std::vector<std::string_view> names() const override { return {key}; }
  size_t bytes() const override {
    size_t bytes = TreelessObject::bytes() + name_bytes + tables.size() * sizeof(ObjectId);
    for (const ColumnList& list : column_lists) bytes += entry_bytes + list.numbers.size() * sizeof(int16_t);
    return bytes;
  }

  bool lists(ObjectId table) const;
  // False if it was not listed.
  bool remove(ObjectId table);
  // The numbers in the table's own list. None if it has no list, and so is published with all its columns.
  std::span<const int16_t> columns_of(ObjectId table) const;
  bool has_column(const Table& table, size_t position) const;
  bool leaves_out(const Table& table) const {
    return table.definition || (has_all_tables && table.is_unlogged);
  }
  // Whether the partition's changes go by the name of its partitioned table.
  bool shows_as_whole(const Table& table) const {
    return via_root && table.is_partition() && lists(table.partition_of.table) && !leaves_out(table);
  }
  // Whether changes go by this table's name.
  bool shows(const Table& table) const;
  std::vector<const Table*> shown_tables(const Schema& schema) const;

  std::string key;
  bool has_all_tables = false;
  std::vector<ObjectId> tables;
  std::vector<ColumnList> column_lists;
  std::string actions = "IUDT";  // The letters of pgoutput's messages.
  bool via_root = false;
};

std::vector<const Publication*> publications_of(const Schema& schema, ObjectId database);
// Those whose changes the two would send differently, and their partitioned tables. One may be null.
std::vector<const Table*> tables_published_differently(const Schema& schema, const Publication* one,
                                                       const Publication* other);
// Null if there is none.
const Publication* find_publication(const Schema& schema, ObjectId database, std::string_view name);

}  // namespace spillway::sql
