// Keeps sockets open for a moment after their owners have closed them. Any thread may call it, and it never waits.
#pragma once

#include <chrono>

#include "io/real/descriptor.h"

namespace spillway::io {

// A process that exits waits for them. It does nothing if many are kept already, or no descriptor is left.
void close_late(const Descriptor& socket, std::chrono::milliseconds delay);

}  // namespace spillway::io
