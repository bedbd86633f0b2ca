// Whoever writes a backup encrypts it with the master key that it was given. These make sure that it has the
// cluster's, since one that was started without it would write the ledger in the clear.
#pragma once

#include <vector>

#include "base/ids.h"
#include "io/environment.h"

namespace spillway::backup {

// Fails as not_permitted if half of the keepers that answer have a master key that this process lacks.
Status check_has_key_of_cluster(io::Environment& environment, ClusterId cluster,
                                const std::vector<io::Address>& keepers);

}  // namespace spillway::backup
