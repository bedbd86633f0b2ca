// RunWriter makes a Run, one paced block at a time. It does not sync: the checkpointer does, before
// a manifest names the run. If it is dropped unfinished, its blocks are free again.
#pragma once

#include <utility>

#include "storage/files/pacer.h"
#include "storage/files/run.h"

namespace spillway::storage {

class RunWriter {
 public:
  RunWriter(BlockFile& file, Pacer& pacer, uint64_t run_id)
      : pacer_(pacer), run_id_(run_id), lease_(file), block_(file.block_bytes()) {}

  // In the order of slots.
  Status add(Slot slot, const Fragment& fragment);
  Result<std::shared_ptr<const Run>> finish(const Versions& versions);
  // How long it has waited for the disk since the last call.
  io::Duration take_write_time() { return std::exchange(write_time_, {}); }

 private:
  struct Stored {
    uint32_t offset;
    uint32_t size;
  };

  Result<Stored> append(Slot slot, Bytes body);
  Status write_block();

  Pacer& pacer_;
  const uint64_t run_id_;
  BlockFile::Lease lease_;
  io::AlignedBuffer block_;
  size_t filled_ = 0;
  io::Duration write_time_{};
  std::vector<Run::Place> places_;
};

}  // namespace spillway::storage
