#include "memory/replacement_policy.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "memory/segment_layout.h"

namespace spillway::memory {
namespace {

// Under uniform traffic a page is wanted every two or three periods, so one in 10,000 is this old by chance.
constexpr uint16_t periods_until_cool = 24;
// Pages that get a fifth of the traffic, beside a few that get the rest, must not seem idle.
constexpr uint16_t periods_until_idle = 128;
constexpr size_t whole_slots_divisor = 16;  // RP3.
constexpr size_t pages_in_a_sample = 16;
constexpr size_t most_steps_for_a_sample = 1024;

size_t places_in(size_t slots) { return slots * (1 + cells_in_a_slot); }

}  // namespace

ReplacementPolicy::ReplacementPolicy(size_t slots)
    : slots_(slots),
      held_(slots),
      was_used_lately_(places_in(slots)),
      used_in_period_(places_in(slots)),
      is_incompressible_(slots),
      probation_(slots, places_in(slots)) {}

size_t ReplacementPolicy::slot_of(Place place) const {
  return place < slots_ ? place : (place - slots_) / cells_in_a_slot;
}

uint16_t ReplacementPolicy::bit_of(Place place) const {
  return place < slots_ ? 1 : 2 << (place - slots_) % cells_in_a_slot;
}

// The next cell in use of the same slot, or else the next slot's own place.
ReplacementPolicy::Place ReplacementPolicy::next_after(Place place) const {
  const size_t slot = slot_of(place);
  const unsigned later = held_[slot] & ~(2U * bit_of(place) - 1);
  if (later != 0) return place_of_cell(slot * cells_in_a_slot + std::countr_zero(later) - 1);
  return slot + 1 == slots_ ? 0 : slot + 1;
}

void ReplacementPolicy::add(Place place, const History& history) {
  CHECK(!holds(place));
  held_[slot_of(place)] |= bit_of(place);
  was_used_lately_[place] = history.was_used_lately;
  used_in_period_[place] = history.used_in_period;
  if (history.created_as) probation_.add(place, *history.created_as);
  ++pages_;
  if (place < slots_) ++whole_pages_;
}

ReplacementPolicy::History ReplacementPolicy::remove(Place place) {
  CHECK(holds(place));
  held_[slot_of(place)] &= ~bit_of(place);
  --pages_;
  if (place < slots_) {
    --whole_pages_;
    if (is_incompressible_[place]) --incompressible_pages_;
    is_incompressible_[place] = false;
  }
  return {used_in_period_[place], was_used_lately_[place], probation_.remove(place)};
}

void ReplacementPolicy::note_incompressible(size_t slot) {
  if (!is_incompressible_[slot]) ++incompressible_pages_;
  is_incompressible_[slot] = true;
}

ReplacementPolicy::Place ReplacementPolicy::choose_to_give_up() {
  CHECK(pages_ > 0);
  if (const auto unproven = probation_.choose_victim([this](Place place) { return next_after(place); }))
    return *unproven;
  if (const std::optional<Place> idle = find_idle_page()) return *idle;
  while (true) {
    const Place place = std::exchange(clock_hand_, next_after(clock_hand_));
    if (holds(place) && !was_used_lately_[place]) return place;
    was_used_lately_[place] = false;
  }
}

// The hand stays at the page that it has found.
std::optional<ReplacementPolicy::Place> ReplacementPolicy::find_idle_page() {
  for (size_t step = 0; step < pages_in_a_sample; ++step, idle_hand_ = next_after(idle_hand_)) {
    if (holds(idle_hand_) && age_of(idle_hand_) >= periods_until_idle) return idle_hand_;
  }
  return std::nullopt;
}

size_t ReplacementPolicy::compressible_pages() const {
  return whole_pages_ - std::min(whole_pages_, std::max(slots_ / whole_slots_divisor, incompressible_pages_));
}

bool ReplacementPolicy::is_cool(size_t slot) const {
  return probation_.is_ripe(slot) || age_of(slot) >= periods_until_cool;
}

std::optional<size_t> ReplacementPolicy::find_coolest_slot() {
  std::optional<size_t> coolest;
  for (size_t step = 0, seen = 0; step < most_steps_for_a_sample && seen < pages_in_a_sample; ++step) {
    const size_t slot =
        std::exchange(compressing_hand_, compressing_hand_ + 1 == slots_ ? 0 : compressing_hand_ + 1);
    if (!holds(slot) || is_incompressible_[slot] || probation_.is_being_filled(slot)) continue;
    if (is_cool(slot)) return slot;
    if (!coolest || age_of(slot) > age_of(*coolest)) coolest = slot;
    ++seen;
  }
  return coolest;
}

std::optional<size_t> ReplacementPolicy::find_cool_slot() {
  const std::optional<size_t> slot = find_coolest_slot();
  return slot && is_cool(*slot) ? slot : std::nullopt;
}

std::optional<size_t> ReplacementPolicy::choose_to_compress() {
  if (compressible_pages() == 0) return std::nullopt;
  const std::optional<size_t> slot = find_coolest_slot();
  if (!slot || is_cool(*slot)) return slot;
  return probation_.exceeds_its_share() || find_idle_page() ? std::nullopt : slot;  // RP2.
}

}  // namespace spillway::memory
