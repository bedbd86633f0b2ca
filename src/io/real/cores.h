// Which cores a thread may run on. journal/cores.md says why that is not left to the kernel.
#pragma once

#include <pthread.h>

#include <string_view>
#include <vector>

#include "base/status.h"

namespace spillway::io {

// By the kernel's numbers, in rising order.
using Cores = std::vector<unsigned>;

// Those that the calling thread may run on.
Cores available_cores();
// Those of the main thread, which is no worker.
Cores cores_of_process();

// Reads "0-11,16", and refuses a core that is not available.
Result<Cores> parse_cores(std::string_view text);

// The threads that it starts afterwards are confined too.
Status confine_thread(pthread_t thread, const Cores& cores);
inline Status confine_this_thread(const Cores& cores) { return confine_thread(pthread_self(), cores); }

}  // namespace spillway::io
