// Follower is what a standby has instead of a Database: a pool that it keeps current with the durable log, so
// that a takeover starts warm. docs/internals/standby.md explains it. One task at a time may call it.
//   FO1. It hands its pool's state over only to a writer of the same timeline, and only once it has applied
//        exactly the redo that lies before that writer's start. In any doubt the writer starts cold.
//   FO2. Neither the primary nor the keepers wait for it. They keep log for it only while it reads, and
//        they have room.
//   FO3. After a failure it does nothing more. Make a new one.
//   FO4. A takeover waits for it 2.5 s at most (W4), and half a second if it gets nothing. If it would not
//        arrive in that time, it first gives up keeping its memory nodes current.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "pool/buffer_pool.h"
#include "txn/api/briefing.h"
#include "txn/common/limits.h"

namespace spillway::txn {

class ReadReplica;

struct FollowerOptions {
  ClusterId cluster{};
  uint64_t local_cache_bytes = 0;
  uint64_t log_tail_bytes = 0;
  // If it is set, it runs as a task whenever there is a replica to read. It returns when it is cancelled.
  std::function<void(ReadReplica&)> serve_reads;
  std::string temporary_directory;
  Limits limits;
};

struct FollowerStatus {
  std::string why_cold;  // Empty if it is warm.
  Lsn applied{};
  uint64_t lag_bytes = 0;  // Behind the last briefing.
  uint64_t replayed_bytes = 0;
  io::Duration replay_time{};
  std::optional<uint64_t> wanted_heat;
  std::vector<memory::MemberStatus> memory_nodes;
  pool::PoolStatistics pool;
};

class Follower {
 public:
  // `first` has an opening. `from` is the end of a group, and not beyond what that briefing calls durable.
  // Whether it has memory nodes is settled by that briefing too.
  Follower(io::Environment& environment, const FollowerOptions& options, const Briefing& first, Lsn from);
  ~Follower();

  // Fails if this one is of no more use.
  Status heed(Briefing briefing);
  // Tells the readers to leave, and does not wait for them. The next briefing lets them in again.
  void dismiss_readers();
  // FO1. Null if there is nothing to hand over. Either way this one is spent, and takes no more calls.
  std::shared_ptr<pool::PoolState> hand_over(log::TimelineId timeline, Lsn start);
  bool is_spent() const { return parts_ == nullptr; }

  FollowerStatus status() const;

 private:
  class Parts;

  io::Environment& environment_;
  const size_t worker_;  // Of the parts. It is not the one that runs the election.
  std::unique_ptr<Parts> parts_;
};

}  // namespace spillway::txn
