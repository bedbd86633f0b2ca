#include "storage/feed/excerpt_cache.h"

#include <algorithm>

#include "log/groups.h"
#include "log/wire.h"

namespace spillway::storage {
namespace {

// A store with few shards, or none, still hears of its progress soon.
constexpr uint64_t most_log_in_a_reply = 8 * MiB;
// They take 6 MiB, and cover gigabytes of a load.
constexpr size_t most_outlines = 64 * 1024;

}  // namespace

RedoReply ExcerptCache::fetch(const RedoRequest& request, io::Deadline deadline) {
  RedoReply reply{.end = request.from};
  while (!extend(reply, request.wanted)) {
    const bool is_being_read = being_read_.contains(request.from);  // EC1.
    if (!(is_being_read ? read_ended_.wait(deadline) : read(request.from, deadline)).ok()) return reply;
  }
  while (reply.excerpt.size() < log::batch_bytes && reply.end - request.from < most_log_in_a_reply) {
    if (!extend(reply, request.wanted)) break;
  }
  covered_bytes_.add(reply.end - request.from);
  return reply;
}

// False if that would take a read.
bool ExcerptCache::extend(RedoReply& reply, const ShardSet& wanted) {
  if (const Stretch* const stretch = find(reply.end)) {
    stretch->copy_records(reply.end, wanted, reply.excerpt);
    reply.end = stretch->end;
    return true;
  }
  const auto outline = outlines_.find(reply.end);
  if (outline == outlines_.end() || !(outline->second.shards & wanted).empty()) return false;
  reply.end = outline->second.end;  // EC4.
  return true;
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

  ASSIGN_OR_RETURN(Stretch stretch,
                   sort_by_shard(from, Bytes(groups).substr(0, bytes_to_keep(from, groups))));
  note_outline(stretch);
  insert(std::move(stretch));
  return {};
}

// A stretch ends where another begins or once began, so that a store which comes from behind falls into step.
size_t ExcerptCache::bytes_to_keep(Lsn from, Bytes groups) const {
  Lsn end = from + groups.size();
  if (const auto later = outlines_.upper_bound(end); later != outlines_.begin()) {
    const auto& [start, last] = *std::prev(later);
    if (start > from && last.end > end) end = start;
  }
  if (const auto next = by_end_.upper_bound(from); next != by_end_.end() && next->second->start() > from) {
    end = std::min(end, next->second->start());
  }
  return log::whole_groups_size(groups.substr(0, end - from)) == end - from ? end - from : groups.size();
}

void ExcerptCache::note_outline(const Stretch& stretch) {
  Outline outline{.end = stretch.end};
  for (const Stretch::Record& record : std::span(stretch.records).first(stretch.records.size() - 1)) {
    if (record.shard == shard_count) return;  // Every store wants a placement.
    outline.shards.insert(record.shard);
  }
  outlines_.try_emplace(stretch.start(), outline);
  if (outlines_.size() > most_outlines) outlines_.erase(outlines_.begin());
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
      Encoder(stretch.bytes).put(record->lsn).put_raw(record->encoded());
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
