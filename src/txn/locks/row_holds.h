// The row locks of one transaction, in the order in which it took them. A hold never moves, since the table
// of locks points to it. The first few lie in the Locker itself: memory of their own would cost each short
// transaction another walk through the processor's page tables.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>

namespace spillway::txn {

struct Locker;

// A hash of a tree and a key. Two rows with the same name merely share a lock.
enum class RowName : uint64_t {};

struct RowHold {
  RowName name;
  Locker* owner;
  RowHold* next_in_bucket;
  bool is_written = false;  // Otherwise the row is merely locked. It is accessed atomically.
  bool is_marked = false;   // Guarded by its bucket's latch.
};

class RowHolds {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  RowHold& operator[](size_t index) {
    return index < first_.size() ? first_[index] : (*further_)[index - first_.size()];
  }
  RowHold& back() { return size_ <= first_.size() ? first_[size_ - 1] : further_->back(); }

  RowHold& emplace_back(const RowHold& hold) {
    if (size_++ < first_.size()) return back() = hold;
    if (further_ == nullptr) further_ = std::make_unique<std::deque<RowHold>>();
    return further_->emplace_back(hold);
  }
  void pop_back() {
    if (size_-- > first_.size()) further_->pop_back();
  }

 private:
  size_t size_ = 0;
  std::array<RowHold, 4> first_{};
  std::unique_ptr<std::deque<RowHold>> further_;
};

}  // namespace spillway::txn
