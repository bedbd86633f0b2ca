// Probation knows the slots whose pages were created and never used again, as those of a load are. A full
// node gives those up first, or one load would push the whole hot set out
// (journal/admission-to-remote-memory.md).
//   NP1. A use counts only once a 64th of the capacity has been created after the page. Until then it is
//        probably still being filled.
//   NP2. They may keep an eighth of the capacity, so that a new page has time to show that it is hot.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

namespace spillway::memory {

class Probation {
 public:
  explicit Probation(size_t slots) : is_on_probation_(slots), created_as_(slots) {}

  void add(size_t slot);
  // These two ignore a slot that is not on probation.
  void remove(size_t slot);
  void note_use(size_t slot) {
    if (is_on_probation_[slot] && !is_young(slot)) remove(slot);
  }
  // Nothing while they keep to their share.
  std::optional<size_t> choose_victim();

 private:
  bool is_young(size_t slot) const { return creations_ - created_as_[slot] < created_as_.size() / 64; }

  std::vector<bool> is_on_probation_;
  std::vector<uint32_t> created_as_;
  uint32_t creations_ = 0;  // It may wrap.
  size_t size_ = 0;
  size_t hand_ = 0;
};

}  // namespace spillway::memory
