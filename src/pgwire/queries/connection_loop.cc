#include "pgwire/queries/connection_loop.h"

#include "base/preload.h"
#include "pgwire/wire/failures.h"

namespace spillway::pgwire {

// What a connection takes that has prepared a few statements and posts payments.
constexpr size_t promised_bytes = 20 * KiB;
constexpr size_t crowded_bytes = static_cast<size_t>(MemoryNeed::spillable);
constexpr io::Duration long_time_in_line = std::chrono::milliseconds(50);

// It waits on its own stack, of which it keeps a page or two, and works on a borrowed one.
std::optional<io::Deadline> ConnectionLoop::run(io::StackPool& stacks, txn::FetchQueue& fetches,
                                                std::optional<size_t>& kept_stack_bytes, Sleep* sleep) {
  sleep_ = sleep;
  connection_.greet();
  if (!kept_stack_bytes) kept_stack_bytes = io::shrink_own_stack();
  own_stack_.resize(*kept_stack_bytes);
  reserve_headroom();
  for (Status received;; received = receive()) {
    bool is_queued = false;
    const auto work = [&] {
      if (!std::exchange(is_queued, false)) {
        note_arrival(received);
        is_queued = received.ok() && pass_ && connection_.try_to_queue_record(fetches);
      }
      if (!is_queued) serve_requests();
    };
    do {
      if (is_queued) {
        pass_->set_waits_for_pages(true);
        connection_.await_pages();
        preload_object(*this);
        pass_->set_waits_for_pages(false);
      }
      if (!stacks.try_run(work)) work_on_own_stack(work);
    } while (is_queued);
    if (connection_.has_ended()) break;
    if (falls_asleep_) return idle_until_;
  }
  kept_stack_bytes.reset();
  connection_.say_farewell();
  if (session_.has_temporary_tables()) work_on_own_stack([this] { session_.close(); });
  return std::nullopt;
}

void ConnectionLoop::serve_requests() {
  while (connection_.serve_request()) {
  }
  if (!connection_.has_ended()) become_idle();
}

// Not inlined, or the frame that waits would grow by all that a request needs.
[[gnu::noinline]] void ConnectionLoop::work_on_own_stack(absl::FunctionRef<void()> work) {
  const bool had_headroom = headroom_.bytes() > 0;
  headroom_.resize(0);  // This is a use of what it was promised.
  own_stack_.resize(io::widen_own_stack());
  work();
  own_stack_.resize(io::shrink_own_stack());
  if (had_headroom) reserve_headroom();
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
  if (session_.status() == sql::TransactionStatus::idle) pass_.reset();
  if (pass_) pass_->set_waits_for_client(true);
  if (link_.inbox().unread().empty()) session_.end_request();
  work_.reset();
  if (!session_.is_in_transaction() && MemoryAccount::bytes_of_process() > crowded_bytes) [[unlikely]] {
    connection_.release_buffers();
  }
  if (headroom_.bytes() > 0) reserve_headroom();
}

Status ConnectionLoop::receive() {
  const std::chrono::milliseconds patience = connection_.patience();
  const bool begins_transaction = session_.status() == sql::TransactionStatus::idle;
  awaits_log_ = connection_.has_deferred_answers();
  const io::Deadline deadline = awaits_log_             ? io::recent_time() + AcknowledgementQueue::patience
                                : patience.count() == 0 ? io::no_deadline
                                                        : io::after(patience);
  RETURN_IF_ERROR(link_.receive(session_.is_listening() ? next_look_for_notifications(deadline)
                                : sleep_ != nullptr     ? time_to_fall_asleep(deadline)
                                                        : deadline));
  session_.begin_request();
  // An open transaction never queues, since it may have locks for which those inside are waiting.
  if (begins_transaction) {
    await_turn();
  } else {
    session_.note_arrival_within_transaction();
  }
  if (pass_) pass_->set_waits_for_client(false);
  connection_.preload();
  // A pipeline needs the rest only after its pages have come.
  if (link_.inbox().unread().starts_with('B')) {
    session_.preload_for_fetch();
  } else {
    session_.preload();
  }
  // Under overload many clients give up, and their work would keep the others waiting until those give up
  // too.
  if (begins_transaction && pass_->time_in_line() > long_time_in_line && has_given_up()) [[unlikely]] {
    turnstile_.abandoned.add();
    return error(Code::unavailable, "the client has gone");
  }
  return {};
}

io::Deadline ConnectionLoop::time_to_fall_asleep(io::Deadline end_of_patience) {
  if (std::exchange(has_tried_to_sleep_, false)) return std::exchange(idle_until_, std::nullopt).value();
  if (session_.is_in_transaction()) return end_of_patience;
  const io::Deadline due = io::recent_time() + sleep_->patience();
  if (due < end_of_patience && !awaits_log_) idle_until_ = end_of_patience;
  return std::min(due, end_of_patience);
}

void ConnectionLoop::await_turn() {
  const std::chrono::milliseconds timeout = connection_.settings().limits().timeout;
  const auto is_cancelled = [this] {
    return session_.activity().has_cancel_request() || session_.activity().is_terminated();
  };
  pass_.emplace(turnstile_, timeout, is_cancelled, connection_.settings().queue_timeout());
  if (timeout.count() > 0) session_.note_time_in_line(pass_->time_in_line());
  session_.note_turn(pass_->is_refused());
  connection_.note_crowd(turnstile_.taken_places());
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
    idle_until_.reset();
    connection_.note_arrival();
  } else if (!received.is(Code::timed_out)) {
    connection_.end(link_failure(received));
  } else if (awaits_log_) {
    connection_.send_answers();  // The deadline was that of AQ2.
  } else if (idle_until_) {
    has_tried_to_sleep_ = true;
    falls_asleep_ = link_.is_at_rest() && connection_.is_at_rest() && sleep_->is_possible();
  } else if (listens_until_ && io::now() < *listens_until_) {
    connection_.send_notifications();
  } else {
    connection_.note_silence();
  }
}

}  // namespace spillway::pgwire
