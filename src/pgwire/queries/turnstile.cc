#include "pgwire/queries/turnstile.h"

#include <utility>

namespace spillway::pgwire {

Turnstile::Pass::Pass(Turnstile& turnstile) : turnstile_(turnstile) {
  const io::Instant arrival = io::now();
  turnstile.take_back_expired_places(arrival);
  has_place_ = turnstile.free_places_.acquire(arrival + patience).ok();
  if (!has_place_) return;
  expires_ = io::after(patience);
  turnstile.passes_.push_back(*this);
}

void Turnstile::Pass::give_up_place() {
  if (!std::exchange(has_place_, false)) return;
  turnstile_.passes_.erase(*this);
  turnstile_.free_places_.release();
}

void Turnstile::take_back_expired_places(io::Instant now) {
  while (!passes_.empty() && passes_.first()->expires_ <= now) passes_.first()->give_up_place();
}

}  // namespace spillway::pgwire
