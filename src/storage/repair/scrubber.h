// Reading what nobody has asked for, to find damage. These functions run on the store's worker.
#pragma once

#include <absl/functional/function_ref.h>

#include "storage/extents/page_reader.h"
#include "storage/flush/checkpointer.h"

namespace spillway::storage {

// Reads the files without which a restart would find nothing: both manifests, and a keeper's control file.
// It also looks whether the files of the pages and of the log are still there, and has the node check its
// others.
Status check_files(const StoreOptions& options, BlockFile& file, Checkpointer& checkpointer,
                   RedoSource& source);

// Builds every page and reads every index and the other files about once a day, so that damage to a cold one
// is repaired before a second copy is lost. It also sees to it that what a freed page held does not stay on
// disk for longer. It runs until the task is cancelled.
void scrub_continually(ExtentTable& table, PageReader& reader, absl::FunctionRef<Status()> check_other_files,
                       uint64_t seed);

// Does the same at once for the extents that are in doubt after a start (T4).
void scrub_doubtful_extents(ExtentTable& table, PageReader& reader);

}  // namespace spillway::storage
