#include "pgwire/queries/connection.h"

#include "base/preload.h"
#include "io/tasks/preemption.h"
#include "io/tasks/priority.h"
#include "pgwire/wire/conversion.h"
#include "pgwire/wire/failures.h"
#include "sql/executor/statement_kind.h"
#include "sql/executor/transaction_loss.h"
#include "sql/types/memory_charge.h"

namespace spillway::pgwire {

namespace sqlstate = sql::sqlstate;

constexpr int32_t steps_of_a_message = 5;
// asyncpg prepares a statement without a Sync, and may run it hours later. Its tables must not stay locked
// until then, nor now() stand still.
constexpr std::chrono::milliseconds patience_after_parse = std::chrono::seconds(1);
// For work that could hear of a lost implicit transaction. If its Sync comes instead, the connection must end, and
// libpq takes one that ends in answer to a Sync for open until it is next used. It notices an earlier end at once.
constexpr std::chrono::milliseconds patience_after_loss(500);

Connection::Connection(Transport& transport, AcknowledgementQueue& acknowledgements, sql::Engine& engine,
                       sql::Settings settings, CancelKey key)
    : transport_(transport),
      key_(key),
      settings_(std::move(settings)),
      responder_(transport, acknowledgements, settings_),
      session_(engine, responder_, settings_, key.backend_id, &transport),
      prepared_(session_.profiles()),
      extended_(session_, prepared_, responder_),
      prefetcher_(session_, prepared_) {
  responder_.attach(session_, prepared_);
}

void Connection::skip_to_sync(sql::Failure failed, const auto&... step) {
  skipping_to_sync_ = true;
  if (!skipped_ && sql::is_imposed(*failed))
    skipped_ = std::make_unique<SkippedMessages>(session_, prepared_, failed.get());
  if (skipped_) (skipped_->note(step), ...);
  responder_.send_error(std::move(failed));
  transport_.note_progress();
}

void Connection::greet() {
  if (!resumed_) responder_.reply(sql::Dependency::log).cancel_key(key_);
  if (!resumed_ || resumed_->owes_ready) responder_.send_ready();
  skipping_to_sync_ = resumed_ && resumed_->skips_to_sync;
  if (skipping_to_sync_) skipped_ = std::make_unique<SkippedMessages>(session_, prepared_, nullptr);
  transport_.note_progress();
}

void Connection::note_arrival() {
  transport_.note_arrival();
  responder_.deferred().set_awaits_client(false);
  prefetcher_.note_arrival();
  session_.note_arrival();
  if (resumed_ && !transport_.inbox().unread().empty()) [[unlikely]] {
    if (resumed_->is_cancelled) session_.cancel();
    resumed_.reset();
  }
}

bool Connection::serve_request() {
  while (!has_ended()) {
    if (responder_.has_received()) [[unlikely]] {
      responder_.forget_arrival();
      prefetcher_.note_arrival();
    }
    const bool awaits_more = transport_.inbox().awaits_more();
    if (!awaits_more && !skipping_to_sync_ && run_pipeline()) continue;
    const std::optional<Message> message = awaits_more ? std::nullopt : transport_.inbox().take();
    if (!message) {
      await_client();
      return false;
    }
    has_left_ = message->type == 'X';
    if (has_left_) return false;
    if (is_exposed_to_refusal() && waits_for_earlier_answers(*message))
      send_answers(Responder::Position::within_request);
    if (has_ended()) return false;
    const bool has_ended_request = handle(*message);
    // A pipeline may be long, and many of its messages pass no other point.
    io::preemption_point(steps_of_a_message).ignore();
    if (has_ended_request) return true;
  }
  return false;
}

std::chrono::milliseconds Connection::patience() const {
  if (session_.has_lost_implicit_effects()) [[unlikely]] {
    return patience_after_loss;
  }
  // A client that stops between an Execute and its Sync holds its locks just as one does after BEGIN.
  const auto limit = session_.is_in_transaction() ? settings_.idle_in_transaction_timeout()
                                                  : settings_.idle_session_timeout();
  if (session_.has_only_prepared() && (limit.count() == 0 || limit > patience_after_parse))
    return patience_after_parse;
  return limit;
}

void Connection::note_silence() {
  if (session_.has_lost_implicit_effects()) {
    end(std::make_unique<sql::SqlError>(sql::lost_transaction_error()));
  } else if (session_.has_only_prepared()) {
    session_.end_preparation();
  } else if (session_.is_in_transaction()) {
    end(failure(sqlstate::idle_in_transaction_session_timeout,
                "terminating connection due to idle-in-transaction timeout"));
  } else {
    end(failure(sqlstate::idle_session_timeout, "terminating connection due to idle-session timeout"));
  }
}

void Connection::await_client() {
  // The client may be waiting for the error before it sends its Sync.
  if (sql::Failure refusal = skipping_to_sync_ ? responder_.flush() : nullptr)
    responder_.send_error(std::move(refusal));
  DeferredAnswers& deferred = responder_.deferred();
  deferred.set_awaits_client(true);
  deferred.release();
  // Without a commit, a timeout or a cancel request ends the wait, and only this task notices those. And a
  // client's time to be idle would have to count from a moment that the connection sleeps through.
  const auto must_wait = [&] {
    return !session_.has_unconfirmed_commit() || patience().count() != 0 || session_.is_listening();
  };
  if (deferred.has_backlog() || (!deferred.empty() && must_wait())) send_answers();
  transport_.note_progress();
  session_.await_client();
  deferred.empty() ? session_.show_idle() : session_.activity().show_wait(sql::WaitEvent::log);
}

void Connection::send_answers(Responder::Position position) {
  sql::Failure refusal = responder_.send_deferred(position);
  if (!refusal || responder_.has_ended()) return;
  is_amid_request_ ? skip_to_sync(std::move(refusal)) : responder_.disown();
}

void Connection::say_farewell() {
  session_.fail();  // Lets go of its locks before a write that may block.
  if (has_left_)
    responder_.send_deferred(Responder::Position::within_request).reset();  // It may still be reading.
  if (responder_.has_ended()) responder_.send_farewell();
}

// They are a quarter of what an idle connection holds.
void Connection::release_buffers() {
  prepared_.release_buffers();
  transport_.release_buffers();
  responder_.deferred().release_buffers();
  session_.release_buffers();
  if (MemoryAccount* account = MemoryContext::current().account) account->settle();
}

void Connection::preload() const {
  preload_object(*this);
  const Bytes unread = transport_.inbox().unread();
  spillway::preload(unread.data(), std::min(unread.size(), 1 * KiB));
  spillway::preload(MemoryContext::current().account, cache_line_bytes);
  prepared_.preload();
  transport_.replies().preload();
}

bool Connection::try_to_queue_record(txn::FetchQueue& queue) {
  constexpr size_t most_bytes = 1 * KiB;
  const Bytes unread = transport_.inbox().unread();
  if (!unread.starts_with('B') || unread.size() > most_bytes || has_ended() || skipping_to_sync_ ||
      session_.is_in_transaction() || settings_.client_encoding() != nullptr) {
    return false;
  }
  QueuedRecord::Loan record = QueuedRecord::make(queue, prepared_, unread);
  if (record->runner.bytes() < unread.size()) return false;
  prefetcher_.note_fetch(unread, unread.size());
  record->runner.fetch(session_, &record->request);
  record_ = std::move(record);
  return record_->request.is_submitted();
}

void Connection::await_pages() {
  QueuedRecord& record = *record_;
  record.request.wait();
  preload_object(record);
  preload();
  session_.preload();
}

// False if the next message is for handle().
bool Connection::run_pipeline() {
  if (settings_.client_encoding() != nullptr) return false;  // Its messages must be converted first.
  const Bytes unread = transport_.inbox().unread();
  if (!unread.starts_with('B')) {
    if (unread.starts_with('P')) prefetcher_.keep_ahead(unread);
    return false;
  }
  if (const QueuedRecord::Loan record = std::move(record_)) {
    if (record->request.is_submitted()) session_.finish_fetch(record->request);
    run_records(record->runner);
  } else {
    const Bytes fetched = prefetcher_.fetched_part_of(unread);
    PipelineRunner runner(prepared_, fetched.empty() ? unread : fetched, lookahead());
    if (runner.has_stopped_short()) prefetcher_.keep_ahead(unread);
    if (!runner.has_next()) return false;
    if (prefetcher_.fetched_part_of(unread).empty()) {
      prefetcher_.note_fetch(unread, runner.bytes());
      runner.fetch(session_);
    }
    run_records(runner);
  }
  return true;
}

void Connection::run_records(PipelineRunner& runner) {
  while (runner.has_next() && !has_ended() && settings_.client_encoding() == nullptr) {
    if (is_exposed_to_refusal() && waits_for_earlier_answers(runner.next_statement())) [[unlikely]] {
      send_answers();
      continue;
    }
    is_amid_request_ = true;
    if (sql::Failure failed = runner.run_next(session_, responder_, transport_.inbox())) [[unlikely]] {
      return skip_to_sync(std::move(failed), runner.last_statement());
    }
    if (runner.is_at_sync() && !has_ended()) handle(*transport_.inbox().take());
  }
  if (runner.has_come_to_torn_request()) transport_.inbox().await_more();
}

// A refusal of earlier requests would undo a SET or a DEALLOCATE that ran now, and the driver would hide the error.
// So those wait for the earlier answers. Within a block they need not, since its work has failed before them.
bool Connection::is_exposed_to_refusal() const {
  return !is_amid_request_ && responder_.deferred().may_be_refused();
}

bool Connection::waits_for_earlier_answers(const sql::Statement& statement) const {
  // Only then is its text read, which is seldom in the processor's cache.
  return dependency_of_planning(statement) == sql::Dependency::none && !session_.is_in_transaction() &&
         sql::kind_of_statement(statement.text()) == sql::StatementKind::housekeeping;
}

bool Connection::waits_for_earlier_answers(const Message& message) const {
  if (message.type == 'C') return true;  // It cannot fail in PostgreSQL, so no Sync need follow it.
  if (session_.is_in_transaction()) return false;
  const Bytes after_name =
      message.body.substr(std::min(message.body.find('\0'), message.body.size() - 1) + 1);
  if (message.type == 'B' || (message.type == 'D' && message.body.starts_with('S'))) {
    const Bytes name = message.type == 'B' ? after_name : message.body.substr(1);
    const auto* statement = prepared_.statement(name.substr(0, name.find('\0')));
    return statement != nullptr && waits_for_earlier_answers(**statement);
  }
  if (message.type != 'P' && message.type != 'Q') return false;
  const Bytes text = message.type == 'P' ? after_name : message.body;
  return sql::kind_of_statement(text.substr(0, text.find('\0'))) == sql::StatementKind::housekeeping;
}

// Pages that are fetched too early leave the cache again before they are used.
size_t Connection::lookahead() const {
  constexpr size_t statements_of_a_worker = 4096;
  if (MemoryAccount::bytes_of_process() > static_cast<size_t>(MemoryNeed::spillable)) [[unlikely]] {
    return PipelineRunner::least_lookahead;
  }
  return std::clamp(statements_of_a_worker / std::max<size_t>(crowd_, 1), PipelineRunner::least_lookahead,
                    PipelineRunner::most_lookahead);
}

bool Connection::handle(const Message& message) {
  if (message.type == 'S') {
    skipping_to_sync_ = false;
    skipped_.reset();
    if (sql::Failure failed = session_.sync()) {
      responder_.send_commit_error(std::move(failed));
      note_error_of_request();
    }
    finish_request(nullptr);
    return true;
  }
  if (skipping_to_sync_ && message.type == 'P') [[unlikely]] {
    // What was kept of an earlier, refused Parse of that name must not run in this one's place.
    const std::string_view name = message.body.substr(0, message.body.find('\0'));
    if (prepared_.is_unannounced(name) || prepared_.skipped_parse(name)) prepared_.deallocate(name);
  }
  if (skipped_) skipped_->note(message);
  if (skipping_to_sync_) return false;

  const bool is_simple = message.type == 'Q' || message.type == 'F';
  // If earlier steps were refused together with a simple query, the client would take that for the error of a
  // step, and expect only the Sync to be answered.
  sql::Failure failed = is_simple ? responder_.flush() : step_of_extended_query(message);
  if (!failed && responder_.is_full()) failed = responder_.flush();
  if (failed) [[unlikely]] {
    // A COPY has read on, over the bytes of its message.
    responder_.has_received() ? skip_to_sync(std::move(failed)) : skip_to_sync(std::move(failed), message);
    return false;
  }
  if (!is_simple) transport_.note_progress();
  if (message.type == 'Q') finish_request(simple_query(message.body));
  if (message.type == 'F')
    finish_request(failure(sqlstate::feature_not_supported, "the function call protocol is not supported"));
  return is_simple;
}

sql::Failure Connection::step_of_extended_query(const Message& message) {
  is_amid_request_ |= std::string_view("BDEPC").find(message.type) != std::string_view::npos;
  switch (message.type) {
    case 'B':
      return extended_.bind(message.body);
    case 'D':
      return extended_.describe(message.body);
    case 'E':
      return extended_.execute(message.body);
    case 'P':
      return extended_.parse(message.body);
    case 'C':
      return extended_.close(message.body);
    case 'H':
      return responder_.flush();
    case 'd':
    case 'c':
    case 'f':  // What was already on its way when a COPY failed.
      return nullptr;
    default:
      responder_.end(failure(sqlstate::protocol_violation, "invalid frontend message type {}",
                             static_cast<uint8_t>(message.type)));
      return nullptr;
  }
}

sql::Failure Connection::simple_query(Bytes body) {
  TextRequest request;
  if (!request.decode(body)) return malformed("Query");
  prepared_.close_statement("");
  prepared_.close_portal("");
  // SM1 in skipped_messages.h.
  const auto keep_block = [this](std::string_view text, sql::Failure failed) {
    if (failed && sql::is_imposed(*failed) && sql::leaves_block_open(text) == true)
      session_.open_failed_block();
    return failed;
  };
  if (request.text.size() > idle_query_capacity &&
      !has_memory_for(request.text.size(), MemoryNeed::refusable)) {
    return keep_block(request.text, std::make_unique<sql::SqlError>(sql::out_of_memory_error()));
  }
  std::string converted;
  if (const sql::Encoding* encoding = settings_.client_encoding()) [[unlikely]] {
    if (sql::Failure failed = convert_text(*encoding, request.text, converted))
      return keep_block(request.text, std::move(failed));
  }
  // A COPY among its statements reads on, over the bytes of this message.
  query_text_.assign(request.text);
  sql::Failure failed = keep_block(query_text_, session_.query(query_text_));
  if (query_text_.capacity() > idle_query_capacity) std::string().swap(query_text_);
  return failed;
}

// The error may have left already, while the ReadyForQuery will wait behind other answers.
void Connection::note_error_of_request() {
  owes_ready_ = true;
  transport_.note_progress();
  owes_ready_ = false;
}

void Connection::finish_request(sql::Failure failed) {
  if (failed) {
    responder_.send_error(std::move(failed));
    note_error_of_request();
  }
  if (responder_.has_ended()) return;
  // These two come before the wait for the log, while their memory is still in the processor's cache.
  prepared_.close_ended_portals();
  transport_.inbox().shrink(/*has_many_in_flight=*/has_deferred_answers());
  is_amid_request_ = false;
  responder_.end_request();
  ++requests_ended_;
  transport_.note_progress();
  if (responder_.deferred().is_full()) send_answers();
  if (!transport_.inbox().unread().empty() && !session_.is_in_transaction()) io::UnitOfWork::pause_point();
}

}  // namespace spillway::pgwire
