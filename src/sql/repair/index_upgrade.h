// Before 0.3.0, `release-page` put a leaf back in use without the changes that it had missed, and DROP TABLE
// could leave pages of a damaged tree behind. Nothing recorded either. So a database from then is checked
// once: its strays are freed, each table is compared with its indexes, and those that disagree are built
// anew.
//   IU1. It gives way to clients. It notes how far it has come, and the next primary goes on from there.
//   IU2. That note never passes an index that disagrees and has not been mended.
//   IU3. An index goes out of use with the batch that finds it to disagree.
#pragma once

#include <string>

#include "sql/repair/rebuild.h"
#include "txn/engine/engine.h"

namespace spillway::sql {

// Returns when that is done, or the task is cancelled. `trouble` is for `spillway status`.
void undo_harm_of_old_releases(const RebuildTools& tools, txn::Engine& engine, std::string& trouble);

}  // namespace spillway::sql
