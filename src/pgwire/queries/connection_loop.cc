#include "pgwire/queries/connection_loop.h"

#include "base/preload.h"
#include "pgwire/wire/failures.h"

namespace spillway::pgwire {

// What a connection takes that has prepared a few statements and posts payments.
constexpr size_t promised_bytes = 20 * KiB;
// Up to this, all connections together may keep their buffers however long they are idle.
constexpr size_t negligible_bytes = 32 * MiB;
constexpr io::Duration life_of_idle_buffers = std::chrono::seconds(1);
constexpr io::Duration long_time_in_line = std::chrono::milliseconds(50);

namespace {

// Unlike the status that the client is told, this is false between an Execute and its Sync.
bool is_between_transactions(const sql::Session& session) {
  return !session.is_in_transaction() && session.status() == sql::TransactionStatus::idle;
}

}  // namespace

// It waits on its own stack, of which it keeps a page or two, and works on a borrowed one.
void ConnectionLoop::run(txn::FetchQueue& fetches) {
  connection_.greet();
  own_stack_.resize(io::shrink_own_stack());
  reserve_headroom();
  for (Status received;; received = receive()) {
    if (received.is(Code::timed_out) && !may_wait_for_log()) [[unlikely]] {
      continue;
    }
    bool is_queued = false;
    const auto begin = [&] {
      is_queued = received.ok() && pass_ && connection_.try_to_queue_record(fetches);
      if (!is_queued) serve_requests();
    };
    work_on_some_stack([&] {
      note_arrival(received);
      begin();
    });
    if (is_queued && !await_pages()) [[unlikely]] {
      work_on_some_stack(begin);
      if (is_queued) connection_.await_pages();
    }
    if (is_queued) work_on_some_stack([this] { serve_requests(); });
    client_.end();
    if (connection_.has_ended()) break;
  }
  connection_.say_farewell();
  if (session_.has_temporary_tables()) work_on_own_stack([this] { session_.close(); });
}

// When the log stalls, every connection with an answer outstanding wants to wait for it on a stack (AQ2). One that
// has no memory for that looks again later. Its answers leave without it once they are confirmed.
bool ConnectionLoop::may_wait_for_log() {
  return !connection_.has_deferred_answers() || session_.activity().is_terminated() ||
         client_.try_to_begin(Admission::Kind::begun);
}

void ConnectionLoop::serve_requests() {
  while (connection_.serve_request()) {
  }
  if (!connection_.has_ended()) become_idle();
}

void ConnectionLoop::work_on_some_stack(absl::FunctionRef<void()> work) {
  if (!client_.try_to_run_on_borrowed_stack(work)) work_on_own_stack(work);
}

// Not inlined, or the frame that waits would grow by all that a request needs.
[[gnu::noinline]] void ConnectionLoop::work_on_own_stack(absl::FunctionRef<void()> work) {
  const bool had_headroom = headroom_.bytes() > 0;
  headroom_.resize(0);  // This is a use of what it was promised.
  own_stack_.resize(io::widen_own_stack());
  work();
  own_stack_.resize(io::shrink_own_stack());
  if (had_headroom) reserve_headroom();
  MemoryContext::current().account->settle();  // Or the process would go on counting the wide stack (MA4).
}

// Otherwise a storm of logins would fill the memory with connections that have yet to prepare anything (N4).
void ConnectionLoop::reserve_headroom() {
  MemoryAccount* const account = MemoryContext::current().account;
  if (account == nullptr) return;
  const size_t used_bytes = account->used_bytes() - headroom_.bytes() - link_.unseen_bytes();
  const size_t headroom_bytes = promised_bytes - std::min(promised_bytes, used_bytes);
  if (headroom_bytes == headroom_.bytes()) return;
  headroom_.resize(headroom_bytes);
  account->settle();
  account->is_overdrawn(0);  // From now on only growth counts.
}

void ConnectionLoop::become_idle() {
  if (is_between_transactions(session_)) pass_.reset();
  if (pass_) pass_->set_waits_for_client(true);
  if (link_.inbox().unread().empty()) session_.end_request();
  work_.reset();
  if (MemoryAccount::is_process_crowded()) [[unlikely]] {
    connection_.release_buffers();
  }
  if (headroom_.bytes() > 0) reserve_headroom();
}

Status ConnectionLoop::receive() {
  const std::chrono::milliseconds patience = connection_.patience();
  const bool begins_transaction = is_between_transactions(session_);
  awaits_log_ = connection_.has_deferred_answers();
  const io::Deadline deadline = awaits_log_             ? io::recent_time() + AcknowledgementQueue::patience
                                : patience.count() == 0 ? io::no_deadline
                                                        : io::after(patience);
  RETURN_IF_ERROR(await_client(session_.is_listening() ? next_look_for_notifications(deadline) : deadline));
  session_.begin_request();
  // An open transaction never queues, since it may have locks for which those inside are waiting.
  if (begins_transaction) {
    await_turn();
  } else {
    session_.note_arrival_within_transaction();
  }
  if (pass_) pass_->set_waits_for_client(false);
  const Admission::Kind kind = begins_transaction ? Admission::Kind::fresh : Admission::Kind::begun;
  if (!client_.try_to_begin(kind)) await_memory(kind);
  connection_.preload();
  // A pipeline needs the rest only after its pages have come.
  if (link_.inbox().unread().starts_with('B')) {
    session_.preload_for_fetch();
  } else {
    session_.preload();
  }
  // Under overload many clients give up, and their work would keep the others waiting until those give up
  // too.
  if (begins_transaction && time_in_lines_ > long_time_in_line && has_given_up()) [[unlikely]] {
    turnstile_.abandoned.add();
    return error(Code::unavailable, "the client has gone");
  }
  return {};
}

// What a burst has made it take comes back once the client has been silent for a moment.
Status ConnectionLoop::await_client(io::Deadline deadline) {
  const bool has_much =
      MemoryContext::current().account->used_bytes() > promised_bytes + link_.unseen_bytes();
  const io::Deadline end_of_burst = io::recent_time() + life_of_idle_buffers;
  if (has_much && end_of_burst < deadline && MemoryAccount::bytes_of_process() > negligible_bytes &&
      !session_.is_in_transaction()) {
    if (Status received = link_.receive(end_of_burst); !received.is(Code::timed_out)) return received;
    work_on_some_stack([this] { connection_.release_buffers(); });
  }
  return link_.receive(deadline);
}

bool ConnectionLoop::is_interrupted() const {
  return session_.activity().has_cancel_request() || session_.activity().is_terminated();
}

void ConnectionLoop::await_turn() {
  const std::chrono::milliseconds timeout = connection_.settings().limits().timeout;
  pass_.emplace(
      turnstile_, timeout, [this] { return is_interrupted(); }, connection_.settings().queue_timeout());
  time_in_lines_ = pass_->time_in_line();
  if (timeout.count() > 0) session_.note_time_in_line(time_in_lines_);
  session_.note_turn(pass_->is_refused());
  connection_.note_crowd(turnstile_.taken_places());
}

// False if the record has been dropped for a long wait, and must be fetched again.
bool ConnectionLoop::await_pages() {
  pass_->set_waits_for_pages(true);
  connection_.await_pages();
  preload_object(*this);
  pass_->set_waits_for_pages(false);
  // Thousands may have come so far while a memory node was silent, and each wants a stack next.
  const bool is_contended = !Admission::is_memory_plentiful() && connection_.wants_contended_row();
  const Admission::Kind kind = is_contended ? Admission::Kind::contended : Admission::Kind::begun;
  if (client_.try_to_begin(kind)) [[likely]] {
    return true;
  }
  if (is_contended) {
    connection_.drop_record();
    client_.end();
  }
  await_memory(kind);
  return !is_contended;
}

[[gnu::noinline]] void ConnectionLoop::await_memory(Admission::Kind kind) {
  const sql::Settings& settings = connection_.settings();
  const bool is_in_transaction = !is_between_transactions(session_);
  // These need no memory: they only report something, or leave.
  if (link_.inbox().unread().starts_with('X') || (!is_in_transaction && pass_->is_refused())) return;
  const io::Instant since = io::now() - (is_in_transaction ? io::Duration() : time_in_lines_);
  const auto end_of = [&](io::Duration time) {
    // Unbounded: the line moves (AD3).
    return time > io::Duration() && !is_in_transaction ? since + time : io::no_deadline;
  };
  const bool is_let_in = client_.await_memory(
      kind, {since, end_of(settings.limits().timeout), end_of(settings.queue_timeout()), is_in_transaction},
      [this] { return is_interrupted() || session_.is_waited_for(); });
  if (is_in_transaction) return;
  time_in_lines_ = io::now() - since;
  if (settings.limits().timeout.count() > 0) session_.note_time_in_line(time_in_lines_);
  session_.note_turn(!is_let_in);
}

// A listener looks for itself, so that no commit has to wake anybody.
io::Deadline ConnectionLoop::next_look_for_notifications(io::Deadline end_of_patience) {
  constexpr auto interval = std::chrono::milliseconds(10);
  if (session_.is_in_transaction()) return end_of_patience;
  if (!listens_until_) listens_until_ = end_of_patience;
  return std::min(*listens_until_, io::after(interval));
}

// One that has said goodbye after its statements expects them to run.
bool ConnectionLoop::has_given_up() {
  constexpr Bytes terminate("X\0\0\0\4", 5);
  return link_.has_gone() && !link_.inbox().unread().ends_with(terminate);
}

void ConnectionLoop::note_arrival(const Status& received) {
  if (session_.activity().is_terminated()) [[unlikely]] {
    connection_.end(std::make_unique<sql::SqlError>(session_.activity().termination_error()));
  } else if (received.ok()) {
    work_.emplace([this] {
      preload_object(*this);
      connection_.preload();
      session_.preload();
    });
    listens_until_.reset();
    connection_.note_arrival();
  } else if (!received.is(Code::timed_out)) {
    connection_.end(link_failure(received));
  } else if (awaits_log_) {
    connection_.send_answers();  // The deadline was that of AQ2.
  } else if (listens_until_ && io::now() < *listens_until_) {
    connection_.send_notifications();
  } else {
    connection_.note_silence();
  }
}

}  // namespace spillway::pgwire
