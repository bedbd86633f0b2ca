// LeafHeat tells the few leaves that a worker writes most often from all others. It is coarse, so that all
// workers mostly agree. It is only a hint: leaves share counters, and so may threads.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/ids.h"
#include "base/latch.h"

namespace spillway::btree {

class alignas(cache_line_bytes) LeafHeat {
 public:
  void note_use(PageId leaf) {
    std::atomic<uint16_t>& uses = uses_[raw(leaf) % uses_.size()];
    uses.store(uses.load(relaxed) + 1, relaxed);
    if (uses.load(relaxed) < most_uses) return;
    for (std::atomic<uint16_t>& each : uses_) each.store(each.load(relaxed) / 2, relaxed);
  }

  int heat_of(PageId leaf) const {
    return uses_[raw(leaf) % uses_.size()].load(relaxed) * grades / most_uses;
  }

 private:
  static constexpr auto relaxed = std::memory_order_relaxed;
  static constexpr int most_uses = 4096;
  static constexpr int grades = 8;

  std::array<std::atomic<uint16_t>, 256> uses_{};
};

}  // namespace spillway::btree
