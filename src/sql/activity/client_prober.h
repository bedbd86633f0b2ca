// ClientProber finds out whether the clients of sessions that hold others up are still there, and ends the
// sessions of those that are not. It belongs to the ActivityMonitor's task (journal/silent-lock-holders.md).
//   CP1. A session whose client's machine is silent is ended within 3 s of when it fell silent or got in
//        somebody's way, whichever is later (N13). It does not matter what the session is doing.
//   CP2. Silent clients that would hold somebody up in turn are probed side by side, so that their times do
//        not add up. When a zone vanishes, dozens of its clients may be in the queue for one row.
//   CP3. No session is ended here while its client's machine answers, or unless it is in somebody's way.
#pragma once

#include <map>
#include <span>

#include "base/metrics.h"
#include "sql/activity/registry.h"

namespace spillway::sql {

class ClientProber {
 public:
  ClientProber(ActivityRegistry& sessions, SlowLog& log) : sessions_(sessions), log_(log) {}

  // Both take backend ids, and lapse unless they are repeated. The first is for sessions that may get in
  // somebody's way next.
  void watch(std::span<const int32_t> ids);
  void note_in_the_way(std::span<const int32_t> ids);

  void probe();
  io::Deadline next_round() const { return next_round_; }

  // Zero unless it is watched, and its answer is overdue.
  io::Duration silence_of(int32_t id) const;
  uint64_t sessions_ended() const { return sessions_ended_.value(); }  // For any thread.

 private:
  struct Watch {
    io::Instant began = io::now();
    io::Instant wanted_until;
    io::Instant in_the_way_until;
    io::Instant next_probe;
    io::Silence silence;
  };
  enum class Verdict : uint8_t { go_on, forget, ended };

  Verdict probe(Activity& session, Watch& watch);
  void report_end(const ActivityReport& session, io::Duration silence);

  ActivityRegistry& sessions_;
  SlowLog& log_;
  std::map<int32_t, Watch> watches_;
  io::Deadline next_round_ = io::no_deadline;
  Counter sessions_ended_;
};

}  // namespace spillway::sql
