// Database is the primary's side of Spillway: the log writer, the buffer pool that spills into
// memory nodes, the B+trees and the transactions. examples/ledger.cc shows its use.
//   D1. open() fences every earlier primary. It finds every acknowledged transaction and no part of
//       any other, in a time that depends on neither the log's nor the data's size.
//   D2. Once deposed, it commits nothing and confirms no read. Destroy it and open another.
// It is made, used and destroyed by tasks of its Environment, on any workers. Its Transaction
// objects must be gone before it is.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/metrics.h"
#include "io/environment.h"
#include "log/protocol/known_keepers.h"
#include "memory/member.h"
#include "spillway/status.h"
#include "spillway/transaction.h"
#include "storage/fleet/store_status.h"

namespace spillway {

namespace txn {
struct DatabaseParts;
}

struct DatabaseOptions {
  ClusterId cluster{};
  std::vector<io::Address> storage_nodes;
  std::vector<memory::Member> memory_nodes;  // May be empty, and may change later.
  uint64_t local_cache_bytes = uint64_t{64} << 20;
  uint64_t log_tail_bytes = uint64_t{128} << 20;  // Recent redo, which is also the old versions.
  std::string temporary_directory = "/var/tmp";   // For the versions that old snapshots need.
  // No node without a log joins until bar_page_stores() is called, if only with an empty list. So a removed
  // store cannot slip back in before the caller has read its list
  // (journal/bugs/store-09-drain-outlived-its-store.md).
  bool bars_all_page_stores_at_first = true;
  // No memory node can read or forge a row of first_tree. Each miss on that tree is then a read from storage,
  // so turn it off if that tree is large (journal/bugs/security-10-forged-users-and-orders.md).
  bool guards_first_tree = true;
  // What the caller remembers from earlier primaries, so that no single storage node can mislead the
  // election.
  log::KnownKeepers known_keepers;
};

// Counted since open().
struct Statistics {
  uint64_t data_bytes = 0;
  uint64_t local_cache_bytes = 0;
  uint64_t commits = 0;
  uint64_t local_hits = 0;
  uint64_t remote_reads = 0;
  uint64_t storage_reads = 0;
  uint64_t evictions = 0;
  uint64_t remote_copies_rejected = 0;
  uint64_t checkpoint_lag_bytes = 0;
  uint64_t log_bytes = 0;        // The most that a storage node keeps.
  uint64_t pages_to_refill = 0;  // That their memory nodes lack, and have room for.
  uint64_t refill_seconds_left = 0;
  bool is_balanced = false;  // The refill has ended since the memory nodes last changed.
};

struct VerifyReport {
  uint64_t trees = 0;
  uint64_t pages = 0;
  uint64_t entries = 0;
};

class Database {
 public:
  // Waits for a majority of the storage nodes until the deadline.
  static Result<std::unique_ptr<Database>> open(io::Environment& environment, const DatabaseOptions& options,
                                                io::Deadline deadline);
  ~Database();

  Epoch epoch() const;
  // Succeeds once a newer primary has taken over; fails as timed out or cancelled until then.
  Status wait_until_deposed(io::Deadline deadline);
  // Whether a majority of the storage nodes have answered it within the last moment.
  bool holds_lease() const;
  // Gives up the log at once, so that another primary can open the database while transactions of this
  // one are still running. From then on it is as good as deposed (D2).
  void resign();

  // Only the pages of the nodes that come or go are moved.
  void set_memory_nodes(const std::vector<memory::Member>& nodes);
  std::vector<memory::MemberStatus> memory_nodes() const;

  std::vector<io::Address> storage_nodes() const { return storage_membership().voters; }
  log::Membership storage_membership() const;
  // Makes `joining`, a running node with an empty directory, a member instead of `leaving`. After a
  // timeout the change goes on, and the call may be repeated.
  Status replace_storage_node(const io::Address& leaving, const io::Address& joining, io::Deadline deadline);
  std::optional<storage::ReplacementStatus> storage_replacement() const;
  // Begins to undo a replacement, unless `joining` has its vote already. A new primary must be told again.
  void cancel_storage_replacement(const io::Address& joining);

  // False for a moment after open(). Until then, page_stores() is empty whatever the truth.
  bool knows_page_stores() const;
  // Empty while each of storage_nodes() holds every page. A node without a log joins unless it is barred.
  std::vector<storage::StoreStatus> page_stores() const;
  // Moves its pages to the others. After a timeout the move goes on, and the call may be repeated.
  Status drain_page_store(const io::Address& store, io::Deadline deadline);
  void cancel_page_store_drain(const io::Address& store);
  // These nodes without a log do not join, or serve in a successor's place. It replaces the earlier list.
  void bar_page_stores(std::vector<storage::RemovedStore> stores);
  // The id of the node without a log that this primary has last known at that address. Until the deadline it
  // waits for the latest word of the keepers.
  std::optional<NodeId> page_store_id(const io::Address& store, io::Deadline deadline) const;

  // Walks every tree and checks every page. Fails as corrupt, naming the first damaged one. A primary
  // that has been deposed gives no verdict.
  Result<VerifyReport> verify();

  // Those since the last call, or the first thousand of them. Looks at the transactions would miss most.
  std::vector<AbandonedWait> take_abandoned_waits();

  Statistics statistics() const;
  void report(MetricsVisitor& visitor) const;

 private:
  friend class Transaction;
  friend struct txn::DatabaseParts;

  explicit Database(std::unique_ptr<txn::DatabaseParts> parts);

  std::unique_ptr<txn::DatabaseParts> parts_;
};

}  // namespace spillway
