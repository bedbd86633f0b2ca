#pragma once

#include <memory>
#include <string>

#include "io/network.h"
#include "io/real/descriptor.h"
#include "io/tasks/worker_set.h"

namespace spillway::io {

// Makes every host but one seem to lie in another zone, for benchmarks. The side that connects delays both
// directions. It gains that zones and regions can be studied on one machine. It is off because it only slows
// a node down. Turn it on to measure, as `spillway up --zone-round-trip` does (journal/workbench.md).
struct ZoneDistance {
  std::string own_host;
  Duration round_trip{};
};

// It must be gone before the workers stop.
std::unique_ptr<Network> make_tcp_network(WorkerSet& workers, const ZoneDistance& distance = {});
// For a stream socket that is connected.
std::unique_ptr<Socket> adopt_socket(Descriptor socket, Address peer);

// To a Unix socket. It is no part of Network, whose addresses may come from peers, and must not name files.
Result<std::unique_ptr<Socket>> connect_to_path(const std::string& path, Deadline deadline);

}  // namespace spillway::io
