#include "storage/feed/indexed_log.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/check.h"
#include "log/groups.h"
#include "storage/placement/placement.h"

namespace spillway::storage {
namespace {

constexpr size_t records_picked_together = 256;
constexpr size_t usual_record_bytes = 64;

}  // namespace

Result<IndexedLog> IndexedLog::parse(Lsn start, std::string groups, const Layout& layout) {
  IndexedLog log;
  log.start_ = start;
  log.groups_ = std::move(groups);
  log.records_.reserve(log.groups_.size() / usual_record_bytes);
  Bytes rest = log.groups_;
  while (const size_t size = log::first_group_size(rest)) {
    CHECK(size <= rest.size());
    const size_t offset = log.groups_.size() - rest.size();
    log.group_offsets_.push_back(static_cast<uint32_t>(offset));
    page::RecordReader records(rest.substr(0, size), start + offset);
    while (const std::optional<page::Record> record = records.next()) {
      const Shard shard =
          record->page == Placement::page_id ? shard_count : shard_of(layout.extent_of(record->page));
      log.records_.push_back({static_cast<uint32_t>(record->lsn - start),
                              static_cast<uint32_t>(record->encoded_size()), static_cast<uint32_t>(shard)});
    }
    RETURN_IF_ERROR(records.status());
    rest.remove_prefix(size);
  }
  CHECK(rest.empty() && !log.group_offsets_.empty());
  return log;
}

bool IndexedLog::has_group_at(Lsn position) const {
  return position >= start_ && std::ranges::binary_search(group_offsets_, position - start_);
}

std::optional<ShardSet> IndexedLog::shards() const {
  ShardSet shards;
  for (const Record& record : records_) {
    if (record.shard == shard_count) return std::nullopt;
    shards.insert(record.shard);
  }
  return shards;
}

// Whether a record is wanted is a matter of chance, so they are picked without a branch, and then copied.
void IndexedLog::copy_records(Lsn from, const ShardSet& wanted, std::string& excerpt) const {
  std::array<uint8_t, shard_count + 1> is_wanted{};
  wanted.for_each([&](Shard shard) { is_wanted[shard] = 1; });
  is_wanted[shard_count] = 1;

  std::span<const Record> rest(std::ranges::lower_bound(records_, from - start_, {}, &Record::offset),
                               records_.end());
  // It would otherwise be copied again and again as it grows. Half as much again allows for busy shards.
  const size_t likely_bytes = (end() - from) * wanted.size() / shard_count;
  if (excerpt.empty()) excerpt.reserve(likely_bytes + likely_bytes / 2);
  std::array<Record, records_picked_together> picked;
  while (!rest.empty()) {
    const std::span<const Record> some = rest.first(std::min(rest.size(), picked.size()));
    rest = rest.subspan(some.size());
    size_t count = 0;
    for (const Record& record : some) {
      picked[count] = record;
      count += is_wanted[record.shard];
    }
    size_t bytes = 0;
    for (const Record& record : std::span(picked).first(count)) {
      __builtin_prefetch(&groups_[record.offset]);
      __builtin_prefetch(&groups_[record.offset + record.size - 1]);
      bytes += sizeof(Lsn) + record.size;
    }
    excerpt.resize(excerpt.size() + bytes);
    char* out = excerpt.data() + excerpt.size() - bytes;
    for (const Record& record : std::span(picked).first(count)) {
      store(out, start_ + record.offset);
      out = copy_bytes(out + sizeof(Lsn), {&groups_[record.offset], record.size});
    }
  }
}

uint64_t IndexedLog::memory_bytes() const {
  return sizeof *this + groups_.capacity() + group_offsets_.capacity() * sizeof(uint32_t) +
         records_.capacity() * sizeof(Record);
}

}  // namespace spillway::storage
