// Admission decides when a commit may have log space (P4, R10). Any thread may call it.
//   M1. The bytes that it has granted never reach beyond the limit in force when they were granted.
//   M2. From `slow_from` on, each request is delayed, the more the nearer the limit is.
//   M3. Nobody waits for ever. Once the log has been stuck for `patience`, requests are refused at
//       once, so that commits which queue behind one another's locks do not each wait their turn.
#pragma once

#include <atomic>
#include <string>

#include "base/ids.h"
#include "base/latch.h"
#include "base/metrics.h"
#include "base/status.h"
#include "io/clock.h"

namespace spillway::log {

struct SpaceLimit {
  Lsn slow_from = max_lsn;
  Lsn refuse_from = max_lsn;
  // What a refused client is told.
  Code code = Code::overloaded;
  std::string cause;
};

class Admission {
 public:
  static constexpr io::Duration patience = std::chrono::seconds(2);
  static constexpr io::Duration longest_delay = std::chrono::milliseconds(100);

  explicit Admission(Lsn start) : granted_end_(raw(start)) {}

  Status acquire(size_t bytes, io::Deadline deadline);
  // Gives back granted bytes that were not appended.
  void release(size_t bytes) { granted_end_.fetch_sub(bytes, std::memory_order_relaxed); }

  // Of the storage nodes. It may fall as well as rise.
  void set_space_limit(SpaceLimit limit);
  // Of the primary's own buffer, which cannot drop what is not yet durable.
  void set_buffer_limit(Lsn limit);
  void refuse_for_ever(Status reason);

  void report(MetricsVisitor& visitor) const;

 private:
  bool try_acquire(size_t bytes, Lsn limit);
  io::Duration delay_for(size_t bytes) const;
  Status acquire_or_refuse(size_t bytes, bool& granted);
  void update_free_until();

  alignas(cache_line_bytes) std::atomic<uint64_t> granted_end_;
  alignas(cache_line_bytes) std::atomic<Lsn> free_until_ = no_lsn;  // Below it, nobody takes the latch.

  alignas(cache_line_bytes) mutable Latch latch_;
  SpaceLimit space_;
  Lsn buffer_limit_ = no_lsn;
  Status final_refusal_;
  io::Instant stuck_since_ = io::no_deadline;
  Lsn stuck_at_ = no_lsn;

  Counter delayed_;
  Counter refused_;
};

}  // namespace spillway::log
