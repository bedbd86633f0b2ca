// A MemoryBudget limits one use of memory, such as sorting, for all connections together. The heap has
// counted that memory already (memory_account.h); a budget lets code that can spill or wait learn in time
// that it should. Any thread may call a MemoryBudget; one task uses a MemoryShare.
//   B1. A request is granted only if the asking task's account has room for its MemoryNeed as well. So
//       what can spill does so before anything is refused.
//   B2. A share with a step counts whole steps. Below the first it touches no shared cache line and
//       is never refused, so no large transaction slows or starves a small one.
#pragma once

#include <atomic>
#include <cstddef>
#include <utility>

#include "base/latch.h"
#include "base/memory_account.h"
#include "base/units.h"

namespace spillway {

class MemoryBudget {
 public:
  explicit constexpr MemoryBudget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  size_t limit_bytes() const { return limit_bytes_; }
  size_t used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  bool has_room(size_t bytes, MemoryNeed need) const {
    return used_bytes() + bytes <= limit_bytes_ && has_memory_for(bytes, need);
  }
  bool is_exhausted(MemoryNeed need) const { return !has_room(1, need); }

 private:
  friend class MemoryShare;

  void exchange(size_t returned_bytes, size_t taken_bytes);
  bool try_take(size_t bytes, MemoryNeed need);

  const size_t limit_bytes_;
  alignas(cache_line_bytes) std::atomic<size_t> used_bytes_ = 0;
};

// What one user has drawn from a budget. It is given back on destruction.
class MemoryShare {
 public:
  // For users on the path of every transaction.
  static constexpr size_t usual_step_bytes = 16 * KiB;

  MemoryShare() = default;  // Of no budget, and so it must stay empty.
  // The step is a power of two.
  explicit MemoryShare(MemoryBudget& budget, size_t step_bytes = usual_step_bytes)
      : budget_(&budget), step_mask_(~(step_bytes - 1)) {}
  MemoryShare(MemoryShare&& other) noexcept { *this = std::move(other); }
  MemoryShare& operator=(MemoryShare&& other) noexcept {
    std::swap(budget_, other.budget_);
    std::swap(step_mask_, other.step_mask_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~MemoryShare() { resize(0); }

  const MemoryBudget& budget() const { return *budget_; }
  size_t bytes() const { return bytes_; }
  bool is_free() const { return bytes_ == 0; }

  // Asks before the memory is used. Shrinking always succeeds, and a refusal changes nothing.
  [[nodiscard]] bool try_resize(size_t bytes, MemoryNeed need) {
    bytes &= step_mask_;
    if (bytes <= bytes_) [[likely]] {
      resize(bytes);
      return true;
    }
    if (!budget_->try_take(bytes - bytes_, need)) return false;
    bytes_ = bytes;
    return true;
  }

  // Counts memory that is in use already. It may overdraw the budget, so the caller must grow in
  // small steps and heed is_exhausted() between them.
  void resize(size_t bytes) {
    bytes &= step_mask_;
    if (bytes != bytes_) [[unlikely]] {
      budget_->exchange(std::exchange(bytes_, bytes), bytes);
    }
  }

 private:
  MemoryBudget* budget_ = nullptr;
  size_t step_mask_ = ~size_t{0};
  size_t bytes_ = 0;
};

}  // namespace spillway
