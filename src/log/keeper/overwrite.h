#pragma once

#include <absl/functional/function_ref.h>

#include "io/environment.h"

namespace spillway::log {

// Runs a durable write over space that has been reserved. Even that may find the disk full, as after a
// snapshot of the file system, and is then repeated until there is room. That is safe, unlike a second sync,
// since every byte is written again. Any other failure halts the node, and so does giving up the wait.
Status overwrite_or_halt(io::Environment& environment, absl::FunctionRef<Status()> write);

}  // namespace spillway::log
