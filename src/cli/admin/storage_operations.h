// Changes to the storage nodes of a running cluster.
#pragma once

#include <string>

#include "cli/admin/target.h"

namespace spillway::cli {

// One without a log. On separate machines, it is added by starting it.
Status add_storage_node(Target& target, const std::string& zone);
// A node that keeps the log stays, for that alone. Any other leaves the cluster.
Status drain_storage_node(Target& target, const std::string& name);
// `joining` names a running storage node with an empty directory. A local cluster can start its own.
Status replace_storage_node(Target& target, const std::string& leaving, const std::string& joining);

}  // namespace spillway::cli
