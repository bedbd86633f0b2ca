// VersionTable holds the latest version of each page of an extent, and whether that version is a free
// page. It takes no memory until the first one is set, so that a large store opens quickly.
#pragma once

#include <vector>

#include "storage/placement/layout.h"

namespace spillway::storage {

class VersionTable {
 public:
  explicit VersionTable(uint32_t extent_pages) : extent_pages_(extent_pages) {}

  // no_lsn where there has never been a page.
  Lsn at(Slot slot) const { return Lsn{entry(slot) & ~free_bit}; }
  bool is_free(Slot slot) const { return (entry(slot) & free_bit) != 0; }
  bool is_live(Slot slot) const { return entry(slot) != 0 && !is_free(slot); }
  size_t live_pages() const { return live_pages_; }
  size_t free_pages() const { return free_pages_; }
  uint64_t memory_bytes() const { return entries_.size() * sizeof(uint64_t); }
  void prefetch(Slot slot) const {
    if (!entries_.empty()) __builtin_prefetch(&entries_[slot]);
  }

  void set(Slot slot, Lsn version, bool is_free) {
    if (entries_.empty()) entries_.resize(extent_pages_);
    live_pages_ -= is_live(slot) ? 1 : 0;
    free_pages_ += (is_free ? 1 : 0) - (this->is_free(slot) ? 1 : 0);
    entries_[slot] = raw(version) | (is_free ? free_bit : 0);
    live_pages_ += is_live(slot) ? 1 : 0;
  }

 private:
  static constexpr uint64_t free_bit = uint64_t{1} << 63;

  uint64_t entry(Slot slot) const { return entries_.empty() ? 0 : entries_[slot]; }

  uint32_t extent_pages_;
  uint32_t live_pages_ = 0;
  uint32_t free_pages_ = 0;
  std::vector<uint64_t> entries_;
};

}  // namespace spillway::storage
