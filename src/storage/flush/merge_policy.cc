#include "storage/flush/merge_policy.h"

#include <algorithm>

#include "io/random.h"
#include "storage/files/run.h"

namespace spillway::storage {
namespace {

// The oldest run holds the images, and is rewritten only by a fold.
constexpr size_t max_redo_runs = max_runs_per_extent - 1;
constexpr size_t min_redo_runs = 7;

// A random read takes the disk as long as merging this much, read and written in sequence.
constexpr uint64_t merged_bytes_per_read = 16 * KiB;

// Where flushes are large, few of them lead to a fold. Fewer runs then make reads cheaper, and still no redo
// is written more than three times.
size_t redo_runs_allowed(uint64_t buffered_bytes, const Layout& layout) {
  const uint64_t flushes = layout.extent_pages * page::page_bytes / std::max<uint64_t>(buffered_bytes, 1);
  size_t runs = min_redo_runs;
  while (runs < max_redo_runs && (runs + 1) * (runs + 2) * (runs + 3) / 6 < flushes) ++runs;
  return runs;
}

// After a bulk load all extents are at the same point of the schedule. They are flushed in turn, so they
// would all merge in the same round: 500 GB in one, at the third level of a large store. So until folds have
// staggered the extents, the first merge of each level comes early, by an amount drawn for each extent.
bool merges_early(ExtentId id, std::span<const RunSurvey> runs, size_t allowed) {
  if (runs.size() < 2 || runs[0].level == RunOrigin::folded || runs[1].level != runs.back().level)
    return false;
  return runs.size() - 1 >= 2 + io::Random(raw(id) << 8 | runs[1].level).below(allowed - 1);
}

}  // namespace

Merge plan_merge(ExtentId id, std::span<const RunSurvey> runs, uint64_t buffered_bytes,
                 uint64_t scattered_reads, const Layout& layout) {
  Merge merge{.kept_runs = runs.size(), .input_bytes = buffered_bytes};
  const auto take_one_more = [&] {
    const RunSurvey& run = runs[--merge.kept_runs];
    merge.input_bytes += run.bytes;
    merge.level = std::max(merge.level, run.level);
  };

  const size_t allowed = redo_runs_allowed(buffered_bytes, layout);
  if (runs.size() > allowed || merges_early(id, runs, allowed)) {
    while (merge.kept_runs > 1 && runs[merge.kept_runs - 1].level == runs.back().level) take_one_more();
    if (merge.level + 1 < RunOrigin::folded) ++merge.level;
  }

  for (uint64_t paid_by_reads = scattered_reads * merged_bytes_per_read; merge.kept_runs > 0;) {
    const uint64_t bytes = runs[merge.kept_runs - 1].bytes;
    const bool costs_nothing = merge.kept_runs > 1 && merge.input_bytes + bytes <= sector_bytes;
    if (!costs_nothing && bytes >= paid_by_reads) break;
    paid_by_reads -= std::min(bytes, paid_by_reads);
    take_one_more();
  }
  return merge;
}

Merge plan_fold(std::span<const RunSurvey> runs, uint64_t buffered_bytes) {
  Merge merge{.level = RunOrigin::folded, .input_bytes = buffered_bytes};
  for (const RunSurvey& run : runs) merge.input_bytes += run.bytes;
  return merge;
}

}  // namespace spillway::storage
