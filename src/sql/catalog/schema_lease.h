// SchemaLease is the primary's promise that no definition and no right will change for a moment. While a gateway
// holds it, that may answer a Parse as the primary last did (journal/known-statements.md). Any thread may call it.
//   SL1. No such change takes its place in the log while a lease runs, be it one that an earlier primary granted.
//   SL2. None is granted for some time after a change has been announced. So a migration waits once at most,
//        and usually before it has locked anything.
#pragma once

#include <chrono>
#include <mutex>

#include "base/status.h"
#include "io/tasks/clock.h"

namespace spillway::sql {

class SchemaLease {
 public:
  // By the holder's clock, from the moment at which it has asked.
  static constexpr io::Duration length = std::chrono::milliseconds(200);

  // SL1. No lease is granted while it lives.
  class Change {
   public:
    explicit Change(SchemaLease& lease);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change();

    // It fails only if the task is cancelled.
    Status await_end_of_lease() const;

   private:
    SchemaLease& lease_;
    io::Instant lease_ends_at_;
  };

  [[nodiscard]] bool try_to_grant();
  // For a new primary: its predecessor may just have granted one.
  void inherit();
  // SL2. It is only a courtesy, so it does not wait for a lease that there may not be.
  Status announce_change();

 private:
  std::mutex mutex_;
  io::Instant ends_at_{};
  io::Instant inherited_ends_at_{};
  io::Instant refused_until_{};
  size_t changes_ = 0;
};

}  // namespace spillway::sql
