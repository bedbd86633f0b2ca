#include "pgwire/login/login_pacer.h"

#include <algorithm>
#include <mutex>

#include "io/tasks/task.h"

namespace spillway::pgwire {
namespace {

constexpr io::Duration patience_between_logins = std::chrono::milliseconds(30);
constexpr size_t most_evicted_at_once = 16;

}  // namespace

void LoginPacer::wait_for_place(absl::FunctionRef<bool()> is_full) {
  const std::scoped_lock lock(first_in_line_);
  const io::Instant arrival = io::now();
  while (!io::is_cancelled()) {
    ended_.reset();
    const size_t under_way = under_way_;
    loiterers_ = std::min(loiterers_, under_way);
    const bool is_crowded = under_way >= loiterers_ + logins_at_once;
    if (!is_crowded && !is_full()) break;
    // One that was evicted keeps its memory until its turn comes, which is behind all that can make progress.
    const bool has_evicted_enough = under_way > lobby_.size() + most_evicted_at_once;
    const io::Instant since =
        std::max(last_success_.load(), is_crowded || has_evicted_enough ? arrival : io::Instant());
    if (io::now() >= since + patience_between_logins) {
      loiterers_ = under_way;
      break;
    }
    ended_.wait(since + patience_between_logins).ignore();
  }
  ++under_way_;
}

void LoginPacer::note_end(bool has_logged_in) {
  if (has_logged_in) last_success_ = io::now();
  --under_way_;
  ended_.wake();
}

}  // namespace spillway::pgwire
