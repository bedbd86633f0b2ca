#pragma once

#include <cstdint>

#include "base/ids.h"

namespace spillway::storage {

// The state of a page store, as of a moment ago.
struct StoreFigures {
  // In this life it has learnt how far the log had come, has all that on disk, and has read its indexes.
  bool has_caught_up = false;
  bool is_cut_off = false;             // From the keepers, so the log may have gone on without it.
  bool cannot_write = false;           // Its flushes or checkpoints fail or hang.
  bool is_checkpoint_overdue = false;  // The log may soon be freed beyond it.
  bool is_ahead_of_the_log = false;    // It has commits that the keepers with a primary lack.
  bool has_damaged_manifest = false;
  bool has_lost_its_file = false;  // That of the pages was removed or replaced while it was open.
  Lsn applied{};
  Lsn checkpoint{};
  bool lacks_only_ticks = false;  // The log between the two changes no page.
  uint64_t buffered_bytes = 0;
  uint64_t shards = 0;
  uint64_t unsound_shards = 0;  // Something of them is missing or damaged, or was at the last checkpoint.
  uint64_t run_bytes = 0;
  uint64_t index_bytes = 0;
  uint64_t unloaded_extents = 0;
  uint64_t pages = 0;
  uint64_t most_runs = 0;
  uint64_t missing_extents = 0;
  uint64_t copied_extents = 0;  // Since none was missing.
  uint64_t copy_seconds_left = 0;
  uint64_t doubtful_extents = 0;
  uint64_t damaged_pages = 0;
  uint64_t quarantined_pages = 0;
  PageId first_quarantined_page{};
};

}  // namespace spillway::storage
