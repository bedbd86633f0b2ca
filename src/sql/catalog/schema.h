// Schema is every table at one moment.
//   S1. It is immutable, so threads share it.
//   S2. No two schemas of a process have the same version, so a plan is valid exactly as long as
//       its session's schema has the version that the plan was made for.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string_view>

#include "sql/catalog/table.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {

using Tables = std::map<ObjectId, std::shared_ptr<const Table>>;

enum class SchemaVersion : uint64_t {};

class Schema {
 public:
  Schema(SchemaVersion version, Tables tables);

  SchemaVersion version() const { return version_; }
  const Tables& tables() const { return tables_; }

  // The table that has this name, or whose index or sequence has it. Null if there is none.
  const Table* owner_of(std::string_view relation_name) const;
  // The same by number, which may also be that of one of its checks.
  const Table* owner_of(ObjectId id) const;
  // The same for a tree. It looks through all tables.
  const Table* owner_of(TreeId tree) const;
  const Table* find_table(std::string_view name) const;

 private:
  SchemaVersion version_;
  Tables tables_;
  HashMap<std::string_view, const Table*> owners_;
  HashMap<ObjectId, const Table*> owners_by_id_;
};

}  // namespace spillway::sql
