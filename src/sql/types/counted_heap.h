#pragma once

namespace spillway::sql {

// Gives the pages that this thread's heaps no longer use back to the system. The allocator by itself does that only
// while the thread goes on allocating blocks of the same sizes, and so not after a burst.
void trim_heaps_of_this_thread();

}  // namespace spillway::sql
