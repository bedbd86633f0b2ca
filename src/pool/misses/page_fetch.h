// What a caller passes to BufferPool::prefetch() for each of many pages.
#pragma once

#include "base/ids.h"
#include "pool/misses/arrivals.h"
#include "pool/misses/need.h"

namespace spillway::pool {

// A descent of `root`, begun after BufferPool::sighting_time() returned `as_of`, has found the leaf in charge
// of all the keys that are needed. That spares the screen a descent of its own (S4 in screen.h).
struct Sighting {
  RootId root = no_root;
  Lsn as_of = no_lsn;
};

struct PageFetch {
  PageId id{};
  Need need;
  Sighting sighting;
  Arrivals* arrivals = nullptr;  // Of a task on the caller's worker.
  bool is_missing = false;       // The result: pin() would have to wait.
  bool is_contended = false;     // Another fetch of the page was under way, and may not bring what is needed.
};

// What the pool knows of a leaf, wherever that is.
struct LeafState {
  Lsn version = no_lsn;
  size_t leeway_bytes = 0;   // See pool/local/leeways.h.
  bool is_resident = false;  // At least a slice of it is.
};

}  // namespace spillway::pool
