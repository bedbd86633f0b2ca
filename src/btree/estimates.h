// What a few pages tell about a range of a tree. Nothing waits for these readings and they retry nothing, so
// a node that is split or merged meanwhile is merely miscounted.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "io/tasks/clock.h"
#include "page/page.h"
#include "spillway/status.h"

namespace spillway::pool {
class BufferPool;
}

namespace spillway::btree {

// The entries that were counted, and the leaves whose entries were not.
struct SpanSize {
  double entries = 0;
  double leaves = 0;
};

// It reads a leaf only where the range covers at most three children of that leaf's parent.
Result<SpanSize> estimate_range(pool::BufferPool& pool, RootId root, page::KeySpan keys,
                                io::Deadline deadline);

// Visits about `entries` entries from about `leaves` leaves, which are spread evenly over the range, and
// returns how many such a leaf has on average. `visit` runs under a latch.
Result<double> sample_range(pool::BufferPool& pool, RootId root, page::KeySpan keys, size_t leaves,
                            size_t entries, absl::FunctionRef<void(Bytes key, Bytes value)> visit,
                            io::Deadline deadline);

}  // namespace spillway::btree
