// Turnstile bounds how many transactions one worker has under way. With thousands at once, each takes so long
// that its pages leave the cache before it commits, and its locks are held until others time out. Waiting
// here, it holds no page and no lock, and none of its work can be wasted. It belongs to one worker.
//   G1. Tasks pass in the order in which they came.
//   G2. Nobody keeps a place from others for longer than `patience`. Once somebody has waited that long,
//       places are added until the worker is busy with short work. So long statements, lock waits and stuck
//       clients do not shut the others out (W4).
//   G3. A transaction keeps its place while it waits for its client, since it will soon want the worker
//       again. Places are added at once if that leaves the worker idle, as distant clients would.
//   G4. Such a transaction then counts three times, since it holds its rows over round trips, and each
//       further one makes those longer.
//   G5. Whoever times out or is cancelled in the line leaves it without a place, to report that.
//   G6. Whoever has waited for its queue timeout is refused. That costs the worker more than a payment, and
//       the client comes back at once, so with a short timeout refusals would crowd all work out. Beyond a
//       certain rate they therefore come later, but never after `latest_refusal`.
//   G7. Distant memory nodes would leave the worker idle too. So places are added while it is idle and most of
//       those inside wait for pages, as far as the cache has room for those. They go while it is busy.
// Any thread may read its counters.
#pragma once

#include <functional>

#include "base/latch.h"
#include "base/metrics.h"
#include "io/tasks/intrusive_list.h"
#include "io/tasks/wakeup.h"

namespace spillway::pgwire {

class alignas(cache_line_bytes) Turnstile {
 public:
  static constexpr size_t places = 128;
  static constexpr size_t most_places_with_misses = 1024;
  static constexpr io::Duration patience = std::chrono::milliseconds(100);
  // A line that is this long is no accident of timing: the worker has more clients than it can serve.
  static constexpr io::Duration wait_under_overload = std::chrono::milliseconds(10);

  static constexpr io::Duration latest_refusal = std::chrono::seconds(5);
  static constexpr io::Duration time_between_refusals = std::chrono::milliseconds(1);
  static constexpr int refusals_at_once = 256;

  // Making one may wait.
  class Pass : public io::ListLinks<Pass> {
   public:
    // A timeout of zero is none.
    explicit Pass(Turnstile& turnstile, io::Duration timeout = {},
                  const std::function<bool()>& is_cancelled = {}, io::Duration queue_timeout = {});
    Pass(const Pass&) = delete;
    ~Pass();

    io::Duration time_in_line() const { return time_in_line_; }
    bool is_refused() const { return is_refused_; }
    void set_waits_for_client(bool waits);
    // Around a wait in which it holds no lock and no stack (G7).
    void set_waits_for_pages(bool waits) { turnstile_.waiting_for_pages_ += waits ? 1 : -1; }

   private:
    friend class Turnstile;
    enum class State : uint8_t { in_line, working, waiting_for_client, without_place };

    void wait_in_line(io::Deadline deadline, io::Deadline refusal, const std::function<bool()>& is_cancelled);
    void take_place(io::Instant now);
    void give_up_place();

    Turnstile& turnstile_;
    State state_ = State::in_line;
    uint8_t weight_ = 1;
    bool is_refused_ = false;
    io::Instant since_;  // When it joined the line, or got its place.
    io::Duration time_in_line_{};
    io::Wakeup called_;
  };

  // The cache has room for the pages of so many of this worker's transactions.
  void set_room_in_cache(size_t transactions) { room_in_cache_ = transactions; }
  size_t taken_places() const { return taken_; }
  bool is_overloaded() const {
    return !line_.empty() && line_.first()->since_ + wait_under_overload <= io::now();
  }

  // G6, for one whose queue timeout has run out. It counts the refusal.
  bool may_refuse(io::Instant waits_since, io::Instant now);

  Counter refused;    // Transactions that waited for all of their queue_timeout.
  Counter abandoned;  // Those whose clients hung up in the line.

 private:
  bool has_free_place() const { return taken_ < places + added_places_ + places_for_misses_; }
  void let_in();
  void review_places();
  void review_places_for_misses(bool is_idle);

  io::IntrusiveList<Pass> line_;
  io::IntrusiveList<Pass> passes_;  // Those with a place, oldest first.
  size_t taken_ = 0;
  size_t waiting_for_client_ = 0;
  size_t added_places_ = 0;
  ptrdiff_t waiting_for_pages_ = 0;
  size_t places_for_misses_ = 0;
  size_t room_in_cache_ = 0;
  io::Instant next_call_;  // Of those who have waited long, so that they look whether they are cancelled.
  io::Instant refusals_paid_until_;
  Pass* reviewer_ = nullptr;  // The one in the line that has a timer. The others sleep until they are called.
};

}  // namespace spillway::pgwire
