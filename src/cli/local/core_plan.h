// How the nodes of a cluster on one machine share its cores.
// Each thread of the primary has a core, and the other nodes share the rest. So do the clients, which run
// wherever the kernel puts them. journal/cores.md and journal/time-on-one-machine.md have the measurements.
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
