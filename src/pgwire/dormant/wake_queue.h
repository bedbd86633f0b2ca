// WakeQueue holds one worker's dormant sessions, and gives a task to each that is needed, and to each session that a
// gateway wants to resume. Only call() is for any thread.
//   WQ1. A user's sessions are woken in the order of their calls, and only while it has the memory for that. Others
//        then fall asleep as soon as they are idle. So any number can be busy, by turns.
//   WQ2. If no room comes for long, a few are woken all the same. Those that hold the memory may be waiting for them.
//   WQ3. Sessions whose clients are silent are resumed by a few in each turn of the worker, so that they delay no payment.
#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "io/tasks/task.h"
#include "pgwire/dormant/dormant_session.h"

namespace spillway::pgwire {

// WQ2.
class RoomGate {
 public:
  bool lets_pass(bool has_room);

 private:
  std::optional<io::Instant> opens_at_;
};

// One user's part of a WakeQueue.
struct WakeLane {
  MemoryAccount::Handle account;  // Its dormant sessions share it, since each account takes a kilobyte.
  DormantSession::Handle called;
  bool is_in_line = false;
  RoomGate gate;
};

class WakeQueue {
 public:
  // For how long a session stays awake without a request, if its client speaks seldom or memory is short.
  static constexpr io::Duration short_patience = std::chrono::milliseconds(5);

  // A task that serves one session after another.
  struct Host {
    std::optional<size_t> kept_stack_bytes;  // If it has gone no deeper since it shrank its stack.
  };
  using Job = absl::AnyInvocable<void(Host&)>;
  using Wake = std::function<void(DormantSession::Handle, Host&)>;

  static bool should_make_room(const MemoryAccount& account);  // WQ1.
  static bool has_room_for_requests();

  // A task runs this until it is cancelled together with `hosts`.
  void run(io::TaskGroup& hosts, Wake wake);
  // After all those tasks have ended.
  void clear();

  WakeLane& lane_of(const std::shared_ptr<UserMemory>& user);
  SharedState& shared_state() { return shared_state_; }
  void keep(DormantSession::Handle session);
  void call(DormantSession& session);
  void drop(DormantSession& session);
  // `bytes` is what the job holds while it waits.
  void add_resumption(size_t bytes, bool may_wait, Job job);
  size_t resumption_bytes() const { return resumption_bytes_; }

  // These are for any thread.
  size_t dormant_count() const;
  size_t waiting_count() const;
  Counter wakes;

 private:
  struct IdleHost {
    io::Wakeup has_job;
    Job job;
  };

  struct Resumption {
    MemoryReservation memory;
    Job job;
  };

  void move(DormantSession& session, DormantSession::Handle& to);
  DormantSession::Handle take_first(DormantSession::Handle& list);
  void forget_deadline(DormantSession& session);
  void drop_those_that_have_gone();
  io::Deadline call_those_that_have_timed_out();
  // These two give false if there is none, or no room for it.
  bool wake_next(io::TaskGroup& hosts);
  bool resume_next(io::TaskGroup& hosts, std::deque<Resumption>& queue);
  void begin(io::TaskGroup& hosts, Job job);
  void serve_as_host(Job job);

  std::map<const UserMemory*, WakeLane> lanes_;
  SharedState shared_state_;
  Wake wake_;
  mutable Latch latch_;
  DormantSession::Handle asleep_;
  std::deque<WakeLane*> called_lanes_;
  size_t called_count_ = 0;
  DormantSession::Handle gone_;
  io::Wakeup has_work_;
  std::set<std::tuple<io::Deadline, int32_t, DormantSession*>> deadlines_;
  std::deque<Resumption> resumptions_;
  std::deque<Resumption> idle_resumptions_;
  std::vector<IdleHost*> idle_hosts_;  // The warmest last.
  size_t resumption_bytes_ = 0;
  RoomGate resumption_gate_;
};

}  // namespace spillway::pgwire
