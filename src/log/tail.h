// Tail is the end of the log, in the primary's memory. Committers append to it, and the Writer ships it.
// Whoever only reads it takes it as a TailView. Any thread may call it.
//   T1. Half of it at most is not yet durable, so it drops nothing that is not (TV1).
//   T2. reserve() may wait or refuse. append() does neither, so it may be called under latches (R10).
//   T3. confirm(p) succeeds only if p is durable and, at some moment after the call began, no other
//       primary could have committed anything (R5, R6).
//   T4. After fail(), nothing is reserved or confirmed any more, and no new position becomes durable.
//   T5. Once its clock runs, reserve() first appends a tick unless the last one is fresh (TK2).
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/units.h"
#include "io/tasks/clock.h"
#include "log/admission.h"
#include "log/bulk_pace.h"
#include "log/tail_view.h"
#include "log/tick_clock.h"
#include "log/watermark.h"

namespace spillway::log {

class Tail : public TailView {
 public:
  static constexpr size_t default_capacity_bytes = 128 * MiB;
  // So a client hears within five seconds that storage is away, though a lease may hide that for one.
  static constexpr io::Duration patience_with_outage = std::chrono::milliseconds(3900);

  // Log space for one or more groups. Its end gives back what is left and wakes the Writer, so let
  // it outlive the latches under which it was used.
  class Reservation {
   public:
    Reservation(Reservation&& other) noexcept
        : tail_(std::exchange(other.tail_, nullptr)), bytes_(other.bytes_) {}
    Reservation& operator=(Reservation&&) = delete;
    ~Reservation();

    size_t bytes() const { return bytes_; }

   private:
    friend class Tail;
    Reservation(Tail& tail, size_t bytes) : tail_(&tail), bytes_(bytes) {}

    Tail* tail_;
    size_t bytes_;
  };

  // Everything before `start` is durable. `capacity_bytes` is a power of two. There is no lease yet.
  explicit Tail(Lsn start, size_t capacity_bytes = default_capacity_bytes);
  virtual ~Tail() = default;

  io::Instant lease_expiry() const { return io::Instant(io::Duration(lease_expiry_ns_.value())); }
  // When the lease ends, or when the log stopped becoming durable, if that was some seconds ago.
  io::Instant away_since() const { return std::min(lease_expiry(), standstill_.load()); }
  // Whether the lease ran out longer ago than a stall would explain.
  bool is_cut_off() const override;
  // Whether the lease has run out, or nothing has become durable for some seconds although it holds.
  bool lacks_majority() const override { return admission_.lacks_majority(); }
  std::string why_it_lacks_majority() const { return admission_.why_it_lacks_majority(); }
  size_t max_reservation_bytes() const;

  // For committers.
  Result<Reservation> reserve(size_t bytes, io::Deadline deadline);
  // The same for a commit that was asked for at that moment, if it need not wait. It may hold latches.
  std::optional<Reservation> try_reserve(size_t bytes, io::Instant asked_at);
  // The lines that every commit writes. Asked for together, they come in the time of one.
  void preload_for_append() const;
  // Also when commits are refused. It is only for what lets the checkpoint move again (M5), and never waits.
  Result<Reservation> reserve_spare(size_t bytes);
  // Has the last word on a group. It is given the end of the log, which stands still meanwhile.
  using Allow = absl::FunctionRef<Status(Lsn end)>;
  // Gives a group its place, or several in a row, unless `allow` objects. Returns where that starts. The
  // caller must then fill() all of it, before it suspends, or reads or appends to the log. Whoever wants
  // those bytes spins until then.
  Result<Lsn> claim(Reservation& reservation, size_t bytes, const Allow* allow, size_t groups = 1);
  void fill(Lsn start, Bytes group) { ring_.fill(start, group); }
  // Both steps.
  Lsn append(Reservation& reservation, Bytes group);
  Result<Lsn> append_if(Reservation& reservation, Bytes group, Allow allow);
  // It takes a record's LSN as well as a position.
  Status confirm(Lsn lsn, io::Deadline deadline);
  Status explain_silence() const override { return admission_.explain_silence(); }

  const ThrottleClock& throttle_clock() { return admission_.throttle_clock(); }

  // For those who write in bulk.
  BulkPace& bulk_pace() { return bulk_pace_; }

  // For the Writer.
  uint64_t group_count() const { return groups_.value(); }
  void start_clock(page::ClusterTime inherited);
  void set_agreed_offset(std::optional<io::Duration> offset);  // See TickClock.
  // Appends a tick, unless the last one is younger than `age` or log space is short.
  void tick_if_older_than(io::Duration age);
  void advance_durable(Lsn position);
  void extend_lease(io::Instant expiry);
  // Since when nothing has become durable, or io::no_deadline.
  void set_standstill(io::Instant since) {
    if (standstill_.load() != since) standstill_.store(since);  // Every confirmation reads that line.
  }
  void set_space_limit(SpaceLimit limit) { admission_.set_space_limit(std::move(limit)); }
  Lsn wanted_end() const { return admission_.wanted_end(); }
  void fail(const Status& reason);

  void report(MetricsVisitor& visitor) const;

 protected:
  void refuse_commits(const Status& reason) { admission_.refuse_for_ever(reason); }

 private:
  // T5. How many bytes to acquire for a tick, and what to do with them then.
  size_t bytes_of_due_tick(io::Instant now) const;
  void tick_unless_fresh(io::Instant now);
  Latch& append_latch() { return end_.latch(); }
  // Both need that latch, and bytes that have been granted.
  Lsn claim_locked(size_t bytes);
  void write_tick();

  Admission admission_;
  Watermark lease_expiry_ns_{0};
  std::atomic<io::Instant> standstill_ = io::no_deadline;
  alignas(cache_line_bytes) std::atomic<io::Instant> ticked_at_ = io::no_deadline;
  std::optional<TickClock> clock_;  // Under the append latch.
  alignas(cache_line_bytes) BulkPace bulk_pace_;
  Counter groups_;
};

}  // namespace spillway::log
