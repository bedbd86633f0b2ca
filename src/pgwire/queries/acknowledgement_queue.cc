#include "pgwire/queries/acknowledgement_queue.h"

#include "base/check.h"
#include "io/tasks/task.h"
#include "pgwire/queries/responder.h"

namespace spillway::pgwire {

void AcknowledgementQueue::run(Database& database) {
  Transaction waiter(database, Confirmation::deferred);
  LogPosition durable{};
  // Unbounded: it waits for work, until it is cancelled.
  while (has_entries_.wait_until(io::no_deadline, [this] { return !waiting_.empty(); }).ok() &&
         !io::is_cancelled()) {
    if (waiting_.first()->position_ <= durable) {
      send_first();
      continue;
    }
    waiter.depend_on(waiting_.first()->position_);
    if (waiter.confirm().ok()) {
      durable = waiter.durable_position();
      continue;
    }
    while (Entry* const entry = waiting_.first()) {  // AQ2.
      waiting_.erase(*entry);
      entry->state_ = Entry::State::left_over;
    }
  }
}

void AcknowledgementQueue::add(Entry& entry, LogPosition position) {
  CHECK(std::exchange(entry.state_, Entry::State::waiting) == Entry::State::unused);
  entry.position_ = position;
  if (waiting_.empty()) has_entries_.notify();
  waiting_.push_back(entry);
}

bool AcknowledgementQueue::take_back(Entry& entry) {
  // The session's confirmation has had to wait after all, as when the lease has just run out.
  while (entry.state_ == Entry::State::sending) [[unlikely]] {
    // Unbounded: that wait has a deadline, and is cancelled when this task is.
    if (!has_sent_.wait(io::no_deadline).ok()) io::yield();
  }
  if (entry.state_ == Entry::State::waiting) waiting_.erase(entry);
  return std::exchange(entry.state_, Entry::State::unused) == Entry::State::sent;
}

// The next entry's state loads while the kernel sends for this one.
void AcknowledgementQueue::send_first() {
  Entry& entry = *waiting_.first();
  waiting_.erase(entry);
  if (const Entry* next = waiting_.first()) {
    next->responder_.preload_for_sending();
    if (next->next != nullptr) preload(next->next, sizeof(Entry) + sizeof(Responder));
  }
  entry.state_ = Entry::State::sending;
  entry.state_ = entry.responder_.try_to_acknowledge() ? Entry::State::sent : Entry::State::left_over;
  has_sent_.notify();
}

}  // namespace spillway::pgwire
