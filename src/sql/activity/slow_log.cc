#include "sql/activity/slow_log.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/memory_account.h"
#include "io/tasks/preemption.h"

namespace spillway::sql {

void SlowLog::write(absl::FunctionRef<std::string()> make_line) {
  {
    const std::lock_guard guard(latch_);
    if (io::now() >= second_ends_) {
      second_ends_ = io::after(std::chrono::seconds(1));
      lines_in_second_ = 0;
    }
    if (++lines_in_second_ > lines_per_second) {
      ++omitted_;
      return;
    }
  }
  // The statement may have committed, and its line must not make it fail.
  const auto finish = io::InterruptScope::uninterruptible();
  const auto refusal = MemoryRefusal::forbidden();
  std::string line = make_line();
  // A quoted name may hold a line break, and what follows would pass for a line of ours.
  std::ranges::replace_if(line, absl::ascii_iscntrl, '?');
  spdlog::warn("{}", line);
}

void SlowLog::report_omissions() {
  std::unique_lock guard(latch_);
  if (omitted_ == 0 || io::now() < second_ends_) return;
  const size_t omitted = std::exchange(omitted_, 0);
  guard.unlock();
  spdlog::warn("{} more lines like those were left out", omitted);
}

}  // namespace spillway::sql
