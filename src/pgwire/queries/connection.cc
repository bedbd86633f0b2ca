#include "pgwire/queries/connection.h"

#include "base/preload.h"
#include "io/tasks/preemption.h"
#include "pgwire/queries/pipeline_runner.h"
#include "pgwire/wire/conversion.h"
#include "pgwire/wire/failures.h"
#include "sql/types/memory_charge.h"

namespace spillway::pgwire {

namespace sqlstate = sql::sqlstate;

// What a connection takes that has prepared a few statements and posts payments.
constexpr size_t promised_bytes = 20 * KiB;
constexpr size_t crowded_bytes = static_cast<size_t>(MemoryNeed::spillable);
constexpr io::Duration long_time_in_line = std::chrono::milliseconds(250);
constexpr int32_t steps_of_a_message = 5;
// asyncpg prepares a statement without a Sync, and may run it hours later. Its tables must not stay locked
// until then, nor now() stand still.
constexpr std::chrono::milliseconds patience_after_parse = std::chrono::seconds(1);

Connection::Connection(Link& link, Turnstile& turnstile, AcknowledgementQueue& acknowledgements,
                       sql::Engine& engine, sql::Settings settings, CancelKey key)
    : link_(link),
      turnstile_(turnstile),
      key_(key),
      settings_(std::move(settings)),
      acknowledgements_(acknowledgements),
      responder_(link, settings_, prepared_),
      session_(engine, responder_, settings_, key.backend_id, &link.socket()),
      extended_(session_, prepared_, responder_),
      prefetcher_(session_, prepared_) {
  responder_.attach(session_);
}

Connection::~Connection() { prepared_.clear(); }  // They belong to the session, and must go first.

// It waits on its own stack, of which it keeps a page or two, and works on a borrowed one.
void Connection::serve(io::StackPool& stacks) {
  responder_.reply(sql::Dependency::log).cancel_key(key_);
  responder_.send_ready();
  own_stack_.resize(io::shrink_own_stack());
  reserve_headroom();
  for (Status received;; received = receive()) {
    const auto work = [&] {
      note_arrival(received);
      serve_arrivals();
    };
    if (!stacks.try_run(work)) work_on_own_stack(work);
    if (has_left_ || responder_.has_ended()) break;
  }
  if (!has_left_) {
    session_.fail();  // Lets go of its locks before a write that may block.
    responder_.send_farewell();
  }
  if (session_.has_temporary_tables()) work_on_own_stack([this] { session_.close(); });
}

// Not inlined, or the frame that waits would grow by all that a request needs.
[[gnu::noinline]] void Connection::work_on_own_stack(absl::FunctionRef<void()> work) {
  const bool had_headroom = headroom_.bytes() > 0;
  headroom_.resize(0);  // This is a use of what it was promised.
  own_stack_.resize(io::widen_own_stack());
  work();
  own_stack_.resize(io::shrink_own_stack());
  if (had_headroom) reserve_headroom();
}

// Otherwise a storm of logins would fill the memory with connections that have yet to prepare anything (N4).
void Connection::reserve_headroom() {
  MemoryAccount* const account = MemoryContext::current().account;
  if (account == nullptr) return;
  const size_t used_bytes = account->used_bytes() - headroom_.bytes() - link_.unseen_bytes();
  const size_t headroom_bytes = promised_bytes - std::min(promised_bytes, used_bytes);
  if (headroom_bytes == headroom_.bytes()) return;
  headroom_.resize(headroom_bytes);
  account->settle();
  account->is_overdrawn(0);  // From now on only growth counts.
}

void Connection::serve_arrivals() {
  while (!responder_.has_ended() && !has_left_) {
    if (!skipping_to_sync_ && run_pipeline()) continue;
    const std::optional<Message> message = link_.inbox().take();
    if (!message) {
      session_.become_idle();
      return become_idle();
    }
    has_left_ = message->type == 'X';
    if (has_left_) return;
    handle(*message);
    if (acknowledgement_.is_handed_over()) return;
    // A pipeline may be long, and many of its messages pass no other point.
    io::preemption_point(steps_of_a_message).ignore();
  }
}

void Connection::become_idle() {
  if (session_.status() == sql::TransactionStatus::idle) pass_.reset();
  if (pass_) pass_->set_waits_for_client(true);
  if (link_.inbox().unread().empty()) session_.end_request();
  work_.reset();
  if (!session_.is_in_transaction() && MemoryAccount::bytes_of_process() > crowded_bytes) [[unlikely]] {
    release_buffers();
  }
  if (headroom_.bytes() > 0) reserve_headroom();
}

// They are a quarter of what an idle connection holds.
void Connection::release_buffers() {
  prepared_.release_buffers();
  session_.release_buffers();
  if (MemoryAccount* account = MemoryContext::current().account) account->settle();
}

Status Connection::receive() {
  // A client that stops between an Execute and its Sync holds its locks just as one does after BEGIN.
  auto patience = session_.is_in_transaction() ? settings_.idle_in_transaction_timeout()
                                               : settings_.idle_session_timeout();
  if (session_.has_only_prepared() && (patience.count() == 0 || patience > patience_after_parse)) {
    patience = patience_after_parse;
  }
  const bool begins_transaction = session_.status() == sql::TransactionStatus::idle;
  const io::Deadline deadline = acknowledgement_.is_handed_over()
                                    ? io::recent_time() + AcknowledgementQueue::patience
                                : patience.count() == 0 ? io::no_deadline
                                                        : io::after(patience);
  RETURN_IF_ERROR(link_.receive(session_.is_listening() ? next_look_for_notifications(deadline) : deadline));
  session_.begin_request();
  // An open transaction never queues, since it may have locks for which those inside are waiting.
  if (begins_transaction) await_turn();
  if (pass_) pass_->set_waits_for_client(false);
  preload();
  // A pipeline needs the rest only after its pages have come.
  if (link_.inbox().unread().starts_with('B')) {
    session_.preload_for_fetch();
  } else {
    session_.preload();
  }
  // Under overload many clients give up, and their work would keep the others waiting until those give up
  // too.
  if (begins_transaction && pass_->time_in_line() > long_time_in_line && has_given_up()) [[unlikely]] {
    return error(Code::unavailable, "the client has gone");
  }
  return {};
}

void Connection::await_turn() {
  const std::chrono::milliseconds timeout = settings_.limits().timeout;
  pass_.emplace(turnstile_, timeout, [this] {
    return session_.activity().has_cancel_request() || session_.activity().is_terminated();
  });
  if (timeout.count() > 0) session_.note_time_in_line(pass_->time_in_line());
}

// A listener looks for itself, so that no commit has to wake anybody.
io::Deadline Connection::next_look_for_notifications(io::Deadline end_of_patience) {
  constexpr auto interval = std::chrono::milliseconds(10);
  if (session_.is_in_transaction()) return end_of_patience;
  if (!listens_until_) listens_until_ = end_of_patience;
  return std::min(*listens_until_, io::after(interval));
}

// One that has said goodbye after its statements expects them to run.
bool Connection::has_given_up() {
  constexpr Bytes terminate("X\0\0\0\4", 5);
  return link_.socket().has_peer_closed() && !link_.inbox().unread().ends_with(terminate);
}

void Connection::note_arrival(const Status& received) {
  const bool was_acknowledging = acknowledgement_.is_handed_over();
  if (was_acknowledging && !acknowledgements_.take_back(acknowledgement_)) responder_.finish_acknowledging();
  if (session_.activity().is_terminated()) [[unlikely]] {
    responder_.end(std::make_unique<sql::SqlError>(sql::termination_error()));
  } else if (received.ok()) {
    work_.emplace([this] {
      preload();
      session_.preload();
    });
    listens_until_.reset();
    prefetcher_.note_arrival();
    session_.note_arrival();
  } else if (!received.is(Code::timed_out)) {
    responder_.end(link_failure(received));
  } else if (was_acknowledging) {
    return;  // The deadline was that of AQ2.
  } else if (listens_until_ && io::now() < *listens_until_) {
    responder_.send_notifications();
  } else if (session_.has_only_prepared()) {
    session_.end_preparation();
  } else if (session_.is_in_transaction()) {
    responder_.end(failure(sqlstate::idle_in_transaction_session_timeout,
                           "terminating connection due to idle-in-transaction timeout"));
  } else {
    responder_.end(
        failure(sqlstate::idle_session_timeout, "terminating connection due to idle-session timeout"));
  }
}

void Connection::preload() const {
  preload_object(*this);
  const Bytes unread = link_.inbox().unread();
  spillway::preload(unread.data(), std::min(unread.size(), 1 * KiB));
  spillway::preload(MemoryContext::current().account, cache_line_bytes);
  prepared_.preload();
  link_.replies().preload();
}

// False if the next message is for handle().
bool Connection::run_pipeline() {
  if (settings_.client_encoding() != nullptr) return false;  // Its messages must be converted first.
  const Bytes unread = link_.inbox().unread();
  if (!unread.starts_with('B')) {
    if (unread.starts_with('P')) prefetcher_.keep_ahead(unread);
    return false;
  }
  const Bytes fetched = prefetcher_.fetched_part_of(unread);
  PipelineRunner runner(prepared_, fetched.empty() ? unread : fetched);
  if (!runner.has_taken_all()) prefetcher_.keep_ahead(unread);
  if (runner.is_empty()) return false;
  if (prefetcher_.fetched_part_of(unread).empty()) runner.fetch(session_);
  if (sql::Failure failed = runner.run(session_, responder_, link_.inbox())) [[unlikely]] {
    skip_to_sync(std::move(failed));
  }
  return true;
}

void Connection::handle(const Message& message) {
  if (message.type == 'S') {
    skipping_to_sync_ = false;
    if (sql::Failure failed = session_.sync()) responder_.send_commit_error(std::move(failed));
    return finish_round_trip(nullptr);
  }
  if (skipping_to_sync_) return;
  if (message.type == 'Q' || message.type == 'F') {
    // The client would take a refusal of both for the error of an earlier step, and expect only the Sync to
    // be answered.
    if (sql::Failure refusal = responder_.flush()) return skip_to_sync(std::move(refusal));
    if (message.type == 'Q') return simple_query(message.body);
    return finish_round_trip(
        failure(sqlstate::feature_not_supported, "the function call protocol is not supported"));
  }

  sql::Failure failed = step_of_extended_query(message);
  if (!failed && responder_.is_full()) failed = responder_.flush();
  if (failed) [[unlikely]] {
    skip_to_sync(std::move(failed));
  }
}

void Connection::skip_to_sync(sql::Failure failed) {
  skipping_to_sync_ = true;
  responder_.send_error(std::move(failed));
}

sql::Failure Connection::step_of_extended_query(const Message& message) {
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

void Connection::simple_query(Bytes body) {
  TextRequest request;
  if (!request.decode(body)) return finish_round_trip(malformed("Query"));
  prepared_.close_statement("");
  prepared_.close_portal("");
  if (request.text.size() > idle_query_capacity &&
      !has_memory_for(request.text.size(), MemoryNeed::refusable)) {
    return finish_round_trip(std::make_unique<sql::SqlError>(sql::out_of_memory_error()));
  }
  std::string converted;
  if (const sql::Encoding* encoding = settings_.client_encoding()) [[unlikely]] {
    if (sql::Failure failed = convert_text(*encoding, request.text, converted))
      return finish_round_trip(std::move(failed));
  }
  // A COPY among its statements reads on, over the bytes of this message.
  query_text_.assign(request.text);
  finish_round_trip(session_.query(query_text_));
  if (query_text_.capacity() > idle_query_capacity) std::string().swap(query_text_);
}

void Connection::finish_round_trip(sql::Failure failed) {
  if (failed) responder_.send_error(std::move(failed));
  if (responder_.has_ended()) return;
  // These two come before the wait for the log, while their memory is still in the processor's cache.
  prepared_.close_ended_portals();
  link_.inbox().shrink();
  if (!hand_over_acknowledgement()) responder_.send_ready();
}

// A client's time to be idle would have to count from a moment that the connection sleeps through.
bool Connection::hand_over_acknowledgement() {
  if (!link_.inbox().unread().empty() || settings_.idle_session_timeout().count() != 0) return false;
  if (session_.is_listening()) return false;
  const std::optional<LogPosition> position = responder_.prepare_acknowledgement();
  if (!position) return false;
  become_idle();
  acknowledgements_.add(acknowledgement_, *position);
  return true;
}

}  // namespace spillway::pgwire
