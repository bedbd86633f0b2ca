#pragma once

#include "io/environment.h"

namespace spillway::log {

// After a failed sync nobody knows what the disk holds, and a retry that succeeds proves nothing.
// So the node stops, and comes back as one that cannot vouch for itself.
inline Status halt_on_failure(io::Environment& environment, Status synced) {
  if (!synced.ok()) environment.halt(synced.with_context("syncing the log"));
  return synced;
}

}  // namespace spillway::log
