#pragma once

#include <memory>

#include "io/network.h"

namespace spillway::io {

std::unique_ptr<Network> make_tcp_network();

}  // namespace spillway::io
