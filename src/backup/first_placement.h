// A restored cluster begins with its pages spread, since no node need have room for them all.
#pragma once

#include "storage/placement/placement.h"

namespace spillway::backup {

// It depends on the set of stores alone, so nodes that are restored one by one agree on it. The pages are
// not spread if every store keeps the log.
Result<storage::Placement> make_first_placement(std::vector<storage::StoreIdentity> stores,
                                                const storage::Layout& layout);

}  // namespace spillway::backup
