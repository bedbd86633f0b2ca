// Where the pages came from that one task has used. A task finds the counts as it left them when it wakes,
// but does not begin at zero: what some work has used is the difference between two looks at current().
#pragma once

#include <cstdint>

namespace spillway {

struct PageReads {
  static PageReads& current() {
    static constinit thread_local PageReads reads;
    return reads;
  }

  PageReads& operator+=(const PageReads& other) {
    local_hits += other.local_hits;
    remote_reads += other.remote_reads;
    storage_reads += other.storage_reads;
    return *this;
  }
  PageReads since(const PageReads& earlier) const {
    return {local_hits - earlier.local_hits, remote_reads - earlier.remote_reads,
            storage_reads - earlier.storage_reads};
  }

  uint64_t local_hits = 0;
  uint64_t remote_reads = 0;
  uint64_t storage_reads = 0;
};

}  // namespace spillway
