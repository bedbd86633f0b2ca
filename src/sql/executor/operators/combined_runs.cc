#include "sql/executor/operators/combined_runs.h"

#include <algorithm>

#include "sql/executor/workspace.h"
#include "sql/settings/settings.h"

namespace spillway::sql {
namespace {

constexpr size_t least_runs_of_a_merge = 32;

}  // namespace

void CombinedRuns::begin_run() {
  if (!file_) file_.emplace(execution_.workspace().temporary_space(), execution_.settings().user());
}

void CombinedRuns::append(const Record& record) {
  longest_record_bytes_ = std::max(longest_record_bytes_, record.key.size() + record.payload.size());
  file_->append(record);
}

void CombinedRuns::end_run() {
  runs_.push_back(file_->finish_run());
  merge_runs_of_like_size();
}

// A run takes part in a merge only when the newer ones together are as large. So if all keys differ, a record
// is written again a logarithmic number of times, and if they repeat, few copies of each are ever kept.
void CombinedRuns::merge_runs_of_like_size() {
  uint64_t newer_bytes = 0;
  for (const SpillFile::Extent& run : runs_) newer_bytes += run.bytes();
  const auto first = std::ranges::find_if(runs_, [&](const SpillFile::Extent& run) {
    newer_bytes -= run.bytes();
    return run.bytes() <= newer_bytes;
  });
  const auto alike = static_cast<size_t>(std::distance(first, runs_.end()));
  const size_t width = affordable_merge_width(longest_record_bytes_);
  if (alike >= std::min(least_runs_of_a_merge, width)) merge_newest(std::min(alike, width));
}

void CombinedRuns::finish() {
  for (size_t width = 0; runs_.size() > (width = affordable_merge_width(longest_record_bytes_));) {
    merge_newest(std::min(width, runs_.size() - width + 1));
  }
  begin_merge(runs_.begin());
}

// CR1: only neighbours are merged.
void CombinedRuns::merge_newest(size_t count) {
  const auto first = std::prev(runs_.end(), static_cast<ptrdiff_t>(count));
  begin_merge(first);
  while (next()) append(record());
  const SpillFile::Extent merged = file_->finish_run();
  merger_ = RunMerger();
  uint64_t freed_bytes = 0;
  for (auto run = first; run != runs_.end(); ++run) freed_bytes += run->bytes();
  runs_.erase(first, runs_.end());
  file_->discard({runs_.empty() ? 0 : runs_.back().end, merged.begin}, freed_bytes);
  runs_.push_back(merged);
}

void CombinedRuns::begin_merge(Runs::iterator first) {
  for (; first != runs_.end(); ++first) merger_.add(*file_, *first);
  has_record_ = merger_.next();
}

bool CombinedRuns::next() {
  if (!has_record_) return false;
  key_ = merger_.record().key;
  payload_ = merger_.record().payload;
  while ((has_record_ = merger_.next()) && merger_.record().key == key_) {
    combine_(payload_, merger_.record().payload);
  }
  return true;
}

}  // namespace spillway::sql
