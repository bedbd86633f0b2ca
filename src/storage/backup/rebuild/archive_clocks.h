// Each node stamps its copy of the log by its own clock. These keep one wrong clock from deciding where a
// restore to a chosen time ends.
//   AK1. Log that only one node has seen by that time is not restored if another has stamped it later,
//        or would have, to judge by the last log that both have.
//   AK2. If it would matter which of them is right, that is an error.
//   AK3. A stamp that its node does not call on time (DT3) is only an upper bound, and says nothing against
//        an earlier one. Two such stamps do count against a third, as after a restart of all keepers.
//   AK4. Log that a node held when it lost its writer (DT4) counts from then on, unless another node went on
//        hearing that writer, and saw on time that the log became durable only later.
//   AK5. Two nodes that held the log count against a third whose stamp is over a second earlier. That is
//        an error, since they may also have been frozen with that log on its way to them.
//   AK6. A stamp that alone decides is not believed if its node's notes say that its clock was wrong, and by
//        enough to matter, or that it could not check it.
//   AK7. If a keeper died with log that it has no time for, up to a minority that were restarted before they
//        stamped it are no witnesses. They may have acknowledged it too, and have come back with old disks.
#pragma once

#include "storage/backup/rebuild/archived_log.h"

namespace spillway::storage {

struct ArchiveEnd {
  Lsn position{};
  std::optional<io::WallTime> time;  // Of the last redo, if there was any.
  log::TimelineId timeline{};        // Of the last byte.
};

// `furthest` is how far the log goes until the query's time by any clock, and `witness` is the node with that
// clock. The result is no further.
Result<ArchiveEnd> confirm_by_another_clock(const ArchivedLog& log, const ArchiveQuery& query,
                                            const ArchiveEnd& furthest, const std::string& witness);

// Whether two nodes have log beyond `position` from before the query's time. A copy of `position` itself that
// is too late is then from a node that caught up afterwards, and those that were on time have been lost.
Result<bool> goes_on_in_time(const ArchivedLog& log, const ArchiveQuery& query, Lsn position);

// For a restore that ends there because all copies of what follows are too late. This fails if they were
// caught up on (DT3), all but at most one of a node that had been away. Example: the keepers were replaced
// one by one while the archive was down, and their times went with them. Or they all died before they had
// archived it. It also fails if none was on time, and another node's copy has been lost.
Status check_some_node_was_on_time(const ArchivedLog& log, const ArchiveQuery& query, const ArchiveEnd& end);

// For a restore that ends there because nothing follows. This fails unless the notes show that nothing was
// committed from there until the query's time, or the keepers were of a version that wrote none. Example: the
// archive has been out of reach since, or the keepers died with the last commits.
Status check_archive_reaches_time(io::Network& network, const ArchivedLog& log, const ArchiveQuery& query,
                                  const ArchiveEnd& end);

// A backup is dated by the machine that ran the command. This fails if two nodes say that the log where the
// query begins is later than its time.
Status check_backup_is_early_enough(const ArchivedLog& log, const ArchiveQuery& query);

}  // namespace spillway::storage
