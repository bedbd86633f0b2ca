#include "cli/node/allocator.h"

#include <mimalloc.h>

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

}  // namespace spillway::cli
