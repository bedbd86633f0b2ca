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

  void run(io::StackPool& stacks, txn::FetchQueue& fetches);

 private:
  void serve_requests();
  void work_on_own_stack(absl::FunctionRef<void()> work);
  void reserve_headroom();
  void become_idle();
  Status receive();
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
  bool awaits_log_ = false;  // Answers were deferred when it began to wait for its client.
  MemoryReservation own_stack_;
  MemoryReservation headroom_;  // What it has been promised, and has yet to use.
};

}  // namespace spillway::pgwire
