// ParkingPolicy decides whether a page that has come from storage is worth a place on a memory node that is
// full. Parking it costs 16 KiB on the wire, and the node gives up another page for it. Any thread may call
// it.
//   PP1. A page that is missed once is not parked. One that is soon missed again is.
//   PP2. While the pages that storage serves are used more often than the average page in remote memory, the
//        hot set has moved. Then nearly all are parked at their first miss.
// journal/admission-to-remote-memory.md compares it with others.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/ids.h"
#include "base/latch.h"
#include "base/lazy_memory.h"
#include "io/random.h"

namespace spillway::pool {

class ParkingPolicy {
 public:
  ParkingPolicy();

  // The capacity is that of all nodes together. `remote_reads` counts the misses that they have ever served.
  bool admits(PageId id, uint64_t capacity_pages, absl::FunctionRef<uint64_t()> remote_reads);

 private:
  void judge(uint64_t ghosts, uint64_t capacity_pages, uint64_t remote_reads);

  Latch latch_;
  io::Random random_{1};
  const LazyMemory ghosts_;  // Marks of recent candidates, each in a slot that a later one overwrites.
  bool has_hot_set_moved_ = false;

  // Since PP2 was last judged.
  uint64_t candidates_ = 0;
  uint64_t marked_probes_ = 0;
  uint64_t returned_probes_ = 0;
  uint64_t remote_reads_before_ = 0;
};

}  // namespace spillway::pool
