// The number in a node's directory that says which cluster version is final. It is raised before anything is
// stored in that version's formats (FM1 in base/formats.h). Without the file it is the first.
#pragma once

#include <string>

#include "base/release.h"
#include "io/disk.h"

namespace spillway::cluster {

Result<ClusterVersion> read_final_version(io::Disk& disk, const std::string& directory);
Status write_final_version(io::Disk& disk, const std::string& directory, ClusterVersion version);

}  // namespace spillway::cluster
