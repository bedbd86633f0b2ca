#include "pgwire/login/login_queue.h"

#include <algorithm>

#include "base/check.h"
#include "io/tasks/task.h"

namespace spillway::pgwire {
namespace {

constexpr size_t most_places = 512;
constexpr size_t most_seen_off_in_a_turn = 16;
// Nothing announces that the worker has less to do, or that a caller has hung up.
constexpr io::Duration time_between_looks = std::chrono::milliseconds(1);

}  // namespace

void LoginQueue::add(std::unique_ptr<io::Socket> socket) {
  {
    const std::scoped_lock lock(mutex_);
    callers_.push_back({std::move(socket), io::now()});
  }
  changed_.wake();
}

Status LoginQueue::await_turn(absl::FunctionRef<WorkerLoad()> load) {
  while (!io::is_cancelled()) {
    io::yield();  // The login that began last is counted only once it has run.
    changed_.reset();
    if (!see_off_those_who_have_gone()) continue;
    const bool has_callers = !is_empty();
    if (has_callers && may_begin_login(load())) return {};
    // Unbounded: it waits for callers, until it is cancelled.
    changed_.wait(has_callers ? io::after(time_between_looks) : io::no_deadline).ignore();
  }
  return {Code::cancelled, "cancelled"};
}

bool LoginQueue::may_begin_login(const WorkerLoad& load) {
  const io::Instant now = io::now();
  for (; !taken_places_.empty() && taken_places_.front().since + lease <= now; taken_places_.pop_front()) {
    if (last_end_ < taken_places_.front().since) places_ = std::min(places_ + 1, most_places);  // LQ2.
  }
  return load.ready_logins < most_ready_logins + load.other_long_work && taken_places_.size() < places_ &&
         (!load.is_overloaded || now >= last_beginning_ + time_between_logins_under_overload);
}

io::Instant LoginQueue::oldest_arrival() const {
  const std::scoped_lock lock(mutex_);
  return callers_.front().arrival;
}

LoginQueue::Admission LoginQueue::take_next() {
  const bool is_in_order = io::now() < oldest_arrival() + long_wait;
  return admit(is_in_order || turns_ % turns_for_each_of_the_oldest == 0 ? End::oldest
                                                                         : End::newest);  // LQ3.
}

void LoginQueue::end_turn(Turn turn) {
  std::erase_if(taken_places_, [&](const Place& place) { return place.turn == turn; });
  places_ = fewest_places;
  last_end_ = io::now();
  changed_.wake();
}

bool LoginQueue::is_empty() const {
  const std::scoped_lock lock(mutex_);
  return callers_.empty();
}

bool LoginQueue::has_oldest_gone() const {
  std::unique_lock lock(mutex_);
  if (callers_.empty() || io::now() < callers_.front().arrival + long_wait) return false;
  const io::Socket& socket = *callers_.front().socket;  // Only this task takes it away.
  lock.unlock();
  return socket.has_peer_closed();
}

bool LoginQueue::see_off_those_who_have_gone() {
  for (size_t count = 0; count < most_seen_off_in_a_turn; ++count) {
    if (!has_oldest_gone()) return true;
    see_off_(remove(End::oldest));
  }
  return false;
}

std::unique_ptr<io::Socket> LoginQueue::remove(End end) {
  const std::scoped_lock lock(mutex_);
  CHECK(!callers_.empty());
  std::unique_ptr<io::Socket> socket =
      std::move((end == End::oldest ? callers_.front() : callers_.back()).socket);
  end == End::oldest ? callers_.pop_front() : callers_.pop_back();
  return socket;
}

LoginQueue::Admission LoginQueue::admit(End end) {
  last_beginning_ = io::now();
  const Turn turn{turns_++};
  taken_places_.push_back({turn, last_beginning_});
  return {remove(end), turn};
}

}  // namespace spillway::pgwire
