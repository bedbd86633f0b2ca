#include "backup/rebuild/archived_lineage.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace spillway::backup {

std::string describe_branch(const ArchivedTimeline& first, const std::vector<ArchivedTimeline>& timelines) {
  std::vector<uint64_t> ids;
  for (const log::TimelineId id : branch_of(first.id, timelines)) ids.push_back(raw(id));
  return fmt::format("from position {} (timelines {:016x})", first.start, fmt::join(ids, ", "));
}

std::set<log::TimelineId> way_to(log::TimelineId last, const std::vector<ArchivedTimeline>& timelines) {
  std::set<log::TimelineId> way;
  while (way.insert(last).second) {
    const auto found = std::ranges::find(timelines, last, &ArchivedTimeline::id);
    if (found != timelines.end()) last = found->parent;
  }
  return way;
}

std::set<log::TimelineId> branch_of(log::TimelineId first, const std::vector<ArchivedTimeline>& timelines) {
  std::set<log::TimelineId> branch{first};
  for (size_t size_before = 0; size_before != branch.size();) {
    size_before = branch.size();
    for (const ArchivedTimeline& timeline : timelines) {
      if (branch.contains(timeline.parent)) branch.insert(timeline.id);
    }
  }
  return branch;
}

Result<ArchivedLineage> ArchivedLineage::find(const log::TimelinePoint& backup,
                                              std::vector<ArchivedTimeline> timelines) {
  std::ranges::sort(timelines);
  timelines.erase(std::ranges::unique(timelines).begin(), timelines.end());

  ArchivedLineage found{{backup.history, {{backup.timeline}}}};
  log::Lineage& lineage = found.lineage;
  const auto goes_on = [&](const ArchivedTimeline& timeline) {
    return timeline.parent == lineage.current() && lineage.end_of(timeline.id) == no_lsn &&
           timeline.start >= std::max(backup.position, lineage.timelines.back().start);
  };
  for (auto next = std::ranges::find_if(timelines, goes_on); next != timelines.end();
       next = std::ranges::find_if(timelines, goes_on)) {
    if (const auto other = std::find_if(std::next(next), timelines.end(), goes_on);
        other != timelines.end()) {
      return error(Code::invalid_argument,
                   "its log was continued twice after this backup: {}, and {}. Restore a later backup, or "
                   "give one of these as --timeline",
                   describe_branch(*next, timelines), describe_branch(*other, timelines));
    }
    lineage.history = next->history;
    lineage.timelines.push_back({next->id, next->start});
  }

  for (const ArchivedTimeline& timeline : timelines) {
    const bool has_parent = std::ranges::count(timelines, timeline.parent, &ArchivedTimeline::id) != 0;
    if (timeline.history == lineage.history && !has_parent)
      found.goes_on_at = std::max(found.goes_on_at, timeline.start);
  }
  return found;
}

}  // namespace spillway::backup
