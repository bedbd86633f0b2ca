#include "log/protocol/lineage.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"

namespace spillway::log {
namespace {

// So the fact is as durable as the timeline. One in 16 million other ids has such a mark too.
TimelineId with_mark(uint64_t random_bits, uint64_t mark) {
  constexpr uint64_t bits_of_mark = 0xFFFFFF;
  return TimelineId{(random_bits & ~bits_of_mark) | mark};
}

}  // namespace

bool Lineage::is_valid() const {
  return !timelines.empty() && timelines.size() <= max_timelines &&
         std::ranges::is_sorted(timelines, {}, &Timeline::start);
}

Lsn Lineage::end_of(TimelineId timeline) const {
  Lsn end = max_lsn;
  for (const auto& [id, start] : timelines | std::views::reverse) {
    if (id == timeline) return end;
    end = start;
  }
  return no_lsn;
}

size_t Lineage::index_at(Lsn position) const {
  const auto later = std::ranges::upper_bound(timelines, position, {}, &Timeline::start);
  return later == timelines.begin() ? 0 : later - timelines.begin() - 1;
}

TimelinePoint Lineage::point_at(Lsn end) const {
  if (end == no_lsn) return {};
  return {history, timelines[index_at(back_from(end, 1))].id, end};
}

bool Lineage::includes(const TimelinePoint& point) const {
  return point.position <= end_of(point.timeline);  // LI4.
}

Lsn Lineage::agreement_with(const Lineage& other) const {
  if (current() == other.current()) return max_lsn;
  absl::flat_hash_map<TimelineId, Lsn> their_ends;
  Lsn end = max_lsn;
  for (const auto& [id, start] : other.timelines | std::views::reverse)
    their_ends.emplace(id, std::exchange(end, start));
  for (const Timeline& timeline : timelines | std::views::reverse) {
    const auto theirs = their_ends.find(timeline.id);
    if (theirs != their_ends.end()) return std::min(end_of(timeline.id), theirs->second);
  }
  return no_lsn;
}

Lineage Lineage::recent() const {
  const auto count = static_cast<ptrdiff_t>(std::min(timelines.size(), max_recent_timelines));
  return {history, {timelines.end() - count, timelines.end()}};
}

TimelineId new_timeline(uint64_t random_bits, bool has_gone_back) {
  return has_gone_back ? with_mark(random_bits, 0xBAC0DE) : TimelineId{random_bits};
}

TimelineId new_trusted_timeline(uint64_t random_bits) { return with_mark(random_bits, 0xA11D15); }
TimelineId new_recorded_timeline(uint64_t random_bits) { return with_mark(random_bits, 0x0E7CD0); }

std::vector<TimelineId> Lineage::overrides() const {
  std::vector<TimelineId> marked;
  for (const auto& [id, start] : timelines) {
    if (id == new_timeline(raw(id), /*has_gone_back=*/true) || id == new_trusted_timeline(raw(id)))
      marked.push_back(id);
  }
  return marked;
}

bool Lineage::has_gone_back_since(TimelineId timeline) const {
  for (auto later = timelines.rbegin(); later != timelines.rend() && later->id != timeline; ++later) {
    if (later->id == new_timeline(raw(later->id), /*has_gone_back=*/true)) return true;
  }
  return false;
}

bool Lineage::has_been_recorded(Lsn end) const {
  constexpr uint64_t bytes_of_failed_takeovers = 1024;  // Their markers, and a few ticks.
  const auto first = std::ranges::find_if(timelines, [](const Timeline& timeline) {
    return timeline.id == new_recorded_timeline(raw(timeline.id));
  });
  return first != timelines.end() && end > first->start + bytes_of_failed_takeovers;
}

Lineage Lineage::continued(Lsn end, TimelineId fresh, bool is_vouched_for) const {
  CHECK(fresh != TimelineId{});
  if (is_vouched_for && history != TimelineId{} && timelines.back().start < end) return *this;

  Lineage lineage = *this;
  std::vector<Timeline>& kept = lineage.timelines;
  while (kept.size() > 1 && kept.back().start >= end) {
    if (kept.back().id == history) lineage.history = {};
    kept.pop_back();
  }
  kept.front().start = std::min(kept.front().start, end);
  kept.push_back({fresh, end});
  if (kept.size() > max_timelines) kept.erase(kept.begin());
  if (lineage.history == TimelineId{}) lineage.history = fresh;
  CHECK(lineage.is_valid());
  return lineage;
}

}  // namespace spillway::log
