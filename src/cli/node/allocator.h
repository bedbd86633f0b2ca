#pragma once

namespace spillway::cli {

// Makes the allocator give freed pages back to the kernel at once. Otherwise each thread keeps its
// own peak until it is busy again, and the memory budget says little about what is resident.
void return_freed_memory_promptly();

}  // namespace spillway::cli
