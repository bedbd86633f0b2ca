// LoginQueue holds the callers of one worker whose logins have not begun, and decides which begins when. After a
// failover thousands call at once. If all shook hands together, or in the order of their arrival, each would be
// given up by its client just before its end, and call again. In the queue a caller costs only its socket.
//   LQ1. A login begins only while few others are ready to run, so one that has begun ends quickly.
//   LQ2. It also needs one of a few places, since the clients' own machine may be what is slow. It keeps that for
//        `lease` at most, and the places double while no login ends. So silent or distant callers cannot hold them.
//   LQ3. Once the oldest caller has waited for `long_wait`, the newest goes first, since it has most of its timeout
//        left. Every eighth turn is still the oldest one's, so nobody waits for ever.
//   LQ4. Those at the old end that have hung up meanwhile leave at once, and use no turn.
//   LQ5. While transactions queue for the worker, logins begin at a low, fixed rate. More connections could not get
//        more done then, and clients that time out and reconnect would otherwise take the time of those that stay.
// Any thread may call add(). The rest is for the tasks of its worker, and one of them takes all the callers.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "io/network.h"
#include "io/tasks/wakeup.h"

namespace spillway::pgwire {

class LoginQueue {
 public:
  static constexpr size_t most_ready_logins = 8;
  static constexpr size_t fewest_places = 32;
  static constexpr size_t turns_for_each_of_the_oldest = 8;
  static constexpr io::Duration lease = std::chrono::milliseconds(100);
  static constexpr io::Duration long_wait = std::chrono::milliseconds(100);
  static constexpr io::Duration time_between_logins_under_overload = std::chrono::milliseconds(10);

  struct WorkerLoad {
    size_t ready_logins = 0;
    size_t other_long_work = 0;  // Logins take turns with it, so as many more may be ready.
    bool is_overloaded = false;
  };
  enum class Turn : uint64_t {};
  struct Admission {
    std::unique_ptr<io::Socket> socket;
    Turn turn;
  };

  // The function gets the callers of LQ4, which may have left a cancel request. It must not wait.
  explicit LoginQueue(std::function<void(std::unique_ptr<io::Socket>)> see_off)
      : see_off_(std::move(see_off)) {}

  void add(std::unique_ptr<io::Socket> socket);

  // Returns when somebody waits and a login may begin. It fails only if the task is cancelled.
  Status await_turn(absl::FunctionRef<WorkerLoad()> load);
  // These are for after await_turn(), and one caller may be taken each time.
  io::Instant oldest_arrival() const;
  Admission take_next();
  Admission take_oldest() { return admit(End::oldest); }
  // The caller is in, has been turned away, or has left.
  void end_turn(Turn turn);

 private:
  struct Caller {
    std::unique_ptr<io::Socket> socket;
    io::Instant arrival;
  };
  struct Place {
    Turn turn;
    io::Instant since;
  };
  enum class End : uint8_t { oldest, newest };

  bool is_empty() const;
  bool has_oldest_gone() const;
  // False if there are more of them.
  bool see_off_those_who_have_gone();
  bool may_begin_login(const WorkerLoad& load);
  std::unique_ptr<io::Socket> remove(End end);
  Admission admit(End end);

  const std::function<void(std::unique_ptr<io::Socket>)> see_off_;
  mutable std::mutex mutex_;  // For the callers alone.
  std::deque<Caller> callers_;
  io::Wakeup changed_;
  std::deque<Place> taken_places_;
  size_t places_ = fewest_places;
  io::Instant last_beginning_;
  io::Instant last_end_;
  uint64_t turns_ = 0;
};

}  // namespace spillway::pgwire
