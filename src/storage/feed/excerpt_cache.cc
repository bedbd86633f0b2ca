#include "storage/feed/excerpt_cache.h"

#include <algorithm>

#include "io/tasks/run_task.h"
#include "log/groups.h"
#include "log/wire.h"

namespace spillway::storage {
namespace {

// A store with few shards, or none, still hears of its progress soon.
constexpr uint64_t most_log_in_a_reply = 8 * MiB;
// They take 6 MiB, and cover gigabytes of a load.
constexpr size_t most_outlines = 64 * 1024;
constexpr io::Duration longest_wait_for_turn = std::chrono::milliseconds(20);
constexpr io::Duration time_between_reads = std::chrono::milliseconds(2);
constexpr io::Duration longest_read_ahead = std::chrono::milliseconds(50);
constexpr uint64_t old_log_divisor = 4;
// Commits may queue behind these reads, on the same disk.
constexpr uint64_t most_bytes_ahead = 3 * MiB;

}  // namespace

RedoReply ExcerptCache::fetch(const RedoRequest& request, io::Deadline deadline) {
  RedoReply reply{.end = request.from};
  const io::Deadline turn = std::min(deadline, io::after(longest_wait_for_turn));
  while (!extend(reply, request.wanted)) {
    if (!read_or_wait(request.from, turn, deadline).ok()) return reply;
  }
  while (reply.excerpt.size() < log::batch_bytes && reply.end - request.from < most_log_in_a_reply) {
    if (!extend(reply, request.wanted)) break;
  }
  reply.has_more = reply.end < durable_;
  covered_bytes_.add(reply.end - request.from);
  return reply;
}

// False if that would take a read.
bool ExcerptCache::extend(RedoReply& reply, const ShardSet& wanted) {
  if (const IndexedLog* const stretch = find(reply.end)) {
    stretch->copy_records(reply.end, wanted, reply.excerpt);
    reply.end = stretch->end();
    read_ahead(reply.end, wanted);
    return true;
  }
  const Outline* const outline = outline_to_skip(reply.end, wanted);
  if (outline != nullptr) reply.end = outline->end;
  return outline != nullptr;
}

// EC4.
const ExcerptCache::Outline* ExcerptCache::outline_to_skip(Lsn position, const ShardSet& wanted) const {
  const auto outline = outlines_.find(position);
  return outline != outlines_.end() && (outline->second.shards & wanted).empty() ? &outline->second : nullptr;
}

const IndexedLog* ExcerptCache::find(Lsn position) {
  const auto found = by_end_.upper_bound(position);
  if (found == by_end_.end() || !found->second->log.has_group_at(position)) return nullptr;  // EC2.
  Stretches& by_use = by_use_[found->second->is_old];
  by_use.splice(by_use.end(), by_use, found->second);
  return &found->second->log;
}

// Success says only that the cache is worth another look.
Status ExcerptCache::read_or_wait(Lsn from, io::Deadline turn, io::Deadline deadline) {
  if (being_read_.contains(from)) return read_ended_.wait(deadline);  // EC1.
  if (from >= newest_ || io::now() >= turn) return read(from, deadline);

  // EC5. The scan keeps its place while its store is sent the redo, but not while that store reads nothing.
  if (io::now() < scan_.expires_at && scan_.position < from) {
    const Status waited = read_ended_.wait(std::min(turn, scan_.expires_at));
    return waited.is(Code::timed_out) ? Status() : waited;
  }
  scan_ = {from, io::after(longest_wait_for_turn)};
  return read(from, deadline);
}

// Less is read sooner than another worker wakes.
bool ExcerptCache::has_much_after(Lsn position) const { return position + log::batch_bytes / 2 <= durable_; }

// EC6. What is read ahead must not displace what the store has yet to take.
void ExcerptCache::read_ahead(Lsn from, const ShardSet& wanted) {
  const Lsn until = from + std::min(most_bytes_ahead, capacity_bytes_ / old_log_divisor / 4);
  const bool is_its_turn = from >= newest_ || (from <= scan_.position && scan_.position <= until);  // EC5.
  for (Lsn next = from; is_its_turn && next <= until && has_much_after(next);) {
    if (const IndexedLog* const stretch = find(next)) {
      if (scan_.position == next) scan_.position = stretch->end();
      next = stretch->end();
      continue;
    }
    if (outline_to_skip(next, wanted) != nullptr) return;
    if (being_read_.insert(next).second) {
      if (next < newest_) scan_.expires_at = io::after(longest_wait_for_turn);
      reads_ahead_.spawn([this, next] { read(next, io::after(longest_read_ahead)).ignore(); });
    }
    next = likely_end_of_read(next);
  }
}

// As bytes_to_keep() will have it. Of log that has never been read, nobody knows where its groups begin.
Lsn ExcerptCache::likely_end_of_read(Lsn from) const {
  const auto later = outlines_.upper_bound(from + log::batch_bytes);
  if (later == outlines_.begin()) return max_lsn;
  const auto& [start, last] = *std::prev(later);
  if (start <= from) return last.end > from ? last.end : max_lsn;
  return last.end > from + log::batch_bytes ? start : max_lsn;
}

Status ExcerptCache::read(Lsn from, io::Deadline deadline) {
  being_read_.insert(from);
  Status status = read_and_index(from, deadline);
  being_read_.erase(from);
  read_ended_.notify();
  return status;
}

Status ExcerptCache::read_and_index(Lsn from, io::Deadline deadline) {
  const bool is_old = from < newest_;
  const auto run = [this, is_much = has_much_after(from)](auto step) {
    return is_much ? io::run_task(workers_, reading_worker_, step) : step();
  };
  std::string groups;
  RETURN_IF_ERROR(run([&] { return feed_.read(from, groups, deadline); }));
  // To ask wakes the keeper's thread, which stores that keep up are spared.
  if (!has_much_after(from + groups.size()) && groups.size() >= log::batch_bytes / 2) {
    const Lsn durable = feed_.durable();
    durable_ = std::max(durable_, durable);
  }
  read_bytes_.add(groups.size());
  if (find(from) != nullptr) return {};  // A store that was a little further behind has brought it.

  groups.resize(bytes_to_keep(from, groups));
  ASSIGN_OR_RETURN(IndexedLog log, run([&] { return IndexedLog::parse(from, std::move(groups), layout_); }));
  if (find(from) != nullptr) return {};
  if (scan_.position == from) scan_ = {log.end(), io::after(time_between_reads)};
  newest_ = std::max(newest_, log.end());
  durable_ = std::max(durable_, newest_);
  note_outline(log);
  insert({std::move(log), is_old});
  return {};
}

// A stretch ends where another begins or once began, so that a store which comes from behind falls into step.
size_t ExcerptCache::bytes_to_keep(Lsn from, Bytes groups) const {
  Lsn end = from + groups.size();
  if (const auto later = outlines_.upper_bound(end); later != outlines_.begin()) {
    const auto& [start, last] = *std::prev(later);
    if (start > from && last.end > end) end = start;
  }
  if (const auto next = by_end_.upper_bound(from);
      next != by_end_.end() && next->second->log.start() > from) {
    end = std::min(end, next->second->log.start());
  }
  if (end - from >= groups.size()) return groups.size();
  return log::whole_groups_size(groups.substr(0, end - from)) == end - from ? end - from : groups.size();
}

void ExcerptCache::note_outline(const IndexedLog& log) {
  if (const std::optional<ShardSet> shards = log.shards())
    outlines_.try_emplace(log.start(), log.end(), *shards);
  if (outlines_.size() > most_outlines) outlines_.erase(outlines_.begin());
}

void ExcerptCache::insert(Stretch stretch) {
  for (auto other = by_end_.upper_bound(stretch.log.start());
       other != by_end_.end() && other->second->log.start() < stretch.log.end();) {
    erase(other++->second);
  }
  auto& [recent, old] = by_use_;
  const auto& [recent_bytes, old_bytes] = memory_bytes_;
  memory_bytes_[stretch.is_old] += stretch.log.memory_bytes();
  while (recent_bytes + old_bytes > capacity_bytes_ && !by_end_.empty()) {  // EC3.
    const bool has_too_much_old = !old.empty() && old_bytes > capacity_bytes_ / old_log_divisor;
    erase((has_too_much_old || recent.empty() ? old : recent).begin());
  }
  Stretches& by_use = by_use_[stretch.is_old];
  const auto inserted = by_use.insert(by_use.end(), std::move(stretch));
  by_end_.emplace(inserted->log.end(), inserted);
}

void ExcerptCache::erase(Stretches::iterator stretch) {
  memory_bytes_[stretch->is_old] -= stretch->log.memory_bytes();
  by_end_.erase(stretch->log.end());
  by_use_[stretch->is_old].erase(stretch);
}

void ExcerptCache::report(MetricsVisitor& visitor) const {
  visitor.counter("relay_read_bytes_total", "Log that was read for the stores on other nodes.",
                  read_bytes_.value());
  visitor.counter("relay_covered_bytes_total",
                  "Log of which they were sent their excerpts, summed over them.", covered_bytes_.value());
}

}  // namespace spillway::storage
