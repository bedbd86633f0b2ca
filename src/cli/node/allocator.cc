#include "cli/node/allocator.h"

#include <mimalloc.h>
#include <pthread.h>

#include <thread>

#include "base/large_blocks.h"
#include "base/units.h"

// Builds with a sanitizer have its allocator instead.
#pragma weak mi_option_set

namespace spillway::cli {

void return_freed_memory_promptly() {
  if (&mi_option_set != nullptr) mi_option_set(mi_option_decommit_delay, 0);
}

void keep_freed_memory_for_reuse() {
  constexpr long delay_ms = 5000;
  if (&mi_option_set != nullptr) mi_option_set(mi_option_decommit_delay, delay_ms);
}

void reuse_buffers_of_database() {
  configure_large_blocks({.least_bytes = 48 * KiB, .most_spare_bytes = 64 * MiB});
}

// A store has too many smaller blocks for each to be a mapping.
void reuse_buffers_of_storage() {
  configure_large_blocks({.least_bytes = 512 * KiB, .most_spare_bytes = 32 * MiB});
}

void start_trimming_thread() {
  std::thread thread(keep_trimming_spare_blocks);
  pthread_setname_np(thread.native_handle(), "trimmer");
  thread.detach();
}

}  // namespace spillway::cli
