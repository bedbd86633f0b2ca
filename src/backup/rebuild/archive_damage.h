#pragma once

#include "backup/rebuild/archived_log.h"
#include "io/environment.h"

namespace spillway::backup {

// Describes a node's lost file that began at one of these positions or between them, if a trailer proves one.
Result<std::optional<std::string>> find_lost_newest_file(const ArchivedLog& log, Lsn from, Lsn end);

// Reads every node's copy of the log between the two positions, where a restore reads only one. It describes
// each file that is damaged, and log that has lost a copy.
Result<std::vector<std::string>> find_archive_damage(io::Environment& environment, const ArchivedLog& log,
                                                     Lsn from, Lsn end, size_t keeper_count,
                                                     const ShowProgress& show);

}  // namespace spillway::backup
