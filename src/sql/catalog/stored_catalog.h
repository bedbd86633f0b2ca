// Reading the whole catalog when a primary opens, and writing it for the first time.
//   SC1. The record of the catalog's version decides which records count. Without it, the objects are the
//        initial ones and those that follow from the old tables' records, and every primary makes the same of
//        them. So a database opens without writing, as it must on a full log.
//   SC2. That record is written after all objects, and before any DDL. So a crash only repeats the work.
#pragma once

#include <map>

#include "spillway/transaction.h"
#include "sql/catalog/records.h"
#include "sql/catalog/schema.h"

namespace spillway::sql {

struct LoadedCatalog {
  ObjectChanges objects;
  std::shared_ptr<Counter> ids;
  bool is_stored = false;  // Otherwise store_catalog() must come before any DDL.
};

LoadedCatalog load_catalog(Database& database);

// Its steps, which write nothing.
bool is_catalog_stored(Transaction& transaction);
std::map<ObjectId, CounterPosition> read_counters(Transaction& transaction);
std::shared_ptr<Object> decode_object_at(ObjectId id, Bytes record, CounterSource counters);
ObjectChanges implied_objects(Transaction& transaction,
                              CounterSource counters);  // Unless it is stored (SC1).

// In transactions of its own.
Status store_catalog(Database& database, std::span<const Object* const> objects);

// With its namespace `public`.
std::array<std::shared_ptr<Object>, 2> new_database(ObjectId id, std::string_view name, ObjectId public_id,
                                                    CaseRules case_rules = CaseRules::unicode);

}  // namespace spillway::sql
