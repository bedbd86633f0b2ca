#include "txn/engine/large_write_sets.h"

#include <mutex>
#include <utility>

#include "base/memory_account.h"
#include "io/tasks/task.h"

namespace spillway::txn {
namespace {

constexpr size_t least_turns = 4;
constexpr io::Duration longest_wait_for_a_turn = std::chrono::seconds(3);
// Those are hard at work who finish within that time, or grow by so much.
constexpr io::Duration patience_with_turns = std::chrono::milliseconds(250);
constexpr size_t brisk_growth_bytes = 4 * MiB;
constexpr size_t most_ms_between_looks = 10;

}  // namespace

Status LargeWriteSets::Place::await_turn(const Interrupt& interrupt,
                                         absl::FunctionRef<bool()> is_waited_for) {
  {
    const ChargedTo nobody(nullptr);
    const std::lock_guard guard(all_.latch_);
    all_.line_.push_back(this);
  }
  Status waited = all_.wait_in_line(*this, interrupt, is_waited_for);
  const ChargedTo nobody(nullptr);
  const std::lock_guard guard(all_.latch_);
  std::erase(all_.line_, this);
  ++all_.turns_;
  has_turn_ = true;
  return waited;
}

void LargeWriteSets::Place::leave() {
  if (!std::exchange(has_turn_, false)) return;
  const std::lock_guard guard(all_.latch_);
  --all_.turns_;
  ++all_.departures_;
  all_.usual_bytes_ = std::max(most_bytes_, all_.usual_bytes_ - all_.usual_bytes_ / 16);
}

LargeWriteSets::Prospect LargeWriteSets::prospect_of(const Place& place) const {
  const std::lock_guard guard(latch_);
  const size_t room_bytes = budget_.limit_bytes() * 3 / 4;
  const size_t most_turns = std::max(least_turns, room_bytes / std::max(usual_bytes_, least_bytes));
  const size_t rank = turns_ + (std::ranges::find(line_, &place) - line_.begin()) + 1;
  return {rank - std::min(rank, most_turns), departures_};
}

Status LargeWriteSets::wait_in_line(const Place& place, const Interrupt& interrupt,
                                    absl::FunctionRef<bool()> is_waited_for) const {
  const io::Deadline last_moment = io::after(longest_wait_for_a_turn);
  io::Deadline end_of_patience = io::after(patience_with_turns);
  Prospect prospect = prospect_of(place);
  size_t used_bytes = budget_.used_bytes();
  while (prospect.turns_to_wait > 0 && io::now() < std::min(last_moment, end_of_patience) &&
         !is_waited_for()) {
    RETURN_IF_ERROR(interrupt.check());
    RETURN_IF_ERROR(
        io::sleep_for(std::chrono::milliseconds(std::min(prospect.turns_to_wait, most_ms_between_looks))));
    const Prospect before = std::exchange(prospect, prospect_of(place));
    if (prospect.departures == before.departures && budget_.used_bytes() < used_bytes + brisk_growth_bytes)
      continue;
    used_bytes = budget_.used_bytes();
    end_of_patience = io::after(patience_with_turns);
  }
  return {};
}

}  // namespace spillway::txn
