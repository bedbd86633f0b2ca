// FollowedTail is the end of the log in a standby's memory. One task at a time fills it with durable redo.
//   FT1. Its end() and durable() are how far that redo has been applied, since only so much may be acted on.
//        What is being applied can be read already, so that a reader can undo it.
//   FT2. It reserves nothing, so nobody commits on a standby.
//   FT3. Its lease never ends. A standby's reader makes sure that it is not stale before it reads, not
//        afterwards.
#pragma once

#include "log/tail.h"

namespace spillway::log {

class FollowedTail final : public Tail {
 public:
  FollowedTail(Lsn start, size_t capacity_bytes) : Tail(start, capacity_bytes), appended_(start) {
    refuse_commits({Code::read_only, "a standby cannot write"});
    extend_lease(io::Instant::max());
  }

  void append_unapplied(Bytes groups) {
    ring_.write(appended_, groups);
    appended_ += groups.size();
  }
  // Another thread may call it, while more is appended.
  void mark_applied(Lsn until) {
    for (Watermark* const mark : {&end_, &durable_}) mark->raise_to(raw(until));
    for (Watermark* const mark : {&end_, &durable_}) mark->wake_waiters();
  }

  // Nothing in a standby's cache waits for the keepers.
  bool is_cut_off() const override { return false; }
  bool lacks_majority() const override { return false; }
  Status explain_silence() const override { return error(Code::unavailable, "no keeper sends the log"); }

 private:
  Lsn appended_;
};

}  // namespace spillway::log
