#include "memory/probation.h"

#include <utility>

#include "base/check.h"

namespace spillway::memory {

void Probation::add(size_t slot) {
  CHECK(!is_on_probation_[slot]);
  is_on_probation_[slot] = true;
  created_as_[slot] = ++creations_;
  ++size_;
}

void Probation::remove(size_t slot) {
  if (!is_on_probation_[slot]) return;
  is_on_probation_[slot] = false;
  --size_;
}

// A new page takes the victim's slot, just behind the hand, so they leave roughly in the order of their
// coming.
std::optional<size_t> Probation::choose_victim() {
  const size_t slots = is_on_probation_.size();
  if (size_ <= slots / 8) return std::nullopt;  // NP2.
  while (true) {                                // Fewer than that are young (NP1).
    const size_t slot = std::exchange(hand_, hand_ + 1 == slots ? 0 : hand_ + 1);
    if (is_on_probation_[slot] && !is_young(slot)) return slot;
  }
}

}  // namespace spillway::memory
