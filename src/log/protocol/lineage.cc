#include "log/protocol/lineage.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"

namespace spillway::log {

bool Lineage::is_valid() const {
  return !timelines.empty() && timelines.size() <= max_timelines &&
         std::ranges::is_sorted(timelines, {}, &Timeline::start);
}

Lsn Lineage::end_of(TimelineId timeline) const {
  const auto found = std::ranges::find(timelines, timeline, &Timeline::id);
  if (found == timelines.end()) return no_lsn;
  return std::next(found) == timelines.end() ? max_lsn : std::next(found)->start;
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
  // Were the forgotten timelines refused, keepers that restart again and again while the page stores are
  // away would lock those out for good.
  const bool is_forgotten = point.history == history && point.position <= timelines.front().start;
  return point.position <= end_of(point.timeline) || is_forgotten;
}

Lsn Lineage::agreement_with(const Lineage& other) const {
  for (const Timeline& timeline : timelines | std::views::reverse) {
    const Lsn theirs = other.end_of(timeline.id);
    if (theirs != no_lsn) return std::min(end_of(timeline.id), theirs);
  }
  return no_lsn;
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
