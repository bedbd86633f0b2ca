#include "memory/probation.h"

#include <utility>

#include "base/check.h"

namespace spillway::memory {

void Probation::add(size_t place, uint32_t created_as) {
  CHECK(!is_on_probation_[place]);
  is_on_probation_[place] = true;
  created_as_[place] = created_as;
  ++size_;
}

std::optional<uint32_t> Probation::remove(size_t place) {
  if (!is_on_probation_[place]) return std::nullopt;
  is_on_probation_[place] = false;
  --size_;
  return created_as_[place];
}

// A new page takes the victim's slot, just behind the hand, so they leave roughly in the order of their
// coming.
std::optional<size_t> Probation::choose_victim(absl::FunctionRef<size_t(size_t)> next_after) {
  if (!exceeds_its_share()) return std::nullopt;
  while (true) {  // Fewer than that are young (NP1).
    const size_t place = std::exchange(hand_, next_after(hand_));
    if (is_ripe(place)) return place;
  }
}

}  // namespace spillway::memory
