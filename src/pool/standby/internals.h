#pragma once

#include "pool/refill/refill.h"

namespace spillway::pool {

// The parts of a BufferPool that the code in this folder works on.
struct Internals {
  Transfers::Context transfers;
  Digests& digests;
  const Screen& screen;
  Loader& loader;
  DirectoryTrimmer& trimmer;
  Refill& refill;
};

// Under the latch of an entry that is not resident. `frame` has been taken, and holds the page's latest
// version.
inline void admit_whole(Entry& entry, Frame& frame, Frames& frames, bool is_hot) {
  frame.base_version = frame.page.lsn();
  frame.origin.store(Origin::counted, std::memory_order_relaxed);
  frames.admit(frame, Purpose::demand, /*earlier_misses=*/is_hot ? 1 : 0);
  entry.residence.set_resident(frame.page);
}

}  // namespace spillway::pool
