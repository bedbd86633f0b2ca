#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

namespace spillway::pool {

// How much the page directory keeps. Tests make all of these tiny, so that it forgets all the time.
struct DirectoryOptions {
  // So many consecutive pages are learned and forgotten together. A power of two, up to 512.
  uint64_t block_pages = 512;
  // Beyond so many entries, unused blocks are forgotten. By default it follows the size of the caches.
  std::optional<uint64_t> limit_pages;
  // A block stays for at least so long after its last use, whatever the limit.
  std::chrono::nanoseconds idle_time = std::chrono::seconds(5);
};

}  // namespace spillway::pool
