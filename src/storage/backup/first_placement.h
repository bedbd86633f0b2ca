// A restored cluster begins with its pages spread, since no node need have room for them all.
#pragma once

#include "io/environment.h"
#include "storage/placement/placement.h"

namespace spillway::storage {

// It depends on the set of stores alone, so nodes that are restored one by one agree on it. The pages are
// not spread if every store keeps the log.
Result<Placement> make_first_placement(std::vector<StoreIdentity> stores, const Layout& layout);

// The keepers compare their logs before they elect a writer, but nobody asks the other stores. One that was
// restored to a later time would take its pages for those of the new log, and serve them. So its directory
// is marked, and it does not start until a keeper has confirmed that they were restored to the same position.
Status mark_as_restored(io::Disk& disk, const std::string& node_directory, Lsn position);
Status confirm_restore(io::Environment& environment, const std::string& node_directory, ClusterId cluster,
                       const std::vector<io::Address>& keepers);

}  // namespace spillway::storage
