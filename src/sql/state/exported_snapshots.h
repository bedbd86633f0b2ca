// ExportedSnapshots knows the snapshots of pg_export_snapshot() by their names. Any thread may call it.
//   ES1. A name is good until the transaction that exported it ends. Whoever has imported it by then keeps
//        it.
//   ES2. Names are random, so that one from before a failover never means a snapshot of the new primary.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "spillway/cursor.h"
#include "sql/catalog/catalog_view.h"

namespace spillway::sql {

class ExportedSnapshots {
 public:
  struct Entry {
    Snapshot snapshot;
    std::optional<ObjectId> database;
    CatalogView::SnapshotSchemas schemas;
  };

  // The snapshot is listed for as long as this lives.
  class Listing {
   public:
    Listing(ExportedSnapshots& all, Entry entry, uint64_t random_bits);
    Listing(const Listing&) = delete;
    Listing& operator=(const Listing&) = delete;
    ~Listing();

    const std::string& name() const { return name_; }

   private:
    ExportedSnapshots& all_;
    std::string name_;
  };

  // Fails with 22023 if there is none, and with 0A000 if it is of another database.
  Entry find(std::string_view name, std::optional<ObjectId> database);

 private:
  std::mutex mutex_;
  uint64_t exports_ = 0;
  std::map<std::string, Entry, std::less<>> entries_;
};

}  // namespace spillway::sql
