// Which of an extent's runs a flush merges into the one that it writes. These are pure functions.
//
// In a large store an extent is flushed some 2,000 times between two folds, and may have 15 runs of redo.
// The schedule that rewrites least under such a limit is the binomial one (Bentley and Saxe, 1980). Nothing
// is merged until the limit is reached. Then the newest runs, as far back as they have one level, become a
// run of the next level. With k runs, C(k + w, w) flushes pass before any redo is written more than w times:
// 816 for w = 3, and 3,876 for w = 4. journal/large-page-store.md has the arithmetic.
#pragma once

#include <span>

#include "storage/placement/layout.h"

namespace spillway::storage {

struct RunSurvey {
  uint64_t bytes = 0;
  uint8_t level = 0;
};

struct Merge {
  size_t kept_runs = 0;  // So many of the oldest are left as they are.
  uint8_t level = 0;     // Of the new run.
  uint64_t input_bytes = 0;
};

// The runs are oldest first. `scattered_reads` have had to read several of them since the last flush.
Merge plan_merge(ExtentId id, std::span<const RunSurvey> runs, uint64_t buffered_bytes,
                 uint64_t scattered_reads, const Layout& layout);
Merge plan_fold(std::span<const RunSurvey> runs, uint64_t buffered_bytes);

}  // namespace spillway::storage
