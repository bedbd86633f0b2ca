#include "memory/flap_damper.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace spillway::memory {
namespace {

constexpr double half_life_s = 15;
constexpr double penalty_to_leave = 16;
constexpr double penalty_to_return = 8;
constexpr double greatest_penalty = 30;
// A busy host pauses its guests for some 30 ms once or twice a second. That must not cost a node its pages.
constexpr double penalty_for_a_hiccup = 0.125;
constexpr double penalty_for_a_late_second = 4;

static_assert(2 * FlapDamper::penalty_for_reconnection < penalty_to_leave, "FD1");

}  // namespace

double FlapDamper::penalty_for_lateness(io::Duration duration) {
  return std::min(penalty_for_a_hiccup + penalty_for_a_late_second * io::to_seconds(duration),
                  penalty_for_reconnection);
}

void FlapDamper::judge(io::Instant now, double earned, double typical_penalty) {
  penalty_ *= std::exp2(-io::to_seconds(now - std::exchange(judged_at_, now)) / half_life_s);
  penalty_ = std::min(penalty_ + earned - std::exchange(earned_, earned), greatest_penalty);
  is_flapping_ = penalty_ > (is_flapping_ ? penalty_to_return : penalty_to_leave) + typical_penalty;
}

}  // namespace spillway::memory
