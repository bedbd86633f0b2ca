// How many pages a tree has. Nothing keeps count, since every split of a table would then write to one page.
#pragma once

#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "io/tasks/clock.h"

namespace spillway::pool {
class BufferPool;
}

namespace spillway::btree {

inline constexpr size_t usual_sample_nodes = 1024;

// At most so many, at even distances.
std::vector<PageId> even_sample(const std::vector<PageId>& nodes, size_t most);

// It reads no leaf, and at most `sample_nodes` inner nodes of each level. The answer is exact if no level has
// more and the tree stands still. Otherwise it is an estimate from nodes that are spread evenly over the
// level.
Result<uint64_t> count_pages(pool::BufferPool& pool, RootId root, size_t sample_nodes, io::Deadline deadline);

}  // namespace spillway::btree
