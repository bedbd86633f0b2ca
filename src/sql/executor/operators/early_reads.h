// EarlyReads holds the values of the next keys of a list, for a statement that will lock their rows (LR6 in
// operators/row_lock.h).
#pragma once

#include <optional>
#include <vector>

#include "base/bump_allocator.h"
#include "base/units.h"

namespace spillway::sql {

class EarlyReads {
 public:
  bool is_empty() const { return taken_ == values_.size(); }
  bool is_full() const { return bytes_.used_bytes() >= most_bytes; }

  void clear() {
    values_.clear();
    bytes_.reset();
    taken_ = 0;
  }
  // Nothing stands for an absent key.
  void add(std::optional<Bytes> value) {
    values_.push_back(value ? std::optional(bytes_.copy(*value)) : value);
  }
  // Holds until clear().
  std::optional<Bytes> take() { return values_[taken_++]; }

 private:
  static constexpr size_t most_bytes = 64 * KiB;

  BumpAllocator bytes_;
  std::vector<std::optional<Bytes>> values_;
  size_t taken_ = 0;
};

}  // namespace spillway::sql
