// ReplacementPolicy chooses the pages that a full memory node compresses, expands and gives up. It knows them only
// by their places. Time goes in periods, each as many uses long as there are pages. It is not thread-safe.
//   RP1. Pages that were created and never used again are given up first (probation.h), then idle ones, and
//        then those that a clock finds unused.
//   RP2. Each use of a compressed page costs several times as much. So a page that is in use is compressed only
//        if the alternative is to give up another that is in use. A ledger that keeps appending would otherwise
//        end up with its whole hot set compressed, to make room for rows that nobody reads.
//   RP3. A sixteenth of the slots is never compressed. It holds the pages that are being filled, and the hottest.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "memory/probation.h"

namespace spillway::memory {

class ReplacementPolicy {
 public:
  // The number of a slot, or after all of those that of a cell.
  using Place = size_t;

  // It goes with a page from place to place.
  struct History {
    uint16_t used_in_period;
    bool was_used_lately = false;
    std::optional<uint32_t> created_as;  // While it is on probation.
  };

  explicit ReplacementPolicy(size_t slots);

  Place place_of_cell(size_t cell) const { return slots_ + cell; }
  std::optional<size_t> cell_at(Place place) const {
    return place < slots_ ? std::nullopt : std::optional(place - slots_);
  }

  History history_of_a_known_page() const { return {period_}; }
  History history_of_a_new_page() {
    return {.used_in_period = period_, .created_as = probation_.note_creation()};
  }
  void add(Place place, const History& history);
  History remove(Place place);
  bool holds(Place place) const { return (held_[slot_of(place)] & bit_of(place)) != 0; }

  void note_use(Place place) {
    was_used_lately_[place] = true;
    used_in_period_[place] = period_;
    probation_.note_use(place);
    if (++uses_ < pages_) return;
    uses_ = 0;
    ++period_;
  }
  void note_incompressible(size_t slot);
  uint16_t period() const { return period_; }
  bool was_used_in_this_period(Place place) const { return age_of(place) == 0; }

  // There must be a page.
  Place choose_to_give_up();
  std::optional<size_t> choose_to_compress();
  // These two look at a few pages, for one that should make way for a compressed page that is in use.
  std::optional<size_t> find_cool_slot();
  std::optional<Place> find_idle_page();
  // How many more it might yet choose to compress.
  size_t compressible_pages() const;

 private:
  size_t slot_of(Place place) const;
  uint16_t bit_of(Place place) const;
  Place next_after(Place place) const;
  uint16_t age_of(Place place) const { return period_ - used_in_period_[place]; }
  bool is_cool(size_t slot) const;
  std::optional<size_t> find_coolest_slot();

  const size_t slots_;
  LazyArray<uint16_t> held_;  // A bit for the slot's own page, and one for each cell that begins in it.
  std::vector<bool> was_used_lately_;  // In the slot it would cost each use another cache line.
  LazyArray<uint16_t> used_in_period_;
  std::vector<bool> is_incompressible_;
  Probation probation_;
  size_t pages_ = 0;
  size_t whole_pages_ = 0;
  size_t incompressible_pages_ = 0;
  size_t uses_ = 0;
  uint16_t period_ = 0;  // It may wrap.
  Place clock_hand_ = 0;
  Place idle_hand_ = 0;
  size_t compressing_hand_ = 0;
};

}  // namespace spillway::memory
