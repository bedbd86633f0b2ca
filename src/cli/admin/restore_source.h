#pragma once

#include "backup/restore.h"
#include "cli/admin/bulk_work.h"

namespace spillway::cli {

// Runs work that may have to ask the keepers of the backup's cluster where the log ends. If no key was given,
// and `spillway up` made that cluster on this machine, it takes the key and the keepers from its directory.
Status run_on_source(const Access& access, backup::RestoreSource& source, const BulkWork& work);

}  // namespace spillway::cli
