// FleetTracker sums up the reports of all page stores as the progress of one, which is all that a
// keeper understands. It does no I/O.
//   FT1. The checkpoint passes a position only when a majority of the holders of every shard have
//        (R9); in the joint state, a majority of the old and of the new ones (L3).
//   FT2. It never passes the position up to which this node knows the placement.
//   FT3. It asks for the log to be kept for every store or backup that could still go on from it, however
//        long that has been away. The keeper grants this while it has room (H2).
//   FT4. Log that has been freed lies before the checkpoint, also if this node has restarted while two
//        holders of a shard are down. Otherwise it would not get its vote back, and without votes no
//        primary could replace them.
//   FT5. Whoever may take a backup can have log kept, and no more. Its reports are bounded (R7), take the
//        place of no store's, and are passed on to nobody.
//   FT6. A store's promise is used up only by the redo of its own shards. So one that is silent for a while
//        holds nobody up before its buffer would really be full.
//   FT7. It also asks for the log that a standby is reading, for a few seconds after each read. The stores
//        fall idle in a takeover, and their checkpoint would free what the standby has yet to apply.
#pragma once

#include <map>
#include <span>

#include "log/redo_feed.h"
#include "storage/fleet/fleet_protocol.h"
#include "storage/fleet/shard_bytes.h"

namespace spillway::storage {

class FleetTracker {
 public:
  void on_own_report(const StoreReport& report, const SharedPlacement& placement);
  void on_report(const StoreReport& report, io::Instant now);
  // For the log as this node's own store reads it.
  void on_log(Lsn start, Bytes groups, const Layout& layout, uint64_t log_limit_bytes);
  void on_read_by_standby(Lsn position, io::Instant now);
  // Forgets the reports of stores whose pages are of another history.
  void keep_only_history(const log::Lineage& lineage);
  // Forgets the silent stores that the placement does not name, and old reads of standbys.
  void forget_strangers(io::Instant now);

  // `oldest` is where the keeper's log starts.
  log::StoreProgress progress(Lsn oldest);
  Lsn checkpoint() const { return checkpoint_; }
  FleetView view(io::Instant now) const;

 private:
  struct Heard {
    StoreReport report;
    io::Instant at;
  };

  void add_holders(log::StoreProgress& progress) const;
  std::vector<Lsn> promises_of(std::span<const StoreReport* const> reports) const;
  Lsn wanted_from(Lsn oldest) const;

  StoreReport own_;
  SharedPlacement placement_;
  std::map<io::Address, Heard> others_;
  std::map<io::Address, Heard> backups_;
  std::map<io::Instant, Lsn> standbys_;  // The least position that was read in each of the last seconds.
  ShardBytes shard_bytes_;
  Lsn checkpoint_{};
};

}  // namespace spillway::storage
