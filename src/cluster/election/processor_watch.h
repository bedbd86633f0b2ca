// ProcessorWatch finds out whether this node crawls: whether its threads get far less of the processor than
// they ask for, as under a CPU quota, beside a noisy neighbour, or on a machine that swaps. Only tasks of the
// worker that made it may call it.
//   PW1. Load alone never makes a node crawl. A worker that is late because it is busy has had its time.
//   PW2. It costs a few timers a second, until they come late on workers that have hardly run. Only then does
//        it hold a trial.
// A simulated machine has no processor, and never crawls.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "io/environment.h"

namespace spillway::cluster {

class ProcessorWatch {
 public:
  static constexpr double crawling_share = 0.25;

  explicit ProcessorWatch(io::Environment& environment) : environment_(environment) {}

  // Takes a second, or two if there is a suspicion. If the node crawls, returns the outcome of the trial.
  std::optional<double> watch(absl::FunctionRef<void()> before_trial);
  // Keeps every worker awake for a second, and returns the share of that time in which they ran. It means the
  // same on a loaded primary and on an idle standby. Other tasks go first.
  double hold_trial();

  // Empty unless it has crawled several times in a row.
  std::string trouble() const;

 private:
  io::Environment& environment_;
  size_t crawls_in_a_row_ = 0;
  double last_share_ = 1;
};

}  // namespace spillway::cluster
