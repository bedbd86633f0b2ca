#pragma once

#include <algorithm>

#include "io/tasks/clock.h"

namespace spillway::backup {

// For a time that a file or another machine has told: between 1970 and 2116, so that sums and differences
// of such times do not overflow.
inline io::WallTime within_reason(io::WallTime time) {
  return std::clamp(time, io::WallTime(), io::WallTime(io::Duration(INT64_MAX / 2)));
}

}  // namespace spillway::backup
