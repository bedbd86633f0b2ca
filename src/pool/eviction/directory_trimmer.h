// DirectoryTrimmer is the background task that keeps the directory as small as the hot data
// (journal/bounded-directory.md). It is a CLOCK over the directory's blocks. Any thread may call it.
//   DT1. It does nothing while the directory is within its limit, which is a quarter more than the memory
//        nodes and the local cache hold. So a database that fits into those forgets nothing.
//   DT2. A block that was used within the idle time stays. So a hot set that is spread thinly over many
//        blocks makes the directory larger than its limit, and is not learned over and over.
#pragma once

#include <atomic>

#include "pool/eviction/forwarder.h"
#include "pool/local/pool_state.h"

namespace spillway::pool {

class DirectoryTrimmer {
 public:
  DirectoryTrimmer(io::Environment& environment, const DirectoryOptions& options, PoolState& state,
                   const Forwarder& forwarder, const memory::RemoteTier& remote, Counters& counters);
  void stop() { tasks_.cancel_and_join(); }

  uint64_t limit_pages() const;
  // A standby keeps as much as its primary, even if it has no memory nodes.
  void set_primarys_size(uint64_t pages) { primarys_pages_ = pages; }

 private:
  Status sweep();
  Status forget_all(std::vector<PageId>& closed);
  void await_grace_period();

  io::Environment& environment_;
  const DirectoryOptions options_;
  PoolState& state_;
  const Forwarder& forwarder_;
  const memory::RemoteTier& remote_;
  Counters& counters_;
  std::atomic<uint64_t> primarys_pages_ = 0;
  io::TaskGroup tasks_;
};

}  // namespace spillway::pool
