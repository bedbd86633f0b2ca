// How the nodes of a cluster on one machine share its cores, much as separate machines would have
// it: each thread of the primary has a core, the memory nodes have a few between them, and so have the other
// nodes. Over a quarter are for the clients, which run wherever the kernel puts them, and which the memory
// nodes may join there. journal/cores.md has the measurements.
#pragma once

#include "cli/local/manifest.h"
#include "io/real/cores.h"

namespace spillway::cli {

size_t database_workers(const LocalSettings& settings);
size_t gateway_workers(const LocalSettings& settings);

// None on a small machine, or if the user has chosen the number of workers: the cores are then
// likely to be shared with more than this cluster.
io::Cores cores_for(const Manifest& manifest, const cluster::NodeRecord& node);
io::Cores standby_cores(const Manifest& manifest);

}  // namespace spillway::cli
