// Connection is one client's session as the protocol knows it. It serves the messages that its Transport has
// received, one request at a time: a simple query, or all that comes up to a Sync. Its caller decides when
// to receive more, and on which stack a request runs.
#pragma once

#include "base/units.h"
#include "pgwire/queries/acknowledgement_queue.h"
#include "pgwire/queries/extended_query.h"
#include "pgwire/queries/pipeline_prefetcher.h"
#include "pgwire/queries/prepared.h"
#include "pgwire/queries/queued_record.h"
#include "pgwire/queries/responder.h"
#include "pgwire/queries/skipped_messages.h"
#include "pgwire/wire/transport.h"
#include "sql/session/session.h"
#include "sql/settings/settings.h"

namespace spillway::pgwire {

class Connection {
 public:
  // Destroying it rolls back what is open.
  Connection(Transport& transport, AcknowledgementQueue& acknowledgements, sql::Engine& engine,
             sql::Settings settings, CancelKey key);

  sql::Session& session() { return session_; }
  const sql::Settings& settings() const { return settings_; }

  // For a Transport::Observer.
  Prepared& prepared() { return prepared_; }
  Bytes deferred_replies() const { return responder_.deferred().replies(); }
  bool is_skipping_to_sync() const { return skipping_to_sync_; }
  bool owes_ready() const { return owes_ready_; }
  uint32_t requests_ended() const { return requests_ended_; }

  // Before greet(), for a client whose session was on another connection until now.
  struct Resumed {
    bool skips_to_sync = false;
    bool owes_ready = false;
    bool is_cancelled = false;  // Its next request.
  };
  void resume(Resumed how) { resumed_ = how; }

  // Ends the login.
  void greet();
  // Call it whenever the transport has received something.
  void note_arrival();
  // So many connections of its worker have requests under way. The more, the less far each looks ahead.
  void note_crowd(size_t connections) { crowd_ = connections; }
  // If all that has arrived is a small record, the queue may fetch its pages. The caller must then call await_pages(),
  // which needs little stack, before it serves the request.
  [[nodiscard]] bool try_to_queue_record(txn::FetchQueue& queue);
  void await_pages();
  // These two are for a record whose pages have come. One that is dropped is decoded and fetched anew.
  bool wants_contended_row() const { return record_->request.has_contended_row(); }
  void drop_record() {
    record_.reset();
    prefetcher_.note_arrival();
  }
  // Serves at least the next request, as far as it has arrived. False once there is nothing more to do for now.
  bool serve_request();

  // How long the client may be silent from now on. Zero is for ever.
  std::chrono::milliseconds patience() const;
  // It has been silent for so long.
  void note_silence();
  void send_notifications() { responder_.send_notifications(); }
  // While this is true, the client may be silent only until send_answers() is due (AQ2).
  bool has_deferred_answers() const { return !responder_.deferred().empty(); }
  void send_answers(Responder::Position position = Responder::Position::between_requests);

  void end(sql::Failure reason) { responder_.end(std::move(reason)); }
  bool has_ended() const { return has_left_ || responder_.has_ended(); }
  // Once it has ended: tells the client why, unless that has left.
  void say_farewell();

  void preload() const;
  void release_buffers();

 private:
  static constexpr size_t idle_query_capacity = 4 * KiB;

  bool run_pipeline();
  void run_records(PipelineRunner& runner);
  bool is_exposed_to_refusal() const;
  bool waits_for_earlier_answers(const sql::Statement& statement) const;
  bool waits_for_earlier_answers(const Message& message) const;
  size_t lookahead() const;
  // True if the message has ended a request.
  bool handle(const Message& message);
  // `step` is the message or the statement that has failed, if one has.
  void skip_to_sync(sql::Failure failed, const auto&... step);
  sql::Failure step_of_extended_query(const Message& message);
  sql::Failure simple_query(Bytes body);
  void note_error_of_request();
  void finish_request(sql::Failure failed);
  void await_client();

  Transport& transport_;
  const CancelKey key_;
  sql::Settings settings_;
  Responder responder_;
  sql::Session session_;
  Prepared prepared_;  // They belong to the session, and must go first.
  ExtendedQuery extended_;
  PipelinePrefetcher prefetcher_;
  QueuedRecord::Loan record_;  // It is decoded, and runs next.
  size_t crowd_ = 1;
  bool is_amid_request_ = false;  // Some of its messages have been handled.
  bool skipping_to_sync_ = false;
  bool owes_ready_ = false;
  uint32_t requests_ended_ = 0;
  bool has_left_ = false;
  std::unique_ptr<SkippedMessages> skipped_;  // Only while it skips for a failure that came from outside.
  std::optional<Resumed> resumed_;
  std::string query_text_;
};

}  // namespace spillway::pgwire
