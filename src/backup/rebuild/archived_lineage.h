// An archive may hold several histories of one cluster id. This finds the one that goes on from a backup.
#pragma once

#include <set>
#include <vector>

#include "backup/format/archive_format.h"

namespace spillway::backup {

struct ArchivedLineage {
  // The backup's timeline, and those that have continued it.
  log::Lineage lineage;
  // The latest start of a timeline of this history whose parent the archive lacks altogether. If the
  // lineage's log ends before that, it ends in a gap.
  Lsn goes_on_at{};

  // It fails if the log was continued in more than one way, as after a copy of the nodes' directories was
  // put back. Nothing in the archive says which of them is wanted.
  static Result<ArchivedLineage> find(const log::TimelinePoint& backup,
                                      std::vector<ArchivedTimeline> timelines);
};

// `first`, and all that went on from it.
std::set<log::TimelineId> branch_of(log::TimelineId first, const std::vector<ArchivedTimeline>& timelines);
// `last`, and all that it went on from.
std::set<log::TimelineId> way_to(log::TimelineId last, const std::vector<ArchivedTimeline>& timelines);
// For people.
std::string describe_branch(const ArchivedTimeline& first, const std::vector<ArchivedTimeline>& timelines);

}  // namespace spillway::backup
