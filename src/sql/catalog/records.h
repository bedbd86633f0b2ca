// How the catalog is stored in the engine's first tree (docs/internals/sql-storage.md).
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <string_view>

#include "spillway/transaction.h"
#include "sql/catalog/counter.h"
#include "sql/catalog/object.h"

namespace spillway::sql {

// The first byte of a key. seal.h uses 'g', 'h', 'o', 'u' and 'x', txn/outcomes uses 'q',
// and the seals of 0.2.0 had 'k' and 'z'.
enum class RecordKind : char {
  counter = 'c',
  object = 'd',
  replication_slots = 'f',
  repair_report = 'j',  // With a TreeId. See sql/repair/pending_reports.h.
  name = 'n',
  user_defaults = 'r',
  server_defaults = 's',
  old_table = 't',  // See catalog_upgrade.h.
  version = 'v',
  temporary_tree = 'w',  // With a TreeId in place of an ObjectId.
};

// Formats 1 to 4 were those of the old tables.
inline constexpr uint8_t catalog_format = 5;
// Fails on any other.
void require_catalog_format(uint8_t format);

std::string record_key(RecordKind kind, ObjectId id);
void for_each_record(Transaction& transaction, RecordKind kind,
                     absl::FunctionRef<void(ObjectId, Bytes)> visit);
// Nothing is stored under it: it is what DDL locks to claim a name.
std::string name_key(ObjectId parent, std::string_view name);

std::string encode_counter(CounterPosition position);
CounterPosition decode_counter(Bytes record);

// Gives the counter with this id, which begins at `first` if it has never been used.
using CounterSource = absl::FunctionRef<std::shared_ptr<Counter>(ObjectId id, int64_t first)>;

std::string encode_object(const Object& object);
std::shared_ptr<Object> decode_object(Bytes record, CounterSource counters);

}  // namespace spillway::sql
