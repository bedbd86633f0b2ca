// Probation knows the places whose pages were created and never used again, as those of a load are. A full
// node gives those up first, or one load would push the whole hot set out
// (journal/admission-to-remote-memory.md).
//   NP1. A use counts only once a 64th of the capacity has been created after the page. Until then it is
//        probably still being filled.
//   NP2. They may keep an eighth of the capacity, so that a new page has time to show that it is hot.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "memory/lazy_array.h"

namespace spillway::memory {

class Probation {
 public:
  Probation(size_t capacity, size_t places)
      : capacity_(capacity), is_on_probation_(places), created_as_(places) {}

  // Returns the new page's number, by which its age is known.
  uint32_t note_creation() { return ++creations_; }
  void add(size_t place, uint32_t created_as);
  // These two ignore a place that is not on probation. The first returns the number that it was added with.
  std::optional<uint32_t> remove(size_t place);
  void note_use(size_t place) {
    if (is_ripe(place)) remove(place);
  }

  bool is_being_filled(size_t place) const { return is_on_probation_[place] && is_young(place); }
  bool is_ripe(size_t place) const { return is_on_probation_[place] && !is_young(place); }
  bool exceeds_its_share() const { return size_ > capacity_ / 8; }  // NP2.
  // Nothing while they keep to their share. `next_after` leads round all places that are in use.
  std::optional<size_t> choose_victim(absl::FunctionRef<size_t(size_t)> next_after);

 private:
  bool is_young(size_t place) const { return creations_ - created_as_[place] < capacity_ / 64; }

  const size_t capacity_;
  std::vector<bool> is_on_probation_;
  LazyArray<uint32_t> created_as_;
  uint32_t creations_ = 0;  // It may wrap.
  size_t size_ = 0;
  size_t hand_ = 0;
};

}  // namespace spillway::memory
