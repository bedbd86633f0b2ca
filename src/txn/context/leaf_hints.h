// LeafHints remembers to which leaves the prefetches of a transaction have led, so that the read or write
// that follows goes straight there. The write set then keeps the leaf for the commit. A row thus costs one
// descent of its tree in all. A hint that is wrong or forgotten costs only another descent (N2).
#pragma once

#include <algorithm>
#include <vector>

#include "base/preload.h"
#include "btree/access/mutation.h"
#include "txn/locks/locker.h"

namespace spillway::txn {

class LeafHints {
 public:
  void add(RowName row, PageId leaf) {
    if (hints_.size() == 2 * capacity) [[unlikely]] {
      hints_.erase(hints_.begin(), hints_.begin() + capacity);
      first_ -= std::min(first_, capacity);
    }
    hints_.push_back({row, leaf});
  }

  // Rows are used in the order in which they were prefetched, so this drops the older hints too.
  PageId take(RowName row) {
    for (size_t i = first_; i < hints_.size(); ++i) {
      if (hints_[i].row != row) continue;
      first_ = i + 1;
      return hints_[i].leaf;
    }
    return btree::no_hint;
  }

  void clear() {
    hints_.clear();
    first_ = 0;
  }
  void preload() const { preload_buffer(hints_, cache_line_bytes); }

 private:
  static constexpr size_t capacity = 64;  // As far as a statement looks ahead.

  struct Hint {
    RowName row;
    PageId leaf;
  };

  std::vector<Hint> hints_;
  size_t first_ = 0;
};

}  // namespace spillway::txn
