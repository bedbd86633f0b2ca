// LargeWriteSets lets only as many write sets grow large at once as will fit into their memory together.
// Sixteen loaders of 15 MB each would otherwise all spill, and so write every row twice. Any task may call
// it.
//   LS1. It goes by how large the last ones have become. Turns are given in order.
//   LS2. Waiting pays only while those who have a turn are hard at work. So nobody waits long for clients
//        that are slow or idle, nobody waits for more than some seconds, and nobody waits while its locks are
//        wanted.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <deque>

#include "base/latch.h"
#include "base/memory_budget.h"
#include "txn/common/interrupt.h"

namespace spillway::txn {

class LargeWriteSets {
 public:
  static constexpr size_t least_bytes = 1 * MiB;

  class Place {
   public:
    explicit Place(LargeWriteSets& all) : all_(all) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { leave(); }

    Status await_turn(const Interrupt& interrupt, absl::FunctionRef<bool()> is_waited_for);
    void note_size(size_t bytes) { most_bytes_ = std::max(most_bytes_, bytes); }
    void leave();

   private:
    LargeWriteSets& all_;
    size_t most_bytes_ = 0;
    bool has_turn_ = false;
  };

  explicit LargeWriteSets(const MemoryBudget& budget)
      : budget_(budget), usual_bytes_(budget.limit_bytes() / 8) {}

 private:
  struct Prospect {
    size_t turns_to_wait;
    uint64_t departures;
  };

  Prospect prospect_of(const Place& place) const;
  Status wait_in_line(const Place& place, const Interrupt& interrupt,
                      absl::FunctionRef<bool()> is_waited_for) const;

  const MemoryBudget& budget_;
  mutable Latch latch_;
  std::deque<const Place*> line_;
  size_t turns_ = 0;
  size_t usual_bytes_;
  uint64_t departures_ = 0;
};

}  // namespace spillway::txn
