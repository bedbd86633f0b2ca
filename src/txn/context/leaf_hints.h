// LeafHints remembers to which leaves the prefetches of a session have led, so that the read or write that
// follows goes straight there. The write set then keeps the leaf for the commit. A row thus costs one descent
// of its tree in all. A hint that is wrong or forgotten costs only another descent (N2).
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "btree/access/mutation.h"
#include "io/tasks/clock.h"
#include "txn/locks/locker.h"

namespace spillway::txn {

class LeafHints {
 public:
  struct Hint {
    RowName row;
    PageId leaf;
  };

  bool empty() const { return hints_.empty(); }

  // Once it is full, each takes the place of the oldest.
  void add(RowName row, PageId leaf) {
    if (hints_.empty()) first_added_at_ = io::recent_time();
    if (hints_.size() < capacity) [[likely]] {
      hints_.push_back({row, leaf});
    } else {
      hints_[oldest_++ % capacity] = {row, leaf};
    }
  }

  // A row that has been read by itself is often locked next, then written, and then checked as a parent.
  void note_read(RowName row, PageId leaf) { last_read_ = {row, leaf}; }

  // Rows are mostly used in the order in which they were prefetched, and some twice: a scan reads a row, and
  // then locks it. So the search begins where the last one ended.
  PageId take(RowName row) {
    has_searched_ = true;
    const auto is_wanted = [row](const Hint& hint) { return hint.row == row; };
    Hint* const last = hints_.begin() + last_taken_;
    const Hint* found = std::find_if(last, hints_.end(), is_wanted);
    if (found == hints_.end() && (found = std::find_if(hints_.begin(), last, is_wanted)) == last) {
      return last_read_.row == row ? last_read_.leaf : btree::no_hint;
    }
    last_taken_ = static_cast<uint32_t>(found - hints_.begin());
    used_ = std::max(used_, last_taken_ + 1);
    return found->leaf;
  }

  // That of the row which will probably be used so many after the last. Null if there is none.
  const Hint* ahead(size_t rows) const {
    return last_taken_ + rows < hints_.size() ? &hints_[last_taken_ + rows] : nullptr;
  }

  // Those that a failed request has left must not wait for ever. A repair may cut a leaf out of its tree
  // without freeing it (SY3), and that leaf would still claim its keys.
  void begin_transaction() {
    if (!hints_.empty() && io::recent_time() - first_added_at_ > longest_life) {
      hints_.resize(0);
      last_taken_ = used_ = oldest_ = 0;
    }
  }

  // A pipeline fetches for many transactions at once, so the hints after the last that this one has used are
  // kept for the next. But if it has looked and found none, they were for something that never ran.
  void end_transaction() {
    const bool are_stale = oldest_ > 0 || (has_searched_ && used_ == 0);
    hints_.erase(hints_.begin(), are_stale ? hints_.end() : hints_.begin() + used_);
    last_taken_ = used_ = oldest_ = 0;
    has_searched_ = false;
    last_read_.leaf = btree::no_hint;
  }

 private:
  static constexpr size_t capacity = 512;  // A statement looks ahead in its table, and in its indexes.
  static constexpr io::Duration longest_life = std::chrono::seconds(1);

  absl::InlinedVector<Hint, 4> hints_;
  Hint last_read_{.leaf = btree::no_hint};
  io::Instant first_added_at_;  // Since it was last empty.
  uint32_t last_taken_ = 0;
  uint32_t used_ = 0;  // Up to the furthest that this transaction has taken.
  uint32_t oldest_ = 0;
  bool has_searched_ = false;
};

}  // namespace spillway::txn
