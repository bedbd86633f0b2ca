// Growing and shrinking the storage of a running cluster. Each may be interrupted: the moves go on.
#pragma once

#include <string>

#include "cli/admin/target.h"

namespace spillway::cli {

// One without a log. On separate machines, it is added by starting it.
Status add_storage_node(Target& target, const std::string& zone);
// A node that keeps the log stays, for that alone. Any other leaves the cluster.
Status drain_storage_node(Target& target, const std::string& name);

}  // namespace spillway::cli
