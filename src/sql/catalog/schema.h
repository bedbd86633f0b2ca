// Schema is every table at one moment.
//   S1. It is immutable, so threads share it.
//   S2. No two schemas of a process have the same version, so a plan is valid exactly as long as
//       its session's schema has the version that the plan was made for.
//   S3. A session's own schema lies over the committed one, and holds only what differs. Thousands of
//       sessions may need one at once, and none can be refused (V5 in catalog_view.h).
//   S4. A committed schema shares most of its lists with the one before. Each idle session may keep another.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "sql/catalog/shared_map.h"
#include "sql/catalog/table.h"

namespace spillway::sql {

using Tables = std::map<ObjectId, std::shared_ptr<const Table>>;

// New definitions by table, with null for a table that was dropped.
using TableChanges = Tables;

enum class SchemaVersion : uint64_t {};

class Schema {
 public:
  Schema() = default;
  // A committed one.
  Schema(SchemaVersion version, const Schema& previous, const TableChanges& changes);
  Schema(SchemaVersion version, std::shared_ptr<const Schema> committed, const TableChanges& changes,
         std::vector<ObjectId> hidden_indexes);

  SchemaVersion version() const { return version_; }
  size_t bytes() const { return bytes_; }                 // The sum of bytes_of_definition().
  std::vector<const Table*> tables() const;               // By id.
  std::shared_ptr<const Table> table(ObjectId id) const;  // Null if there is none.
  // From a transaction whose snapshot is older than it (V3 in catalog_view.h).
  bool hides(const Index& index) const;

  // The table that has this name, or whose index or sequence has it. Null if there is none.
  const Table* owner_of(std::string_view relation_name) const;
  // The same by number, which may also be that of one of its checks.
  const Table* owner_of(ObjectId id) const;
  // The same for a tree. It looks through all tables.
  const Table* owner_of(TreeId tree) const;
  const Table* find_table(std::string_view name) const;

 private:
  template <typename Key>
  const Table* unchanged_owner_of(Key key) const;

  void add(const std::shared_ptr<const Table>& table);
  void forget(const Table& old, const Table* successor);

  SchemaVersion version_{};
  std::shared_ptr<const Schema> committed_;                   // Null if this is a committed one.
  SharedMap<ObjectId, std::shared_ptr<const Table>> tables_;  // Null for one of committed_ that was dropped.
  std::vector<ObjectId> hidden_indexes_;                      // Ascending.
  size_t bytes_ = 0;
  SharedMap<std::string_view, const Table*> owners_;
  SharedMap<ObjectId, ObjectId> owners_by_id_;  // Not pointers, which each change of a table would replace.
};

}  // namespace spillway::sql
