// UnsyncedWrites lets a file of direct writes outlive a sync that has found the disk full. A second sync
// would prove nothing (D3 in io/disk.h), so each write is read back, checked and made again. Any task may
// call it.
//   UW1. No other write is under way meanwhile, so space that has changed its owner is never overwritten.
#pragma once

#include <absl/container/btree_map.h>

#include "base/latch.h"
#include "io/disk.h"

namespace spillway::storage {

class UnsyncedWrites {
 public:
  explicit UnsyncedWrites(io::File& file) : file_(file) {}

  // Fails as disk_full between a sync that did so and the next that succeeds.
  Status write(uint64_t offset, Bytes bytes);
  // Those that begin there have lost their owner.
  void forget(uint64_t from, uint64_t until);
  // For one task at a time. It may be repeated if it fails as disk_full, and only then.
  Status sync();

 private:
  struct Write {
    uint64_t serial;
    uint32_t size;
    uint32_t checksum;
  };
  using Writes = absl::btree_map<uint64_t, Write>;  // By offset.

  Status write_again(uint64_t offset, const Write& write);

  io::File& file_;
  Latch latch_;
  Writes writes_;
  uint64_t next_serial_ = 0;
  size_t under_way_ = 0;
  bool are_in_doubt_ = false;
};

}  // namespace spillway::storage
