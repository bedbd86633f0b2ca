#include "txn/engine/contention_limiter.h"

#include <algorithm>
#include <mutex>

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

// Busy workers do as well with far less. But while they wait for clients, a few more batches still gain.
constexpr double best_waiting_share = 0.7;
constexpr size_t fewest_places = 4;
constexpr io::Duration review_interval = 2ms;
// A review that comes later than this cannot tell what has happened meanwhile.
constexpr io::Duration longest_review_interval = 20ms;
// What a new batch does to the others shows only after about a stay, so that sets the pace of all changes.
constexpr io::Duration shortest_usual_stay = 10ms;
constexpr io::Duration longest_usual_stay = 500ms;
constexpr int stays_in_the_average = 16;
constexpr int stays_of_patience = 4;
constexpr uint8_t most_votes = 3;
constexpr size_t largest_surplus = 1 << 20;

}  // namespace

ContentionLimiter::ContentionLimiter(size_t workers)
    : fewest_places_(static_cast<double>(std::max(fewest_places, workers))),
      places_(static_cast<double>(first_places_per_worker * workers)),
      usual_stay_(shortest_usual_stay) {}

void ContentionLimiter::learn(TransactionKind kind, size_t locks) {
  std::atomic<uint8_t>& votes = votes_of(kind);
  const uint8_t before = votes.load(std::memory_order_relaxed);
  const int after = std::clamp(before + (locks >= locks_of_a_batch ? 1 : -1), 0, int{most_votes});
  if (after != before) votes.store(static_cast<uint8_t>(after), std::memory_order_relaxed);
}

void ContentionLimiter::Place::take_at_once() {
  const std::lock_guard guard(limiter_.latch_);
  limiter_.admit(*this, io::now());
}

// The first in the line makes the reviews. The others wake only now and then, for CL4.
void ContentionLimiter::Place::await(const Interrupt& interrupt, absl::FunctionRef<bool()> is_waited_for) {
  const io::Instant start = io::now();
  std::unique_lock guard(limiter_.latch_);
  if (limiter_.line_.empty()) {
    limiter_.review(start);
    if (static_cast<double>(limiter_.holder_count_) < limiter_.places_) return limiter_.admit(*this, start);
    limiter_.moved_at_ = start;
  }
  state_ = State::in_line;
  limiter_.line_.push_back(*this);
  while (state_ == State::in_line) {
    const io::Duration pause = limiter_.line_.first() == this ? review_interval : least_patience;
    locker_.wakeup.reset();
    guard.unlock();
    if (interrupt.check().ok())
      locker_.wakeup.wait(std::min(io::after(pause), interrupt.deadline())).ignore();
    const io::Instant now = io::now();
    const bool is_interrupted = !interrupt.check().ok();
    const bool is_in_the_way = now - start >= least_patience && is_waited_for();
    guard.lock();
    if (state_ != State::in_line) break;
    if (is_interrupted || is_in_the_way) limiter_.leave_line(*this);
    if (is_in_the_way) limiter_.admit(*this, now);
    limiter_.review(now);
  }
  limiter_.wait_time_.record(io::now() - start);
}

ContentionLimiter::Place::~Place() {
  const std::lock_guard guard(limiter_.latch_);
  if (state_ == State::outside) return;
  CHECK(state_ != State::in_line);
  const io::Instant now = io::now();
  limiter_.moved_at_ = now;
  limiter_.next_surplus_ = 1;
  if (state_ == State::lapsed) return;
  const io::Duration stay = std::clamp(now - since_, shortest_usual_stay, longest_usual_stay);
  limiter_.usual_stay_ += (stay - limiter_.usual_stay_) / stays_in_the_average;
  limiter_.holders_.erase(*this);
  --limiter_.holder_count_;
  limiter_.let_in(now);
}

void ContentionLimiter::admit(Place& place, io::Instant now) {
  place.state_ = Place::State::holding;
  place.since_ = now;
  holders_.push_back(place);
  ++holder_count_;
}

void ContentionLimiter::leave_line(Place& place) {
  const bool was_first = line_.first() == &place;
  line_.erase(place);
  place.state_ = Place::State::outside;
  if (was_first && !line_.empty()) line_.first()->locker_.wakeup.wake();
}

void ContentionLimiter::let_in(io::Instant now, size_t beyond_places) {
  const double bound = places_ + static_cast<double>(beyond_places);
  while (!line_.empty() && static_cast<double>(holder_count_) < bound) {
    Place& next = *line_.first();  // CL2.
    leave_line(next);
    admit(next, now);
    next.locker_.wakeup.wake();
  }
}

io::Duration ContentionLimiter::patience() const {
  return std::max(least_patience, stays_of_patience * usual_stay_);
}

// Those who have been asleep for too long are no longer holders afterwards (CL5).
size_t ContentionLimiter::count_waiting_holders(io::Instant now, bool has_watched) {
  size_t waiting = 0;
  for (Place* next = holders_.first(); next != nullptr;) {
    Place& place = *std::exchange(next, next->next);
    const bool is_asleep = place.locker_.worker.load(std::memory_order_relaxed) == Locker::asleep;
    if (!is_asleep || !has_watched) place.asleep_since_.reset();
    if (is_asleep && !place.asleep_since_) place.asleep_since_ = now;
    if (is_asleep && now - *place.asleep_since_ >= patience()) {
      place.state_ = Place::State::lapsed;
      holders_.erase(place);
      --holder_count_;
    } else if (is_asleep || place.is_queued_.load(std::memory_order_relaxed)) {
      ++waiting;
    }
  }
  return waiting;
}

void ContentionLimiter::review(io::Instant now) {
  const io::Duration elapsed = now - reviewed_at_;
  if (elapsed < review_interval) return;
  reviewed_at_ = now;
  const auto waiting = static_cast<double>(count_waiting_holders(now, elapsed < least_patience));
  const auto holders = static_cast<double>(holder_count_);
  // CL1. With nobody waiting, they more than double in a stay.
  const double pull = waiting == 0 ? 1 : best_waiting_share - waiting / holders;
  const double stays =
      std::chrono::duration<double>(std::min(elapsed, longest_review_interval)) / usual_stay_;
  if (pull < 0) {
    places_ = std::max(std::min(places_, holders) * (1 + pull * stays), fewest_places_);
  } else if (!line_.empty() && holders >= places_) {
    places_ *= 1 + pull * stays;
  }
  size_t surplus = 0;
  if (!line_.empty() && now - moved_at_ >= patience()) {  // CL5.
    moved_at_ += least_patience;
    surplus = next_surplus_ = std::min(2 * next_surplus_, largest_surplus);
  }
  let_in(now, surplus);
}

void ContentionLimiter::report(MetricsVisitor& visitor) const {
  visitor.histogram("batch_admission_wait_seconds",
                    "Time that transactions of many rows waited to begin, while others waited for locks",
                    wait_time_);
  const double places = [this] {
    const std::lock_guard guard(latch_);
    return places_;
  }();
  visitor.gauge("batch_places", "Transactions of many rows that may be under way at once", places);
}

}  // namespace spillway::txn
