#pragma once

namespace spillway::cli {

// Makes the allocator give freed pages back to the kernel at once. Otherwise each thread keeps its
// own peak until it is busy again, and the memory budget says little about what is resident.
void return_freed_memory_promptly();

// The opposite, for work that goes through one large buffer after the other. Faulting each of them in anew
// took a third of the time of a restore with an archive.
void keep_freed_memory_for_reuse();

// Both keep a bounded amount of large buffers for reuse (base/large_blocks.h).
void reuse_buffers_of_database();
void reuse_buffers_of_storage();
// The rest then goes back to the kernel on a thread of its own, which has the caller's cores and signal mask.
void start_trimming_thread();

}  // namespace spillway::cli
