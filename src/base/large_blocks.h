// Large blocks of memory come straight from the kernel, and a few that have been freed are kept for the next
// user. The heap would either keep each thread's peak, or give everything back at once. A load then spends a
// fifth of its time on faulting the same buffers in again (journal/many-rows.md). Any thread may call these.
//   LG1. The spare blocks are the latest that were freed. There are none unless the process asks for them.
//   LG2. With a trimming thread, whoever frees a block does not wait for the kernel, which needs milliseconds
//        for a sort's memory. Until that thread has caught up, there may be three times as many spare bytes.
#pragma once

#include <cstddef>
#include <cstdint>

namespace spillway {

struct LargeBlockOptions {
  size_t least_bytes = SIZE_MAX;  // From this size on, operator new takes its blocks here too.
  size_t most_spare_bytes = 0;
};

// Before there are other threads.
void configure_large_blocks(const LargeBlockOptions& options);
bool is_large_block(size_t bytes);

// Null if the kernel refuses. With `is_filled_soon`, a new block gets all its pages in one call.
char* allocate_large_block(size_t bytes, bool is_filled_soon = false);
void free_large_block(void* block, size_t bytes);

// Gives spare blocks back to the kernel until at most so many bytes are left.
void trim_spare_blocks(size_t kept_bytes);
size_t spare_block_bytes();
// LG2. For a thread of its own.
[[noreturn]] void keep_trimming_spare_blocks();

}  // namespace spillway
