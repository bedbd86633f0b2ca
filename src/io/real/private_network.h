// A network within one process, on pairs of Unix sockets. No other process can connect, and every address
// is free.
#pragma once

#include <memory>

#include "io/network.h"

namespace spillway::io {

std::unique_ptr<Network> make_private_network();

}  // namespace spillway::io
