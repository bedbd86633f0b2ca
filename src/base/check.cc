#include "base/check.h"

#include <execinfo.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

namespace spillway {

void check_failed(const char* file, int line, std::string_view what) {
  alarm(5);  // The process must end even if its standard error does not drain.
  fmt::print(stderr, "{}:{}: CHECK failed: {}\n", file, line, what);
  std::array<void*, 48> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  std::abort();
}

}  // namespace spillway
