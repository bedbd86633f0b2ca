// A bound on the memory that all transactions use together, and one transaction's share of it.
//   B1. A share is taken in steps, and the first step is free. So a small transaction touches no
//       shared cache line, and no large one can starve it.
#pragma once

#include <atomic>
#include <cstddef>

#include "base/units.h"

namespace spillway::txn {

class Budget {
 public:
  explicit Budget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  size_t limit_bytes() const { return limit_bytes_; }
  size_t used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  bool exhausted() const { return used_bytes() >= limit_bytes_; }

 private:
  friend class BudgetShare;

  const size_t limit_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
};

class BudgetShare {
 public:
  static constexpr size_t step_bytes = 16 * KiB;

  BudgetShare() = default;
  BudgetShare(const BudgetShare&) = delete;
  BudgetShare& operator=(const BudgetShare&) = delete;

  // Says how much the owner uses now. It must say zero before it goes.
  void set(Budget& budget, size_t used_bytes) {
    const size_t charge = round_down(used_bytes, step_bytes);
    if (charge == charged_bytes_) [[likely]]
      return;
    budget.used_bytes_.fetch_add(charge - charged_bytes_,
                                 std::memory_order_relaxed);  // May wrap, to subtract.
    charged_bytes_ = charge;
  }

  bool is_free() const { return charged_bytes_ == 0; }

 private:
  size_t charged_bytes_ = 0;
};

}  // namespace spillway::txn
