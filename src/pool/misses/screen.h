// Screen looks at what a fetched copy says, where its checksum, id and version (R2) show only that nothing
// happened to it by accident. A node that has been taken over can make those fit. Any thread may call it.
//   S1. No page of a guarded tree is taken from a memory node. Whoever comes to a page checks that it names
//   the
//       tree that was asked for, so a copy that names another gains nothing.
//   S2. Each child of an inner node is a page that the directory can hold.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/latch.h"
#include "page/page.h"

namespace spillway::pool {

class Screen {
 public:
  void guard(RootId root);
  void stop_guarding(RootId root);

  // For a copy from anywhere. One that fails is wrong.
  static bool is_safe(const page::Page& copy);
  // For a copy from a memory node. One that needs storage's word may well be right.
  bool needs_storage(const page::Page& copy) const;

 private:
  static uint64_t bit_of(RootId root) { return uint64_t{1} << (raw(root) % 64); }

  mutable Latch latch_;
  std::vector<RootId> guarded_;
  std::atomic<uint64_t> guarded_bits_ = 0;  // So that the fetches of most trees need no latch.
};

}  // namespace spillway::pool
