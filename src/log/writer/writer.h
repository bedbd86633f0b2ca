// Writer is the one process that may extend the log. It ships what committers append to its Tail,
// and tells the Tail what the keepers answer. docs/internals/log-protocol.md explains the protocol.
//   W1. take_over() returns only when every earlier writer can neither commit nor answer a read,
//       and when all that any of them acknowledged lies before the start of the new Tail.
//   W2. A position is durable when a majority of admitted keepers have synced it (P1).
//   W3. No small commit waits for any one keeper. Bulk work does, within bounds (BW1, BW2).
//   W4. Without a majority the Tail refuses commits and confirms nothing, until the majority is back.
//       Once a newer writer is known, the Tail fails for good (R6).
// It is made and destroyed in a task. Any thread may call it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/metrics.h"
#include "io/environment.h"
#include "log/protocol/known_keepers.h"
#include "log/protocol/lineage.h"
#include "log/protocol/timing.h"
#include "log/replacement_progress.h"
#include "log/tail.h"

namespace spillway::log {

class Replicator;

struct WriterOptions {
  ClusterId cluster{};
  // Where to begin. The storage nodes themselves know who the members are.
  std::vector<io::Address> nodes;
  // A late heartbeat costs the lease, so by default no client's work can get in its way (R11).
  size_t worker = io::reserved_worker_index;
  size_t tail_bytes = Tail::default_capacity_bytes;
  Timing timing;
  KnownKeepers known_keepers;
};

class Writer {
 public:
  // At the deadline it fails as unavailable, and names the nodes that it was waiting for.
  static Result<std::unique_ptr<Writer>> take_over(io::Environment& environment, const WriterOptions& options,
                                                   io::Deadline deadline);

  ~Writer();  // Resigns.

  // Writes a last tick, fails the Tail for good, and hands the lease back so that a successor need not wait
  // for it. It waits two heartbeats at most for the keepers, or some seconds if the calling task is cancelled.
  // It waits for no user of the Tail, which stays valid.
  void resign();

  Epoch epoch() const;
  const Lineage& lineage() const;
  // Its start() is the settled end of the log.
  Tail& tail();

  // Returns why this writer was fenced, or else fails as timed out or cancelled.
  Status wait_until_fenced(io::Deadline deadline);

  // The storage nodes that vote, which a replacement changes.
  std::vector<io::Address> nodes() const { return membership().voters; }
  Membership membership() const;
  // Makes `joining`, a running node with an empty directory, a member instead of `leaving`. It learns
  // without a vote until it has caught up and the removal is permitted. After a timeout the change goes
  // on, also under the next writer, and the call may be repeated.
  Status replace_node(const io::Address& leaving, const io::Address& joining, io::Deadline deadline);
  // The word of whoever knows where the pages are, that this keeper's node is not needed for them.
  void permit_removal(const std::optional<io::Address>& keeper);
  // Keeps the present voters, unless the newcomer has already become one.
  void cancel_replacement();
  // Both this and nodes() are from the last heartbeat, and may be from different ones.
  std::optional<ReplacementProgress> replacement() const;

  // A majority of the page stores have checkpointed this far.
  Lsn checkpoint() const;
  // The most log that a voting node keeps. It frees whole segments, after its own checkpoint.
  uint64_t kept_bytes() const;

  // Among others "checkpoint_lag_bytes" and "log_bytes", and the Tail's own.
  void report(MetricsVisitor& visitor) const;

 private:
  Writer(io::Environment& environment, size_t worker, std::unique_ptr<Replicator> replicator);

  io::Environment& environment_;
  const size_t worker_;
  std::unique_ptr<Replicator> replicator_;
};

}  // namespace spillway::log
