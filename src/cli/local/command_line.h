// How each node of a local cluster is started: with the flags that an operator would use by hand.
#pragma once

#include <string>
#include <vector>

#include "cli/local/manifest.h"

namespace spillway::cli {

std::vector<std::string> command_line_for(const Manifest& manifest, const cluster::NodeRecord& node);
// What can change while the nodes run is in a file, which they read again at `spillway upgrade`.
Status write_settings_file(io::Disk& disk, const Manifest& manifest);

}  // namespace spillway::cli
