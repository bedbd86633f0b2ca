// How much of its machine this process may use. A container's limits are those of its control group.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

namespace spillway::io {

struct MachineLimits {
  // `root` is the directory that holds proc/ and sys/.
  static MachineLimits read(const std::string& root = "/");

  size_t cores = 0;  // A quota of CPU time is rounded up to whole cores.
  uint64_t memory_bytes = 0;
};

}  // namespace spillway::io
