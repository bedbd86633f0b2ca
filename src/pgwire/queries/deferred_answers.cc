#include "pgwire/queries/deferred_answers.h"

#include "base/memory_account.h"
#include "base/preload.h"
#include "base/units.h"

namespace spillway::pgwire {
namespace {

struct Limits {
  size_t requests;
  size_t bytes;
};

constexpr Limits usual_limits{256, 32 * KiB};
constexpr Limits limits_without_memory{8, 1 * KiB};
constexpr size_t idle_requests = 64;

}  // namespace

void DeferredAnswers::add(sql::Dependency dependency, bool reports_settings) {
  Replies& latest = transport_.replies();
  if (empty()) {
    last_progress_ = io::recent_time();
    AcknowledgementQueue::remove(entry_);  // It may still be delayed for a backlog that has left since.
  }
  requests_.push_back({session_->defer_answer(dependency), prepared_->mark(),
                       static_cast<uint32_t>(latest.bytes().size()), reports_settings});
  if (replies_.bytes().empty()) {
    replies_.swap(latest);
  } else {
    replies_.append(latest.bytes());
    latest.clear();
  }
  latest.shrink();
  expects_more() ? queue_.hold(entry_) : queue_.add(entry_);
}

bool DeferredAnswers::is_full() const {
  const auto reaches = [this](Limits limits) {
    return requests_.size() >= limits.requests || replies_.bytes().size() >= limits.bytes;
  };
  return has_backlog() || reaches(usual_limits) ||
         (!empty() && io::recent_time() - last_progress_ >= AcknowledgementQueue::patience) ||
         (reaches(limits_without_memory) &&
          MemoryAccount::bytes_of_process() > static_cast<size_t>(MemoryNeed::spillable));
}

bool DeferredAnswers::may_be_refused() const {
  for (size_t count = requests_.size(); count > 0; --count) {
    if (const auto& receipt = requests_[count - 1].answer.receipt) return !receipt->has_commit();
  }
  return false;
}

LogPosition DeferredAnswers::awaited_position() const {
  for (size_t count = requests_.size(); count > 0; --count) {
    if (const auto& receipt = requests_[count - 1].answer.receipt) return LogPosition{raw(receipt->seen)};
  }
  return {};
}

LogPosition DeferredAnswers::first_awaited_position() const {
  if (empty() || !requests_.front().answer.receipt) return {};
  return LogPosition{raw(requests_.front().answer.receipt->seen)};
}

void DeferredAnswers::send_confirmed() { send_first(0); }

// So many are confirmed already. It sends whatever else is.
void DeferredAnswers::send_first(size_t count) {
  while (count < requests_.size() && session_->try_to_confirm(requests_[count].answer)) ++count;
  if (count == 0) {
    if (has_backlog()) transport_.post({});
    return;
  }
  size_t bytes = 0;
  for (const Request& request : std::span(requests_).first(count)) bytes += request.bytes;
  prepared_->note_replies_sent(requests_[count - 1].closings);
  requests_.erase(requests_.begin(), requests_.begin() + count);
  last_progress_ = io::recent_time();
  if (empty() && awaits_client_) session_->show_idle();
  transport_.post(replies_.bytes().substr(0, bytes));
  replies_.keep_last(replies_.bytes().size() - bytes);
  if (empty()) drop_all();
}

sql::Failure DeferredAnswers::confirm_all() {
  AcknowledgementQueue::remove(entry_);  // It must not take the one for which this task waits.
  send_confirmed();
  while (!empty()) {
    if (sql::Failure refusal = session_->confirm(requests_.front().answer)) return refusal;
    send_first(1);
  }
  return nullptr;
}

DeferredAnswers::Losses DeferredAnswers::refuse_all(const sql::SqlError& refusal,
                                                    const sql::Encoding* encoding) {
  Losses losses;
  Replies answers;
  Bytes rest = replies_.bytes();
  bool has_failed_block = false;
  bool has_told_block = false;  // Its error has gone to a statement that does work.
  for (const Request& request : requests_) {
    const Bytes own = rest.substr(0, request.bytes);
    rest.remove_prefix(own.size());
    const auto status = static_cast<sql::TransactionStatus>(own.back());
    const bool is_in_block = status != sql::TransactionStatus::idle;
    const Bytes before_ready = own.substr(0, own.size() - Replies::ready_for_query_bytes);
    // DA3. But behind the error of its block, a ROLLBACK TO must not seem to have succeeded.
    const bool is_refused = request.answer.receipt || request.answer.profile ||
                            (has_failed_block && is_in_block && !before_ready.empty());
    if (is_refused) {
      answers.report(Severity::error, refusal, encoding);
    } else {
      answers.append(before_ready);
    }
    has_failed_block = is_in_block && (has_failed_block || is_refused);
    has_told_block = is_in_block && (has_told_block || request.answer.receipt);
    answers.ready_for_query(has_failed_block ? sql::TransactionStatus::failed : status);
    losses.block = is_in_block && !has_told_block;
    losses.settings |= request.reports_settings;
  }
  drop_all();
  transport_.post(answers.bytes());
  return losses;
}

void DeferredAnswers::drop_all() {
  AcknowledgementQueue::remove(entry_);
  requests_.erase(requests_.begin(), requests_.end());  // Unlike clear(), it keeps the room.
  if (requests_.capacity() > idle_requests) requests_.shrink_to_fit();
  replies_.clear();
  replies_.shrink();
  // Its connection may be waiting for its next turn already, and would keep them until then.
  if (MemoryAccount::is_process_crowded()) release_buffers();
}

void DeferredAnswers::preload_for_sending() const {
  preload(&transport_, 3 * cache_line_bytes);
  preload_object(*prepared_);
  replies_.preload();
  session_->preload_for_confirm();
}

void DeferredAnswers::release_buffers() {
  requests_.shrink_to_fit();
  if (empty()) Replies().swap(replies_);
}

}  // namespace spillway::pgwire
