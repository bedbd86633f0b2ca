// Stops remembers which sessions of gateways have been ended, and which of their requests were cancelled.
// A gateway that has missed such an error brings the session back, and would have the request run again
// (journal/bugs/terminated-session-resumed.md). Any thread may call it.
//   SO1. A stop is noted before its session can leave the ActivityRegistry, and a session that is resumed looks
//        for stops after it has entered. So none is missed on this primary.
//   SO2. Noting one never waits. Another task writes them to the log, for the next primary.
//   SO3. No new session gets an id that it knows.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/latch.h"
#include "io/tasks/wait_queue.h"
#include "spillway/transaction.h"

namespace spillway::sql {

// Direct clients have the ids below it.
inline constexpr int32_t first_gateway_backend_id = 1 << 30;

// What has been done to one session. This is a stored format.
struct Stop {
  bool has_ended = false;
  // Roles that have tried to end it while it was away, so that their right to do so could not be checked.
  std::vector<std::string> ended_by;
  std::vector<uint64_t> cancelled;  // The last few, as Peer::request_under_way() has given them.

  static auto fields(auto& s) { return std::tie(s.has_ended, s.ended_by, s.cancelled); }
};

class Stops {
 public:
  // Well beyond the time for which a gateway may be away, and still resume its sessions.
  static constexpr io::Duration time_to_keep = std::chrono::minutes(30);
  static constexpr size_t max_sessions = 131'072;

  // Only half of the room is for what an ordinary user can cause at will.
  enum class Importance : uint8_t { usual, high };
  // These three do nothing for a direct client. They give false if there is no room.
  bool note_end(int32_t backend_id, Importance importance);
  bool note_end_by(int32_t backend_id, const std::string& role);
  bool note_cancel(int32_t backend_id, uint64_t request);
  // The place in the log behind all that were noted before the call. Nothing if the log is slow to take them.
  std::optional<LogPosition> await_log();

  // These three are for after await_load() has succeeded. The first fails with corrupt if those of earlier primaries
  // are lost.
  Result<Stop> find(int32_t backend_id) const;
  bool knows(int32_t backend_id) const;
  bool has_ended(int32_t backend_id) const;
  void ask_for_load();
  Status await_load(io::Deadline deadline);

  // ---- For the task that stores them

  struct Changes {
    uint64_t version = 0;
    std::map<int32_t, std::optional<Stop>> stops;
  };

  // Until then nothing is noted, since no gateway is served.
  void enable() { is_enabled_ = true; }
  Status await_demand();
  void load(int32_t backend_id, const Stop& stop);
  void note_loaded(Status outcome);
  // They are given again until note_placed(). Empty after the deadline.
  Changes await_changes(io::Deadline deadline);
  void note_placed(const Changes& changes, LogPosition position);

 private:
  struct Entry {
    Stop stop;
    io::Instant changed_at;
  };

  struct Pending {
    int32_t backend_id;
    uint64_t version;
    io::Instant since;
  };

  bool change(int32_t backend_id, Importance importance, auto&& edit);
  void add_pending(int32_t backend_id);
  void expire();

  std::atomic<bool> is_enabled_ = false;
  mutable Latch latch_;
  std::map<int32_t, Entry> entries_;
  io::Instant next_expiry_;
  std::deque<Pending> pending_;
  std::set<int32_t> untaken_;  // Those of `pending_` that await_changes() has yet to give.
  uint64_t version_ = 0;
  LogPosition placed_at_{};
  bool is_wanted_ = false;
  std::optional<Status> loaded_;
  io::WaitQueue store_;
  io::WaitQueue waiters_;
};

}  // namespace spillway::sql
