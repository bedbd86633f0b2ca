#include "storage/fleet/shard_bytes.h"

#include <algorithm>

#include "storage/placement/placement.h"

namespace spillway::storage {
namespace {

constexpr size_t most_marks = 1024;  // They take 2 MiB.

}  // namespace

void ShardBytes::count(Lsn start, Bytes groups, const Layout& layout, uint64_t log_limit_bytes) {
  if (start + groups.size() <= end_) return;
  if (start < end_) groups.remove_prefix(end_ - std::exchange(start, end_));
  if (marks_.empty() || start - marks_.back().position >= log_limit_bytes / most_marks) {
    marks_.push_back({start, totals_});
    if (marks_.size() > most_marks) marks_.pop_front();
  }
  page::RecordReader records(groups, start);
  while (const std::optional<page::Record> record = records.next()) {
    if (record->page != Placement::page_id)
      totals_[shard_of(layout.extent_of(record->page))] += record->encoded_size();
  }
  end_ = start + groups.size();
}

uint64_t ShardBytes::since(Lsn position, const ShardSet& shards) const {
  const auto mark = std::ranges::lower_bound(marks_, position, {}, &Mark::position);  // SB1.
  uint64_t bytes = 0;
  if (mark != marks_.end())
    shards.for_each([&](Shard shard) { bytes += totals_[shard] - mark->before[shard]; });
  return bytes;
}

}  // namespace spillway::storage
