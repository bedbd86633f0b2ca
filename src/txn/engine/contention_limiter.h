// ContentionLimiter is the admission control for batches, which are transactions that lock many rows. A batch
// that waits for a row keeps all that it has, so others wait for it in turn, and beyond some number of them
// each further one lowers the rate. The surplus waits here, where it has locked no row and taken little
// memory (journal/real-ledgers.md). Any task may call it.
//   CL1. The number of places follows the share of their holders who are waiting for others. It grows while
//        that is small, so batches that do not meet, or whose clients are slow, get all the places they want.
//   CL2. Places are given in order.
//   CL3. A transaction is taken for a batch if those that began with the same statement have mostly been
//        batches. No other comes here before it has shown a long list of keys.
//   CL4. Nobody waits here with a row locked, or while others wait for a lock of its own.
//   CL5. A holder that is stuck behind a lock loses its place. While no batch ends at all, ever more are let
//        in, since those in the line may want other rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <optional>

#include "base/ids.h"
#include "base/latch.h"
#include "base/metrics.h"
#include "io/tasks/intrusive_list.h"
#include "txn/common/interrupt.h"
#include "txn/locks/locker.h"

namespace spillway::txn {

// It stands for the first statement of a transaction that may lock a row.
enum class TransactionKind : uint64_t {};

class ContentionLimiter {
 public:
  static constexpr size_t locks_of_a_batch = 24;
  static constexpr size_t first_places_per_worker = 8;
  static constexpr io::Duration least_patience = std::chrono::milliseconds(100);

  class Place : public io::ListLinks<Place> {
   public:
    Place(ContentionLimiter& limiter, Locker& locker) : limiter_(limiter), locker_(locker) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    // One of these is called once. After an interrupt it goes on without a place.
    void await(const Interrupt& interrupt, absl::FunctionRef<bool()> is_waited_for);
    void take_at_once();
    // Around a wait for other batches that is not for a lock.
    void set_queued(bool is_queued) { is_queued_.store(is_queued, std::memory_order_relaxed); }

   private:
    friend class ContentionLimiter;
    enum class State : uint8_t { outside, in_line, holding, lapsed };

    ContentionLimiter& limiter_;
    Locker& locker_;
    std::atomic<bool> is_queued_ = false;
    // The limiter's latch guards these.
    State state_ = State::outside;
    io::Instant since_;
    std::optional<io::Instant> asleep_since_;
  };

  explicit ContentionLimiter(size_t workers);

  // CL3.
  bool is_batch(TransactionKind kind) const { return votes_of(kind).load(std::memory_order_relaxed) > 1; }
  void learn(TransactionKind kind, size_t locks);

  void report(MetricsVisitor& visitor) const;

 private:
  std::atomic<uint8_t>& votes_of(TransactionKind kind) const { return votes_[raw(kind) % votes_.size()]; }

  // These need the latch.
  void admit(Place& place, io::Instant now);
  void leave_line(Place& place);
  void let_in(io::Instant now, size_t beyond_places = 0);
  void review(io::Instant now);
  size_t count_waiting_holders(io::Instant now, bool has_watched);
  io::Duration patience() const;

  // Counters that saturate, so that a kind which stays the same writes nothing. Kinds may share one.
  mutable std::array<std::atomic<uint8_t>, 4096> votes_{};

  alignas(cache_line_bytes) mutable Latch latch_;
  const double fewest_places_;
  double places_;
  io::IntrusiveList<Place> line_;
  io::IntrusiveList<Place> holders_;
  size_t holder_count_ = 0;
  io::Duration usual_stay_;
  io::Instant reviewed_at_;
  io::Instant
      moved_at_;  // When a batch last ended or the line began. Each surplus that is let in moves it on.
  size_t next_surplus_ = 1;
  Histogram wait_time_;
};

}  // namespace spillway::txn
