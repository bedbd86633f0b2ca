#include "pgwire/queries/acknowledgement_queue.h"

#include "base/preload.h"
#include "io/tasks/priority.h"
#include "io/tasks/task.h"
#include "pgwire/queries/deferred_answers.h"

namespace spillway::pgwire {

void AcknowledgementQueue::run(Database& database) {
  Transaction waiter(database, Confirmation::deferred);
  LogPosition durable{};
  io::set_hurried(true);  // Its clients can prepare their next requests while this worker runs the others'.
  while (!io::is_cancelled()) {
    if (io::recent_time() >= retry_at_) {
      retry_at_ = io::no_deadline;
      while (Entry* const entry = delayed_.first()) {
        remove(*entry);
        add(*entry);
      }
    }
    while (!held_.empty() && held_.first()->held_until_ <= io::recent_time()) add(*held_.first());
    if (waiting_.empty()) {
      const bool holds_none = held_.empty();
      const auto has_news = [&] { return !waiting_.empty() || held_.empty() != holds_none; };
      has_entries_
          .wait_until(holds_none ? retry_at_ : std::min(retry_at_, held_.first()->held_until_), has_news)
          .ignore();
    } else if (waiting_.first()->position_ <= durable) {
      if (!send_first()) durable = {};  // The lease has run out, and the next wait is for that.
    } else {
      waiter.depend_on(waiting_.first()->position_);
      if (waiter.confirm().ok()) {
        durable = waiter.durable_position();
        continue;
      }
      while (Entry* const entry = waiting_.first()) delay(*entry);
    }
  }
}

void AcknowledgementQueue::add(Entry& entry) {
  if (entry.list_ == &held_) remove(entry);
  if (entry.list_ != nullptr) return;
  entry.position_ = entry.answers_.awaited_position();
  entry.list_ = &waiting_;
  if (waiting_.empty()) has_entries_.notify();
  waiting_.push_back(entry);
}

void AcknowledgementQueue::hold(Entry& entry) {
  if (entry.list_ != nullptr) return;
  entry.held_until_ = io::recent_time() + longest_hold;
  entry.list_ = &held_;
  if (held_.empty() && waiting_.empty()) has_entries_.notify();
  held_.push_back(entry);
}

void AcknowledgementQueue::remove(Entry& entry) {
  if (entry.list_ != nullptr) std::exchange(entry.list_, nullptr)->erase(entry);
}

void AcknowledgementQueue::delay(Entry& entry) {
  remove(entry);
  entry.list_ = &delayed_;
  delayed_.push_back(entry);
  retry_at_ = std::min(retry_at_, io::after(between_retries));
}

// False if it could not confirm all that the entry has waited for. The next entry's state loads while the kernel sends.
bool AcknowledgementQueue::send_first() {
  Entry& entry = *waiting_.first();
  const LogPosition awaited = entry.position_;
  remove(entry);
  if (const Entry* next = waiting_.first()) {
    next->answers_.preload_for_sending();
    if (next->next != nullptr) preload(next->next, sizeof(DeferredAnswers));
  }
  DeferredAnswers& answers = entry.answers_;
  answers.send_confirmed();
  if (answers.has_backlog()) {
    delay(entry);
  } else if (!answers.empty()) {
    const bool has_moved_on = answers.first_awaited_position() > awaited;
    has_moved_on&& answers.expects_more() ? hold(entry) : add(entry);
    return has_moved_on;
  }
  return true;
}

}  // namespace spillway::pgwire
