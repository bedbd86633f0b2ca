#include "cluster/election/processor_watch.h"

#include <pthread.h>

#include <algorithm>
#include <span>

#include "io/random.h"
#include "io/tasks/priority.h"
#include "io/tasks/virtual_clock.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration observation_time = 1s;
// Drawn at random, so that the timers do not fall into step with whatever stops the process.
constexpr io::Duration shortest_nap = 25ms;
constexpr io::Duration longest_nap = 75ms;
constexpr io::Duration late_timer = 2ms;
constexpr double suspicious_punctuality = 0.5;
constexpr size_t crawls_to_report = 2;

io::Duration read_clock(clockid_t clock) {
  timespec time{};
  CHECK(clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + io::Duration(time.tv_nsec);
}

clockid_t cpu_clock_of_this_thread() {
  clockid_t clock{};
  CHECK(pthread_getcpuclockid(pthread_self(), &clock) == 0);
  return clock;
}

void take_naps(io::Random random, std::atomic<io::Duration>& punctual) {
  while (true) {
    const io::Duration nap = random.between(shortest_nap, longest_nap);
    const io::Instant due = io::after(nap);
    if (!io::sleep_until(due).ok()) return;
    if (io::now() <= due + late_timer) punctual = punctual.load() + nap;
  }
}

}  // namespace

ProcessorWatch::ProcessorWatch(io::Environment& environment, std::function<double()> simulated_share)
    : simulated_share_(std::move(simulated_share)),
      workers_(environment.worker_count() + 1),
      tasks_(environment) {
  if (io::clock_is_virtual()) return;
  for (size_t index = 0; index < workers_.size(); ++index) {
    tasks_.spawn_on(worker_at(index), [&worker = workers_[index], seed = environment.random()] {
      worker.cpu_clock = cpu_clock_of_this_thread();
      take_naps(io::Random(seed), worker.punctual);
    });
  }
}

ProcessorWatch::Observation ProcessorWatch::observe() const {
  using Times = std::pair<io::Duration, io::Duration>;
  const auto times_of = [](const Worker& worker) {
    const std::optional<clockid_t> clock = worker.cpu_clock;
    return Times(clock ? read_clock(*clock) : io::Duration{}, worker.punctual.load());
  };
  const io::Instant start = io::now();
  std::vector<Times> before(workers_.size());
  std::ranges::transform(workers_, before.begin(), times_of);
  if (!io::sleep_for(observation_time).ok()) return {{.running = 1, .punctual = 1}};
  if (io::clock_is_virtual()) return {{.running = simulated_share_ ? simulated_share_() : 1}};
  const double passed_s = io::to_seconds(io::now() - start);
  Observation seen;
  for (size_t index = 0; index < workers_.size(); ++index) {
    const auto [ran, punctual] = times_of(workers_[index]);
    seen.each.push_back({io::to_seconds(ran - before[index].first) / passed_s,
                         io::to_seconds(punctual - before[index].second) / passed_s});
  }
  const std::span<const Shares> others = std::span(seen.each).first(workers_.size() - 1);
  for (const Shares& shares : others) {
    seen.workers.running += shares.running / static_cast<double>(others.size());
    seen.workers.punctual += shares.punctual / static_cast<double>(others.size());
  }
  return seen;
}

bool ProcessorWatch::is_suspect() const {
  const io::Instant start = io::now();
  const Observation seen = observe();
  // It was frozen, and has better things to do now than to stand trial.
  if (io::now() - start > 2 * observation_time) return false;
  return (seen.workers.punctual < suspicious_punctuality &&
          seen.workers.running < ProcessorShares::crawling_mean) ||
         std::ranges::any_of(seen.each, [](const Shares& one) {
           return one.punctual < suspicious_punctuality && one.running < ProcessorShares::starved_worker;
         });
}

std::optional<ProcessorShares> ProcessorWatch::watch() {
  const ProcessorShares shares = crawls_in_a_row_ == 1 || is_suspect() ? hold_trial() : ProcessorShares();
  if (shares.crawls()) last_share_ = shares.worst();
  crawls_in_a_row_ = shares.crawls() ? crawls_in_a_row_ + 1 : 0;
  return shares.crawls() ? std::optional(shares) : std::nullopt;
}

ProcessorShares ProcessorWatch::hold_trial() {
  for (size_t index = 0; index < workers_.size() && !io::clock_is_virtual(); ++index) {
    tasks_.spawn_on(worker_at(index), [end = io::after(observation_time)] {
      // It queues behind long work and short work in turn. As either alone, it would take that one's share.
      while (io::now() < end && !io::is_cancelled()) {
        const io::BackgroundScope behind_long_work;
        io::yield();
      }
    });
  }
  const Observation seen = observe();
  ProcessorShares shares{seen.workers.running, seen.workers.running};
  for (const Shares& one : seen.each) shares.least = std::min(shares.least, one.running);
  return shares;
}

std::string ProcessorWatch::trouble() const {
  if (crawls_in_a_row_ < crawls_to_report) return "";
  return fmt::format(
      "crawls: its threads get {:.0f}% of the processor time that they ask for; look at its machine",
      100 * last_share_);
}

}  // namespace spillway::cluster
