// BatchLimiter lets only a few transactions of many rows be under way on each worker. More would get no
// further, since they share the worker. But they would replace each other's slices before those are read,
// wait for each other's rows meanwhile, and so lose still more (journal/many-rows.md). Any thread may call
// it.
//   BT1. A place lasts for moments at most, so a holder that is slow, long or stuck holds nobody up.
#pragma once

#include <array>
#include <utility>
#include <vector>

#include "base/latch.h"
#include "base/units.h"
#include "io/tasks/sync.h"
#include "txn/common/interrupt.h"

namespace spillway::txn {

class BatchLimiter {
  struct Lane;

 public:
  // Enough for one to compute while the others wait for their pages.
  static constexpr size_t places_per_worker = 4;
  static constexpr io::Duration longest_stay = std::chrono::milliseconds(100);

  class Place {
   public:
    Place() = default;
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { leave(); }

    // The caller has locked no row. After an interrupt it goes on without a place.
    void enter(BatchLimiter& limiter, const Interrupt& interrupt);
    void leave() {
      if (lane_ != nullptr) [[unlikely]] {
        std::exchange(lane_, nullptr)->free_places_of(*this);
      }
    }

   private:
    Lane* lane_ = nullptr;
  };

  explicit BatchLimiter(size_t workers) : lanes_(workers) {}

 private:
  struct Stay {
    const Place* holder = nullptr;
    io::Instant end;
  };

  struct alignas(cache_line_bytes) Lane {
    // And those whose time is up.
    void free_places_of(const Place& holder);

    io::Semaphore free_places{places_per_worker};
    Latch latch;
    std::array<Stay, places_per_worker> stays;
  };

  std::vector<Lane> lanes_;
};

}  // namespace spillway::txn
