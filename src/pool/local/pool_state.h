// PoolState is all that a pool knows about pages. It can pass from one pool to the next, and so a standby
// takes over warm. The next one's log must begin where the redo that has been applied to it ends.
#pragma once

#include "memory/seating.h"
#include "pool/local/digests.h"
#include "pool/local/directory.h"
#include "pool/local/frames.h"

namespace spillway::pool {

struct PoolState {
  PoolState(size_t frame_count, uint64_t block_pages) : directory(block_pages), frames(frame_count) {}

  Directory directory;
  Frames frames;
  Digests digests;
  // As the last pool left them.
  PageId end{};
  memory::Seating seating;
};

}  // namespace spillway::pool
