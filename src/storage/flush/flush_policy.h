// What the flusher does next, and how fast. These are pure functions of a survey of the store.
//
// Three things have a bound: buffered memory, checkpoint lag and disk space. Each has a pressure,
// which is zero where it starts to matter and one close to its bound. The highest pressure picks the
// extent that relieves it most, one extent at a time, which staggers the extents. It also
// sets the pace, so the flusher settles at the lowest speed that keeps up. A survey of a large store is
// dear, so there a plan names several extents, and a flush costs the same at any size.
// Giving back the space of freed pages has a low, fixed pressure. merge_policy.h says what a flush merges.
#pragma once

#include <algorithm>
#include <deque>
#include <span>
#include <vector>

#include "io/tasks/clock.h"
#include "storage/common/store_options.h"

namespace spillway::storage {

struct ExtentSurvey {
  ExtentId id{};
  bool can_flush = true;
  bool is_flushing = false;
  bool holds_repairs = false;
  bool is_awaited = false;  // By a move, or by a store that is catching up; or its last flush failed.
  uint64_t memory_bytes = 0;
  uint64_t lag_bytes = 0;  // How much log its buffered changes pin,
  io::Duration age{};      // and for how long they have.
  uint64_t disk_bytes = 0;
  uint64_t pages = 0;
  size_t runs = 0;
  uint64_t free_pages = 0;
  uint64_t dead_pages = 0;  // Freed, but still in the runs.
  bool are_dead_pages_overdue = false;
};

struct FlushPlan {
  std::deque<ExtentId> extents;  // The most pressing first.
  bool fold = false;             // Into one run of images, to win disk space.
  double pressure = 0;

  double bytes_per_second() const;
  // Each flush that is under way takes from this many shares by its size, so it is one or two large ones,
  // or many small ones.
  size_t shares() const { return (pressure > 0.5 ? 2 : 1) * shares_of(UINT64_MAX); }
  static size_t shares_of(uint64_t flush_bytes) {
    return std::min<uint64_t>(1 + flush_bytes / (32 * KiB), 32);
  }
};

// `idle` is how long ago the log last grew.
FlushPlan plan_flush(std::span<const ExtentSurvey> extents, io::Duration idle, const StoreOptions& options);
// Before a restart: the oldest redo first, unless the usual plan is more pressing.
FlushPlan hurry(std::span<const ExtentSurvey> extents, const FlushPlan& usual);

}  // namespace spillway::storage
