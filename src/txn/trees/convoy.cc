#include "txn/trees/convoy.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/memory_account.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration longest_pause_of_a_moving_scan = 50ms;
constexpr io::Duration patience_at_the_start = 100ms;

}  // namespace

Convoy::Member::Member(Convoy& convoy, std::string upper) : convoy_(convoy), upper_(std::move(upper)) {
  const ChargedTo nobody(nullptr);  // The list outlives the client.
  const std::lock_guard held(convoy.latch_);
  convoy.members_.push_back(this);
}

Convoy::Member::~Member() {
  const std::lock_guard held(convoy_.latch_);
  std::erase(convoy_.members_, this);
}

void Convoy::Member::advance(Bytes key, size_t lead) {
  const std::lock_guard held(convoy_.latch_);
  counted_until_ = advanced_at_ = io::now();
  trail_.emplace_back(key);
  has_full_trail_ = trail_.size() > lead;
  while (trail_.size() > lead + 1) trail_.pop_front();
}

bool Convoy::Member::should_wait() {
  const std::lock_guard held(convoy_.latch_);
  const io::Instant now = io::now();
  const auto lags = [&](const Member* other) { return other->is_waited_for_by(*this, now); };
  if (!has_full_trail_ || std::ranges::none_of(convoy_.members_, lags)) return false;
  waited_ += now - std::exchange(counted_until_, now);
  return waited_ < patience_at_the_start + 2 * (now - joined_at_ - waited_);  // CV2.
}

// CV1.
bool Convoy::Member::is_waited_for_by(const Member& leader, io::Instant now) const {
  return !trail_.empty() && trail_.back() < leader.trail_.front() && upper_ > leader.trail_.back() &&
         now < advanced_at_ + longest_pause_of_a_moving_scan;
}

}  // namespace spillway::txn
