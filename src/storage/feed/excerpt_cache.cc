#include "storage/feed/excerpt_cache.h"

#include <algorithm>

#include "log/groups.h"
#include "log/wire.h"

namespace spillway::storage {
namespace {

// A store with few shards, or none, still hears of its progress soon.
constexpr uint64_t most_log_in_a_reply = 8 * MiB;

}  // namespace

RedoReply ExcerptCache::fetch(const RedoRequest& request, io::Deadline deadline) {
  RedoReply reply{.end = request.from};
  while (find(request.from) == nullptr) {
    const bool is_being_read = being_read_.contains(request.from);  // EC1.
    if (!(is_being_read ? read_ended_.wait(deadline) : read(request.from, deadline)).ok()) return reply;
  }
  while (reply.excerpt.size() < log::batch_bytes && reply.end - request.from < most_log_in_a_reply) {
    const Stretch* const stretch = find(reply.end);
    if (stretch == nullptr) break;
    stretch->copy_records(reply.end, request.wanted, reply.excerpt);
    reply.end = stretch->end;
  }
  covered_bytes_.add(reply.end - request.from);
  return reply;
}

const ExcerptCache::Stretch* ExcerptCache::find(Lsn position) {
  const auto found = by_end_.upper_bound(position);
  if (found == by_end_.end() || found->second->group_at(position) == nullptr) return nullptr;  // EC2.
  by_use_.splice(by_use_.end(), by_use_, found->second);
  return &*found->second;
}

Status ExcerptCache::read(Lsn from, io::Deadline deadline) {
  std::string groups;
  being_read_.insert(from);
  const Status status = feed_.read(from, groups, deadline);
  being_read_.erase(from);
  read_ended_.notify();
  RETURN_IF_ERROR(status);
  read_bytes_.add(groups.size());
  if (find(from) != nullptr) return {};  // A store that was a little further behind has brought it.

  // It ends where the next stretch begins, so that a store which comes from behind falls in with the others.
  if (const auto next = by_end_.upper_bound(from); next != by_end_.end() && next->second->start() > from) {
    const Bytes before = Bytes(groups).substr(0, next->second->start() - from);
    if (log::whole_groups_size(before) == before.size()) groups.resize(before.size());
  }
  ASSIGN_OR_RETURN(Stretch stretch, sort_by_shard(from, groups));
  insert(std::move(stretch));
  return {};
}

Result<ExcerptCache::Stretch> ExcerptCache::sort_by_shard(Lsn start, Bytes groups) const {
  Stretch stretch{.end = start};
  stretch.bytes.reserve(groups.size() + groups.size() / 8);
  while (const size_t size = log::first_group_size(groups)) {
    stretch.groups.push_back({stretch.end, stretch.records.size()});
    page::RecordReader records(groups.substr(0, size), stretch.end);
    while (const std::optional<page::Record> record = records.next()) {
      const bool is_placement = record->page == Placement::page_id;
      stretch.records.push_back({static_cast<uint32_t>(stretch.bytes.size()),
                                 is_placement ? shard_count : shard_of(layout_.extent_of(record->page))});
      page::write_record(Encoder(stretch.bytes).put(record->lsn), *record);
    }
    RETURN_IF_ERROR(records.status());
    groups.remove_prefix(size);
    stretch.end += size;
  }
  CHECK(groups.empty() && !stretch.groups.empty());  // The feed yields whole groups, and at least one.
  stretch.records.push_back({static_cast<uint32_t>(stretch.bytes.size()), shard_count});
  return stretch;
}

void ExcerptCache::insert(Stretch stretch) {
  for (auto other = by_end_.upper_bound(stretch.start());
       other != by_end_.end() && other->second->start() < stretch.end;) {
    erase(other++->second);
  }
  memory_bytes_ += stretch.memory_bytes();
  while (memory_bytes_ > capacity_bytes_ && !by_use_.empty()) erase(by_use_.begin());  // EC3.
  const auto inserted = by_use_.insert(by_use_.end(), std::move(stretch));
  by_end_.emplace(inserted->end, inserted);
}

void ExcerptCache::erase(Stretches::iterator stretch) {
  memory_bytes_ -= stretch->memory_bytes();
  by_end_.erase(stretch->end);
  by_use_.erase(stretch);
}

const ExcerptCache::Stretch::Group* ExcerptCache::Stretch::group_at(Lsn position) const {
  const auto found = std::ranges::lower_bound(groups, position, {}, &Group::start);
  return found != groups.end() && found->start == position ? &*found : nullptr;
}

void ExcerptCache::Stretch::copy_records(Lsn from, const ShardSet& wanted, std::string& excerpt) const {
  for (size_t index = group_at(from)->first_record; index + 1 < records.size(); ++index) {
    const Record& record = records[index];
    if (record.shard == shard_count || wanted.contains(record.shard)) {
      excerpt.append(bytes, record.offset, records[index + 1].offset - record.offset);
    }
  }
}

uint64_t ExcerptCache::Stretch::memory_bytes() const {
  return sizeof *this + bytes.capacity() + groups.capacity() * sizeof(Group) +
         records.capacity() * sizeof(Record);
}

void ExcerptCache::report(MetricsVisitor& visitor) const {
  visitor.counter("relay_read_bytes_total", "Log that was read for the stores on other nodes.",
                  read_bytes_.value());
  visitor.counter("relay_covered_bytes_total",
                  "Log of which they were sent their excerpts, summed over them.", covered_bytes_.value());
}

}  // namespace spillway::storage
