// The keepers compare their logs before they elect a writer, but nobody asks the other stores. One that was
// restored to a later time would take its pages for those of the new log, and serve them. So its directory
// is marked, and it does not start until a keeper has confirmed that they were restored to the same position.
#pragma once

#include "base/ids.h"
#include "io/environment.h"

namespace spillway::backup {

Status mark_as_restored(io::Disk& disk, const std::string& node_directory, Lsn position);
Status confirm_restore(io::Environment& environment, const std::string& node_directory, ClusterId cluster,
                       const std::vector<io::Address>& keepers);

}  // namespace spillway::backup
