// Restores to a time in the log of 0.1.0 and 0.2.0, which has no ticks. Each keeper stamped its copy with the
// time at which it saw that log become durable. A stamp is late if the keeper was away, and is by one clock.
#pragma once

#include "backup/rebuild/archived_log.h"

namespace spillway::backup {

// Both take the stamps of two nodes, unless the archive has only one.
Result<bool> stamps_agree_it_ended_by(const ArchivedLog& log, Lsn end, io::WallTime time);
Result<bool> stamps_agree_it_began_after(const ArchivedLog& log, Lsn start, io::WallTime time);

}  // namespace spillway::backup
