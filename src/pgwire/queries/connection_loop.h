// ConnectionLoop serves a client that has logged in over a Link of its own, until it leaves or its task is
// cancelled. It waits for the client, for a turn and for pages, and lends the Connection a stack and memory.
#pragma once

#include "io/tasks/priority.h"
#include "io/tasks/stack_pool.h"
#include "pgwire/queries/connection.h"
#include "pgwire/queries/turnstile.h"
#include "pgwire/wire/link.h"

namespace spillway::pgwire {

class ConnectionLoop {
 public:
  ConnectionLoop(Link& link, Turnstile& turnstile, Connection& connection)
      : link_(link), turnstile_(turnstile), connection_(connection), session_(connection.session()) {}

  // For a session that can do without its task while it is idle.
  class Sleep {
   public:
    // For how long it should first wait for its client.
    virtual io::Duration patience() const = 0;
    virtual bool is_possible() = 0;

   protected:
    ~Sleep() = default;
  };

  // If it returns since the session should fall asleep, it gives the time at which that has been idle for too long.
  // `kept_stack_bytes` is empty unless the task's own stack has been shrunk. `sleep` may be null.
  std::optional<io::Deadline> run(io::StackPool& stacks, txn::FetchQueue& fetches,
                                  std::optional<size_t>& kept_stack_bytes, Sleep* sleep);

 private:
  void serve_requests();
  void work_on_own_stack(absl::FunctionRef<void()> work);
  void reserve_headroom();
  void become_idle();
  Status receive();
  io::Deadline time_to_fall_asleep(io::Deadline end_of_patience);
  void await_turn();
  io::Deadline next_look_for_notifications(io::Deadline end_of_patience);
  bool has_given_up();
  void note_arrival(const Status& received);

  Link& link_;
  Turnstile& turnstile_;
  Connection& connection_;
  sql::Session& session_;
  std::optional<Turnstile::Pass> pass_;
  std::optional<io::UnitOfWork> work_;  // All that has arrived in one piece.
  std::optional<io::Deadline> listens_until_;
  Sleep* sleep_ = nullptr;
  std::optional<io::Deadline> idle_until_;  // The end of its patience, if it wakes earlier to fall asleep.
  bool has_tried_to_sleep_ = false;
  bool falls_asleep_ = false;
  bool awaits_log_ = false;  // Answers were deferred when it began to wait for its client.
  MemoryReservation own_stack_;
  MemoryReservation headroom_;  // What it has been promised, and has yet to use.
};

}  // namespace spillway::pgwire
