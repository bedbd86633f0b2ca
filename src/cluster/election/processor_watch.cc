#include "cluster/election/processor_watch.h"

#include <ctime>
#include <vector>

#include "io/random.h"
#include "io/tasks/virtual_clock.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration observation_time = 1s;
// Drawn at random, so that the timers do not fall into step with whatever stops the process.
constexpr io::Duration shortest_nap = 25ms;
constexpr io::Duration longest_nap = 75ms;
constexpr io::Duration late_timer = 2ms;
constexpr double suspicious_lateness = 0.5;
constexpr size_t crawls_to_report = 2;

io::Duration cpu_time_of_thread() {
  timespec time{};
  CHECK(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + io::Duration(time.tv_nsec);
}

// Each is a fraction of the time.
struct WorkerFigures {
  double running = 0;
  double late = 0;
};

// The mean over all workers, each of which repeats `step`. That says whether it ended late.
template <typename Step>
WorkerFigures observe_workers(io::Environment& environment, Step step) {
  std::vector<WorkerFigures> figures(environment.worker_count());
  io::TaskGroup observers(environment);
  for (size_t worker = 0; worker < figures.size(); ++worker) {
    observers.spawn_on(worker, [&, &own = figures[worker],
                                random = io::Random(environment.random())]() mutable {
      const io::Instant start = io::now();
      const io::Duration ran_before = cpu_time_of_thread();
      io::Duration late{};
      while (io::now() < start + observation_time && !io::is_cancelled()) {
        const io::Instant begun = io::now();
        if (step(random)) late += io::now() - begun;
      }
      const double passed_s = io::to_seconds(io::now() - start);
      own = {io::to_seconds(cpu_time_of_thread() - ran_before) / passed_s, io::to_seconds(late) / passed_s};
    });
  }
  observers.join();
  WorkerFigures mean;
  for (const WorkerFigures& one : figures) {
    mean.running += one.running / static_cast<double>(figures.size());
    mean.late += one.late / static_cast<double>(figures.size());
  }
  return mean;
}

bool oversleeps(io::Random& random) {
  const io::Instant due = io::after(random.between(shortest_nap, longest_nap));
  return io::sleep_until(due).ok() && io::now() > due + late_timer;
}

bool are_workers_late_without_running(io::Environment& environment) {
  const WorkerFigures figures = observe_workers(environment, oversleeps);
  return figures.late > suspicious_lateness && figures.running < ProcessorWatch::crawling_share;
}

}  // namespace

std::optional<double> ProcessorWatch::watch(absl::FunctionRef<void()> before_trial) {
  if (io::clock_is_virtual()) {
    io::sleep_for(observation_time).ignore();
    return std::nullopt;
  }
  const bool is_suspect = crawls_in_a_row_ == 1 || are_workers_late_without_running(environment_);
  if (is_suspect) before_trial();
  last_share_ = is_suspect ? hold_trial() : 1;
  const bool crawls = last_share_ < crawling_share && !io::is_cancelled();
  crawls_in_a_row_ = crawls ? crawls_in_a_row_ + 1 : 0;
  return crawls ? std::optional(last_share_) : std::nullopt;
}

double ProcessorWatch::hold_trial() {
  if (io::clock_is_virtual()) return 1;
  const auto stay_awake = [](io::Random&) {
    io::yield();
    return false;
  };
  return observe_workers(environment_, stay_awake).running;
}

std::string ProcessorWatch::trouble() const {
  if (crawls_in_a_row_ < crawls_to_report) return "";
  return fmt::format(
      "crawls: its threads get {:.0f}% of the processor time that they ask for; look at its machine",
      100 * last_share_);
}

}  // namespace spillway::cluster
