#pragma once

#include <cstdint>

#include "base/ids.h"

namespace spillway::storage {

// The state of a page store, as of a moment ago.
struct StoreFigures {
  Lsn applied{};
  Lsn checkpoint{};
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
  uint64_t damaged_pages = 0;
  uint64_t quarantined_pages = 0;
  PageId first_quarantined_page{};
};

}  // namespace spillway::storage
