// Admission decides when a commit may have log space (P4, R10). Any thread may call it.
//   M1. The bytes that it has granted to commits never reach beyond the limit in force at that time.
//   M2. It grants bytes no faster than would use up the remaining room in `horizon`, in order of
//       arrival. So it delays nobody while there is plenty, matches the flusher's pace while that is
//       too slow, and reaches the limit within a few horizons once the flusher has stopped.
//   M3. Nobody waits longer than `patience` for room, nor much longer than that for their turn. Once
//       the log has been stuck for as long, requests are refused at once, so that commits which queue
//       behind one another's locks do not each wait afresh.
//   M4. A large request does not wait for the log's limit to move. It fails as too_large, so that its
//       caller comes back with smaller ones.
//   M5. Beyond the limit for commits there may be spare room. It is only for what must be written before the
//       checkpoint can move again, and is granted at once or not at all.
//   M6. It grants only bytes for which the storage nodes have files. Else a disk might turn out to be full
//       after a commit had taken its place, which could then neither be refused nor become durable.
#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/latch.h"
#include "base/metrics.h"
#include "base/preload.h"
#include "base/status.h"
#include "io/tasks/clock.h"
#include "log/throttle_clock.h"

namespace spillway::log {

struct SpaceLimit {
  Lsn refuse_from = max_lsn;
  // What a refused client is told.
  Code code = Code::overloaded;
  std::string cause;
  Lsn spare_until = no_lsn;      // M5.
  Lsn prepared_until = max_lsn;  // M6.
};

class Admission {
 public:
  static constexpr io::Duration horizon = std::chrono::milliseconds(250);
  static constexpr io::Duration patience = std::chrono::milliseconds(1500);

  explicit Admission(Lsn start) : granted_end_(raw(start)), paid_until_(start) {}

  Status acquire(size_t bytes, io::Deadline deadline);
  // Fails wherever acquire() might wait or refuse, and now and then besides.
  bool acquire_at_once(size_t bytes) {
    return try_acquire(bytes, free_until_.load(std::memory_order_acquire));
  }
  void preload() const { preload_object(granted_end_); }
  Status acquire_spare(size_t bytes);  // M5.
  // For what can be left out. It never waits, counts as no refusal, and leaves the last room to commits.
  bool acquire_if_plentiful(size_t bytes);
  // Gives back granted bytes that were not appended.
  void release(size_t bytes) { granted_end_.fetch_sub(bytes, std::memory_order_relaxed); }

  // How much more log the storage nodes would take now.
  uint64_t room_bytes() const;
  ThrottleClock& throttle_clock() { return throttle_clock_; }

  // The farthest that a request has waited for them to be prepared (M6).
  Lsn wanted_end() const { return wanted_end_.load(std::memory_order_relaxed); }

  // Of the storage nodes. It may fall as well as rise.
  void set_space_limit(SpaceLimit limit);
  // Of the primary's own buffer, which cannot drop what is not yet durable.
  void set_buffer_limit(Lsn limit);
  void refuse_for_ever(Status reason);
  // Whether the Writer has said that no majority takes the log.
  bool lacks_majority() const;
  // For people. Empty unless it lacks one.
  std::string why_it_lacks_majority() const;
  // Why nothing becomes durable or is confirmed, as far as the Writer has said.
  Status explain_silence() const;

  void report(MetricsVisitor& visitor) const;

 private:
  bool try_acquire(size_t bytes, Lsn limit);
  // When the caller may use the bytes that it has now got. Nothing if there is no room yet.
  Result<std::optional<io::Instant>> acquire_or_refuse(size_t bytes, io::Instant arrival);
  Lsn limit_for(size_t bytes, Lsn end_of_room);
  io::Instant pay_for_granted_bytes();
  void pay_until(Lsn position);
  void update_free_until();

  alignas(cache_line_bytes) std::atomic<uint64_t> granted_end_;
  alignas(cache_line_bytes) std::atomic<Lsn> free_until_ = no_lsn;  // Below it, nobody takes the latch.

  alignas(cache_line_bytes) mutable Latch latch_;
  SpaceLimit space_;
  Lsn buffer_limit_ = no_lsn;
  std::atomic<Lsn> wanted_end_ = no_lsn;
  Status final_refusal_;
  io::Instant stuck_since_ = io::no_deadline;
  Lsn stuck_at_ = no_lsn;
  // Bytes are paid for in time. The log up to the one has cost the time up to the other.
  Lsn paid_until_;
  io::Instant paid_at_;

  ThrottleClock throttle_clock_;
  Counter delayed_;
  Counter refused_;
};

}  // namespace spillway::log
