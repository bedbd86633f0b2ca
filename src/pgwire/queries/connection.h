// Connection serves a client that has logged in, until it leaves or its task is cancelled.
#pragma once

#include "base/units.h"
#include "io/tasks/priority.h"
#include "io/tasks/stack_pool.h"
#include "pgwire/queries/acknowledgement_queue.h"
#include "pgwire/queries/extended_query.h"
#include "pgwire/queries/pipeline_prefetcher.h"
#include "pgwire/queries/prepared.h"
#include "pgwire/queries/responder.h"
#include "pgwire/queries/turnstile.h"
#include "pgwire/wire/link.h"
#include "sql/session/session.h"
#include "sql/settings/settings.h"

namespace spillway::pgwire {

class Connection {
 public:
  Connection(Link& link, Turnstile& turnstile, AcknowledgementQueue& acknowledgements, sql::Engine& engine,
             sql::Settings settings, CancelKey key);
  ~Connection();  // Rolls back what is open.

  void serve(io::StackPool& stacks);

  // From any thread.
  void cancel_statement() { session_.cancel(); }
  void terminate() { session_.terminate(); }

 private:
  static constexpr size_t idle_query_capacity = 4 * KiB;

  void work_on_own_stack(absl::FunctionRef<void()> work);
  void reserve_headroom();
  void serve_arrivals();
  void become_idle();
  void release_buffers();
  Status receive();
  void await_turn();
  io::Deadline next_look_for_notifications(io::Deadline end_of_patience);
  bool has_given_up();
  void note_arrival(const Status& received);
  void preload() const;
  bool run_pipeline();
  void handle(const Message& message);
  void skip_to_sync(sql::Failure failed);
  sql::Failure step_of_extended_query(const Message& message);
  void simple_query(Bytes body);
  void finish_round_trip(sql::Failure failed);
  bool hand_over_acknowledgement();
  Link& link_;
  Turnstile& turnstile_;
  std::optional<Turnstile::Pass> pass_;
  std::optional<io::UnitOfWork> work_;  // All that has arrived in one piece.
  const CancelKey key_;
  sql::Settings settings_;
  Prepared prepared_;
  AcknowledgementQueue& acknowledgements_;
  AcknowledgementQueue::Entry acknowledgement_{responder_};  // It is preloaded together with what follows it.
  Responder responder_;
  sql::Session session_;
  ExtendedQuery extended_;
  PipelinePrefetcher prefetcher_;
  std::optional<io::Deadline> listens_until_;
  bool skipping_to_sync_ = false;
  bool has_left_ = false;
  std::string query_text_;
  MemoryReservation own_stack_;
  MemoryReservation headroom_;  // What it has been promised, and has yet to use.
};

}  // namespace spillway::pgwire
