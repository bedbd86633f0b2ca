// A Ring on io_uring.
#pragma once

#include <memory>

#include "base/status.h"
#include "io/real/ring.h"

namespace spillway::io {

// Fails before Linux 6.1, if io_uring is forbidden, or if the user may lock no more memory.
Result<std::unique_ptr<Ring>> open_uring(int doorbell);

}  // namespace spillway::io
