// Catalog caches the committed Schema. Any thread may call it.
//   G1. DDL publishes its changes once its commit has a place in the log, and before its locks are
//       released. So whoever holds the lock on a table or a name finds its true state here.
//   G2. Asking for the version reads one word that changes only with DDL.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "sql/catalog/counter.h"
#include "sql/catalog/progress.h"
#include "sql/catalog/revocations.h"
#include "sql/catalog/schema.h"
#include "sql/catalog/seal.h"
#include "sql/catalog/setting_defaults.h"

namespace spillway::sql {

// New definitions by table, with null for a table that was dropped.
using TableChanges = Tables;

class Catalog {
 public:
  // Reads the stored catalog.
  Catalog(Database& database, const io::Credentials& credentials, const SealMemory& seal_memory);

  SchemaVersion version() const { return version_.load(std::memory_order_acquire); }
  std::shared_ptr<const Schema> current() const;

  std::shared_ptr<const Schema> derive(const Schema& base, const TableChanges& changes);
  void publish(const TableChanges& changes);

  ObjectId new_id();
  std::shared_ptr<Counter> new_counter(int64_t first);

  BuildRegistry& builds() { return builds_; }
  Revocations& revocations() { return revocations_; }
  ServerDefaults& server_defaults() { return server_defaults_; }
  Seal& seal() { return seal_; }
  Database& database() { return database_; }

 private:
  std::shared_ptr<const Schema> make_schema(Tables tables);

  Database& database_;
  Seal seal_;
  std::shared_ptr<Counter> ids_;
  std::atomic<uint64_t> schemas_made_ = 0;
  BuildRegistry builds_;
  Revocations revocations_;
  ServerDefaults server_defaults_;

  mutable std::mutex mutex_;
  std::shared_ptr<const Schema> current_;
  alignas(cache_line_bytes) std::atomic<SchemaVersion> version_;
};

}  // namespace spillway::sql
