// How each node of a local cluster is started: with the flags that an operator would use by hand.
#pragma once

#include <string>
#include <vector>

#include "cli/local/manifest.h"

namespace spillway::cli {

std::vector<std::string> command_line_for(const Manifest& manifest, const cluster::NodeRecord& node);

}  // namespace spillway::cli
