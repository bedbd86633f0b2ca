// Has another worker make the large writes of a socket, with whatever encrypting that takes. The writing task
// waits for each, so the order stays, and its own worker is free meanwhile. Small writes are made in place.
#pragma once

#include <memory>

#include "io/network.h"
#include "io/tasks/worker_set.h"

namespace spillway::io {

std::unique_ptr<Socket> offload_large_writes(std::unique_ptr<Socket> socket, WorkerSet& workers,
                                             size_t worker);

}  // namespace spillway::io
