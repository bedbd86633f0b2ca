// BatchLimiter lets only a few transactions of many rows be under way on each worker. More would get no
// further, since they share the worker. But they would replace each other's slices before those are read,
// wait for each other's rows meanwhile, and so lose still more (journal/many-rows.md). Any thread may call
// it.
//   BT1. A place lasts for moments at most, so a holder that is slow, long or stuck holds nobody up.
//   BT2. But a batch keeps its memory until it ends, and a thousand that wait for each other's rows do not fit. So
//        one begins only while the budget has room for all that are under way to grow (R22). The others wait in
//        order, unless their locks are wanted. While no batch ends, they come in slowly.
//   BT3. Half of that memory is taken by the time that a statement shows its first long list of keys. So one that has
//        shown such a list before waits at its beginning.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <utility>
#include <vector>

#include "base/latch.h"
#include "base/units.h"
#include "io/tasks/intrusive_list.h"
#include "io/tasks/sync.h"
#include "io/tasks/wakeup.h"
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
    ~Place() { end(); }

    // These two may wait for memory. `statement` is a hash that leaves out its constants.
    void begin_statement(BatchLimiter& limiter, uint64_t statement, const Interrupt& interrupt,
                         absl::FunctionRef<bool()> is_waited_for);
    void note_long_list(BatchLimiter& limiter, const Interrupt& interrupt,
                        absl::FunctionRef<bool()> is_waited_for);
    // The caller has locked no row. After an interrupt it goes on without a place.
    void enter(BatchLimiter& limiter, const Interrupt& interrupt);
    void leave() {
      if (lane_ != nullptr) [[unlikely]] {
        std::exchange(lane_, nullptr)->free_places_of(*this);
      }
    }
    // With its transaction.
    void end() {
      leave();
      if (counted_by_ != nullptr) [[unlikely]] {
        end_batch();
      }
      mark_ = nullptr;
    }

   private:
    void end_batch();

    Lane* lane_ = nullptr;
    BatchLimiter* counted_by_ = nullptr;
    std::atomic<bool>* mark_ = nullptr;  // Of its latest statement, or of the one for which it is counted.
    bool has_shown_list_ = false;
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

  struct Waiter : io::ListLinks<Waiter> {
    io::Wakeup called;
  };

  // BT2.
  void await_memory(const Interrupt& interrupt, absl::FunctionRef<bool()> is_waited_for);
  bool has_memory() const;
  void note_end();

  std::vector<Lane> lanes_;
  std::array<std::atomic<bool>, 4096> makes_batch_{};  // BT3. Statements may share one.
  Latch latch_;                                        // For the rest.
  io::IntrusiveList<Waiter> line_;
  size_t under_way_ = 0;
  io::Instant last_end_;
  io::Instant last_beginning_;
};

}  // namespace spillway::txn
