#include "pgwire/queries/turnstile.h"

#include <algorithm>
#include <utility>

#include "base/preload.h"
#include "io/tasks/task.h"

namespace spillway::pgwire {
namespace {

constexpr io::Duration review_interval = std::chrono::milliseconds(2);
// A worker is busy if a task that becomes ready waits this long for it.
constexpr io::Duration busy_delay = std::chrono::microseconds(150);
constexpr io::Duration time_between_calls = std::chrono::milliseconds(200);
constexpr io::Duration time_between_tries_to_refuse = std::chrono::milliseconds(50);
constexpr uint8_t weight_of_a_conversation = 3;
constexpr size_t fewest_added_places = 8;

}  // namespace

Turnstile::Pass::Pass(Turnstile& turnstile, io::Duration timeout, const std::function<bool()>& is_cancelled,
                      io::Duration queue_timeout)
    : turnstile_(turnstile), since_(io::now()) {
  if (turnstile.line_.empty() && turnstile.has_free_place()) [[likely]] {
    take_place(since_);
  } else {
    // Unbounded: the reviewer keeps the line moving (G2).
    const auto end_of = [this](io::Duration time) {
      return time > io::Duration() ? since_ + time : io::no_deadline;
    };
    wait_in_line(end_of(timeout), end_of(queue_timeout), is_cancelled);
  }
}

Turnstile::Pass::~Pass() {
  give_up_place();
  turnstile_.let_in();
}

void Turnstile::Pass::wait_in_line(io::Deadline deadline, io::Deadline refusal,
                                   const std::function<bool()>& is_cancelled) {
  Turnstile& turnstile = turnstile_;
  turnstile.line_.push_back(*this);
  if (turnstile.reviewer_ == nullptr) turnstile.reviewer_ = this;
  while (state_ == State::in_line && !io::is_cancelled()) {
    const Status called =
        called_.wait(turnstile.reviewer_ == this ? io::after(review_interval) : std::min(deadline, refusal));
    called_.reset();
    if (called.is(Code::timed_out) && turnstile.reviewer_ == this) turnstile.review_places();
    if (state_ != State::in_line) break;
    const io::Instant now = io::now();
    if (now >= deadline || (is_cancelled && is_cancelled())) break;  // G5.
    if (now < refusal) continue;
    is_refused_ = turnstile.may_refuse(since_, now);
    if (is_refused_) break;
    refusal = std::min(now + time_between_tries_to_refuse, since_ + latest_refusal);
  }
  if (state_ == State::in_line) {
    turnstile.line_.erase(*this);
    state_ = State::without_place;
    time_in_line_ = io::now() - since_;
  }
  if (turnstile.reviewer_ != this) return;
  turnstile.reviewer_ = turnstile.line_.empty() ? nullptr : turnstile.line_.last();
  if (turnstile.reviewer_ != nullptr) turnstile.reviewer_->called_.wake();
}

void Turnstile::Pass::take_place(io::Instant now) {
  time_in_line_ = now - std::exchange(since_, now);
  state_ = State::working;
  ++turnstile_.taken_;
  turnstile_.passes_.push_back(*this);
}

void Turnstile::Pass::set_waits_for_client(bool waits) {
  if (state_ != (waits ? State::working : State::waiting_for_client)) return;
  state_ = waits ? State::waiting_for_client : State::working;
  if (waits) {
    turnstile_.taken_ += weight_of_a_conversation - std::exchange(weight_, weight_of_a_conversation);
    turnstile_.waiting_for_client_ += weight_;
  } else {
    turnstile_.waiting_for_client_ -= weight_;
  }
}

void Turnstile::Pass::give_up_place() {
  set_waits_for_client(false);
  if (std::exchange(state_, State::without_place) != State::working) return;
  turnstile_.passes_.erase(*this);
  turnstile_.taken_ -= weight_;
}

void Turnstile::let_in() {
  if (line_.empty()) [[likely]] {
    // Nobody reviews them now, so the places that were added go as they fall free.
    if (added_places_ > 0 && has_free_place()) --added_places_;
    return;
  }
  for (const io::Instant now = io::now(); !line_.empty() && has_free_place();) {
    Pass& next = *line_.first();
    line_.erase(next);
    next.take_place(now);
    next.called_.wake();
  }
  if (!line_.empty()) preload_object(*line_.first());
}

bool Turnstile::may_refuse(io::Instant waits_since, io::Instant now) {
  if (now < waits_since + latest_refusal) {  // G6.
    if (refusals_paid_until_ >= now + refusals_at_once * time_between_refusals) return false;
    refusals_paid_until_ = std::max(refusals_paid_until_, now) + time_between_refusals;
  }
  refused.add();
  return true;
}

// Each review is one sample of whether the worker is idle. The steps balance when one in nine finds it so.
void Turnstile::review_places_for_misses(bool is_idle) {
  constexpr size_t step_up = 16;
  constexpr size_t step_down = 2;
  const size_t most = std::clamp(room_in_cache_, places, most_places_with_misses) - places;
  if (!is_idle) {
    places_for_misses_ -= std::min(places_for_misses_, step_down);
  } else if (!has_free_place() && std::cmp_greater(2 * waiting_for_pages_, taken_)) {
    places_for_misses_ = std::min(places_for_misses_ + step_up, most);
  }
}

void Turnstile::review_places() {
  const io::Instant asked = io::now();
  io::yield();
  const io::Instant now = io::now();
  while (!passes_.empty() && passes_.first()->since_ + patience <= now) passes_.first()->give_up_place();
  const bool is_line_stuck = !line_.empty() && line_.first()->since_ + patience <= now;
  if (now - asked < busy_delay && (is_line_stuck || taken_ - waiting_for_client_ < places)) {
    if (!has_free_place()) added_places_ += std::max(fewest_added_places, added_places_ / 8);
  } else {
    added_places_ = added_places_ * 3 / 4;
  }
  review_places_for_misses(now - asked < busy_delay);
  let_in();
  if (!is_line_stuck || now < next_call_) return;
  next_call_ = now + time_between_calls;
  for (Pass* pass = line_.first(); pass != nullptr && pass->since_ + time_between_calls <= now;
       pass = pass->next)
    pass->called_.wake();
}

}  // namespace spillway::pgwire
