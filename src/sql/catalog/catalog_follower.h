// CatalogFollower keeps a standby's Catalog in step with the log. Any task may call it. It knows no kind of
// object: when rows of the first tree have changed, it reads their range again, and takes in what differs.
//   CF1. A statement gets a position of the log, and the schema of exactly that position. That takes the
//        place of the locks by which, on the primary, DDL waits for statements and they wait for it.
//   CF2. The users are those of that position or a later one. The sessions of one who has lost a right by
//        then have been told to end (Z5).
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "io/tasks/interruptible.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/read_barrier.h"

namespace spillway::txn {
class ReadReplica;
}

namespace spillway::sql {

class CatalogFollower {
 public:
  using OnSealedChange = std::function<void(const Seal::RowChange&)>;

  // It reads nothing until it is first used, so a standby that nobody reads holds no schema.
  CatalogFollower(Catalog& catalog, txn::ReadReplica& replica, ReadBarrier& barrier,
                  OnSealedChange on_sealed_change);

  ReadBarrier& barrier() const { return barrier_; }
  // CF1. It fixes the transaction's position, and gives the schema unless that has the version `known`.
  std::optional<CommittedSchema> advance(Transaction& transaction, SchemaVersion known);

 private:
  void load_at(Lsn position, std::optional<HeadCounter> new_least_head);
  ObjectChanges read_changed_objects(Transaction& transaction, Lsn position);
  void follow_counters(Transaction& transaction);

  Catalog& catalog_;
  txn::ReadReplica& replica_;
  ReadBarrier& barrier_;
  const OnSealedChange on_sealed_change_;
  std::atomic<Lsn> loaded_at_ = no_lsn;
  std::atomic<uint64_t> changes_of_least_head_ = UINT64_MAX;

  io::AttemptQueue loading_;  // Guards the rest.
  HeadCounter least_head_;
  std::map<ObjectId, io::Digest> digests_;  // Of the records of the catalog's objects.
  std::map<ObjectId, std::weak_ptr<Counter>> counters_;
};

}  // namespace spillway::sql
