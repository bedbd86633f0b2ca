// The signed heads of users and orders that the keepers have put in the archive (AV9). Nothing here judges them.
#pragma once

#include "backup/rebuild/archived_log.h"
#include "io/environment.h"

namespace spillway::backup {

struct ArchivedHeads {
  std::vector<std::string> heads;  // Any keeper may have written anything.
  // The log that has been restored. A head of a point beyond it is of changes that the restore does not have.
  log::Lineage lineage;
  Lsn end{};
};

// All that were written from position `from` on. It does without those that are damaged, since each keeper has one.
Result<ArchivedHeads> read_archived_heads(io::Environment& environment, const ArchivedLog& log, Lsn from,
                                          Lsn end);

}  // namespace spillway::backup
