#include "sql/types/text_search.h"

#include <algorithm>
#include <cstring>

#include "base/units.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

// glibc's memmem is linear. Each window costs it a pass over `sought`, and so is at least as long.
size_t find_bytes(std::string_view text, std::string_view sought) {
  if (sought.empty()) return 0;
  const size_t stride = std::max<size_t>(4 * KiB, sought.size());
  for (size_t start = 0; start + sought.size() <= text.size(); start += stride) {
    check_for_interrupts();
    const std::string_view window = text.substr(start, stride + sought.size() - 1);
    if (const void* found = memmem(window.data(), window.size(), sought.data(), sought.size())) {
      return static_cast<const char*>(found) - text.data();
    }
  }
  return std::string_view::npos;
}

}  // namespace spillway::sql
