#include "storage/backup/rebuild/archived_lineage.h"

#include <algorithm>

namespace spillway::storage {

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
                   "its log was continued twice after this backup: from position {} as timeline {:016x}, and "
                   "from {} as {:016x}. Restore a later backup, or move the files that have the unwanted "
                   "timeline in their names out of the archive",
                   next->start, raw(next->id), other->start, raw(other->id));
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

}  // namespace spillway::storage
