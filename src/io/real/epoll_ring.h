// A Ring without io_uring, which container runtimes forbid: epoll for sockets, and threads for the rest.
//   EP1. It makes the same calls with the same flags as the other, so what is durable there is durable here.
//   EP2. Reads have their own threads, so a write of the log never waits behind a flood of them.
#pragma once

#include <memory>

#include "io/real/ring.h"

namespace spillway::io {

std::unique_ptr<Ring> open_epoll_ring(int doorbell, const Cores& cores);

}  // namespace spillway::io
