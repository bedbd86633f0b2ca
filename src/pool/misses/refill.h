// Refill is the background task that brings every page's copy to its home: from storage after a
// node has been lost, and from the old holder after one has joined or is draining. After a takeover
// it also learns the rest of the directory, and asks the nodes which pages they still have.
//   N1. It keeps to its pace, and pauses while transactions queue for storage.
//   N2. It sends nothing to a full node, and leaves alone the pages of one that is merely late.
#pragma once

#include <atomic>
#include <vector>

#include "pool/local/guards.h"
#include "pool/misses/loader.h"

namespace spillway::pool {

class Refill {
 public:
  Refill(io::Environment& environment, const Loader::Parts& parts, Loader& loader, uint64_t pages_per_second);
  void stop() { tasks_.cancel_and_join(); }

  uint64_t pages_to_refill() const { return pages_to_refill_; }
  bool is_balanced() const { return balanced_at_ == changes(); }

 private:
  enum class Chore : uint8_t { none, later, probe, move };

  uint64_t changes() const { return parts_.remote.changes() + parts_.counters.lost_copies.value(); }
  void keep_balanced();
  Status learn_directory();
  template <typename Visit>
  Status for_each_chore(Visit visit);
  Chore chore_for(PageId id) const;
  Status do_chores();
  void probe(PageId id);
  io::Duration time_for(uint64_t pages) const;
  Status move(std::vector<PageId>& ids);

  const Loader::Parts parts_;
  Loader& loader_;
  const uint64_t pages_per_second_;
  std::atomic<uint64_t> pages_to_refill_ = 0;
  std::atomic<uint64_t> balanced_at_ = UINT64_MAX;
  io::TaskGroup tasks_;
};

}  // namespace spillway::pool
