// ConnectionLoop serves a client that has logged in over a Link of its own, until it leaves or its task is
// cancelled. It waits for the client, for a turn, for memory and for pages, and lends the Connection a stack.
#pragma once

#include "io/tasks/priority.h"
#include "pgwire/queries/admission.h"
#include "pgwire/queries/connection.h"
#include "pgwire/wire/link.h"

namespace spillway::pgwire {

class ConnectionLoop {
 public:
  ConnectionLoop(Link& link, Admission& admission, Connection& connection)
      : link_(link),
        turnstile_(admission.turnstile()),
        connection_(connection),
        session_(connection.session()),
        client_(admission, connection.settings().user().name) {}

  void run(txn::FetchQueue& fetches);

 private:
  bool may_wait_for_log();
  void serve_requests();
  void work_on_some_stack(absl::FunctionRef<void()> work);
  void work_on_own_stack(absl::FunctionRef<void()> work);
  void reserve_headroom();
  void become_idle();
  Status receive();
  Status await_client(io::Deadline deadline);
  void await_turn();
  bool await_pages();
  void await_memory(Admission::Kind kind);
  bool is_interrupted() const;
  io::Deadline next_look_for_notifications(io::Deadline end_of_patience);
  bool has_given_up();
  void note_arrival(const Status& received);

  Link& link_;
  Turnstile& turnstile_;
  Connection& connection_;
  sql::Session& session_;
  Admission::Client client_;
  std::optional<Turnstile::Pass> pass_;
  io::Duration time_in_lines_{};        // Of the transaction that has arrived.
  std::optional<io::UnitOfWork> work_;  // All that has arrived in one piece.
  std::optional<io::Deadline> listens_until_;
  bool awaits_log_ = false;  // Answers were deferred when it began to wait for its client.
  MemoryReservation own_stack_;
  MemoryReservation headroom_;  // What it has been promised, and has yet to use.
};

}  // namespace spillway::pgwire
