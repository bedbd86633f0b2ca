// Screen looks at what a fetched copy says, where its checksum, id and version (R2) show only that nothing
// happened to it by accident. A node that has been taken over can make those fit. Any thread may call it.
//   S1. No page of a guarded tree is taken from a memory node, whatever tree the copy names: Screen is told
//       the ids of those pages. Nor is a copy of another page that names a guarded tree.
//   S2. Each child of an inner node is a page that the directory can hold.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <vector>

#include "base/latch.h"
#include "page/page.h"

namespace spillway::pool {

class Screen {
 public:
  void guard(RootId root);
  void stop_guarding(RootId root);
  void add_page(PageId id, RootId root);  // It does nothing unless that tree is guarded.
  void remove_page(PageId id);
  bool is_guarded(PageId id) const;

  // For a copy from anywhere. One that fails is wrong.
  static bool is_safe(const page::Page& copy);
  // For a copy from a memory node. One that needs storage's word may well be right.
  bool needs_storage(const page::Page& copy) const;

 private:
  static uint64_t bit_of(RootId root) { return uint64_t{1} << (raw(root) % 64); }
  static constexpr size_t buckets = 4096;
  static size_t bucket_of(PageId id) { return raw(id) % buckets; }

  mutable Latch latch_;
  std::vector<RootId> guarded_;
  std::atomic<uint64_t> guarded_bits_ = 0;  // So that the fetches of most trees need no latch.
  std::map<PageId, RootId> pages_;
  std::array<std::atomic<uint32_t>, buckets> pages_in_bucket_{};  // Nor do those of most pages.
};

}  // namespace spillway::pool
