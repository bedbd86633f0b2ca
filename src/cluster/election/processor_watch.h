// ProcessorWatch finds out whether this node crawls: whether its threads get far less of the processor than
// they ask for, as under a CPU quota, beside a noisy neighbour, or on a machine that swaps. One task calls
// watch(), and any may call the rest.
//   PW1. Load alone never makes a node crawl. A worker that is late because it is busy has had its time.
//   PW2. It costs a few timers a second, until they come late on workers that have hardly run. Only then does
//        it hold a trial.
//   PW3. It never waits for the workers that it watches. On a node that crawls under load, a task may queue
//        there for a second.
//   PW4. Each worker is also judged alone. Every commit needs the reserved one, and any other has its clients.
#pragma once

#include <atomic>
#include <ctime>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "io/environment.h"

namespace spillway::cluster {

// The share of a trial's time in which the workers ran.
struct ProcessorShares {
  static constexpr double crawling_mean = 0.25;
  // One thread's share varies more on a busy machine than the mean of many.
  static constexpr double starved_worker = 0.15;

  double mean = 1;
  double least = 1;  // PW4.

  bool crawls() const { return mean < crawling_mean || least < starved_worker; }
  // The figure by which it crawls.
  double worst() const { return mean < crawling_mean ? mean : least; }
};

class ProcessorWatch {
 public:
  // A simulated machine has no processor. Its trials end as `simulated_share` says, or well if that is empty.
  ProcessorWatch(io::Environment& environment, std::function<double()> simulated_share);

  // Takes a second, or two if there is a suspicion. If the node crawls, returns the outcome of the trial.
  std::optional<ProcessorShares> watch();
  // Keeps every worker awake for a second. The outcome means the same on a loaded primary and on an idle standby.
  // Other tasks go first.
  ProcessorShares hold_trial();

  // Empty unless it has crawled several times in a row.
  std::string trouble() const;

 private:
  struct Worker {
    std::atomic<std::optional<clockid_t>> cpu_clock;  // Nothing until it has run its first task.
    std::atomic<io::Duration> punctual;               // The sum of its naps that ended in time.
  };
  // Each is a fraction of the time.
  struct Shares {
    double running = 0;
    double punctual = 0;
  };

  struct Observation {
    Shares workers;            // Their mean.
    std::vector<Shares> each;  // With the reserved one.
  };

  Observation observe() const;
  bool is_suspect() const;
  size_t worker_at(size_t index) const {
    return index + 1 < workers_.size() ? index : io::reserved_worker_index;
  }

  const std::function<double()> simulated_share_;
  std::vector<Worker> workers_;  // The last is the reserved one.
  std::atomic<size_t> crawls_in_a_row_ = 0;
  std::atomic<double> last_share_ = 1;
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
