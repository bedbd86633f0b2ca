// Lets a simulation replace the clock of its own thread.
#pragma once

#include "io/tasks/clock.h"

namespace spillway::io {

// Null restores the real clock.
void use_virtual_clock(const Instant* time);
bool clock_is_virtual();

}  // namespace spillway::io
