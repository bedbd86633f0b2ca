// Runs seeds of the Scenario, each in a process of its own, so that one which crashes is reported like any
// other and none inherits anything from the last. test/simulation/README.md says how to use it.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "scenario.h"

namespace spillway::simulation {
namespace {

using cluster::Json;

struct Options {
  uint64_t first_seed = 1;
  uint64_t seeds = 1;
  size_t jobs = 1;
  uint64_t replay_every = 64;
  bool stops_at_failure = false;
  bool requires_coverage = false;
  std::optional<uint64_t> story_of;
  bool tells_transactions = false;
};

// A run of many seeds in which one of these never happened has checked less than it seems to.
constexpr std::array required_events = {"payments",
                                        "slow audits",
                                        "levellings of balances",
                                        "transactions in SQL",
                                        "reads on standbys",
                                        "payments through a gateway",
                                        "payments in flight at a failover",
                                        "open transactions lost at a failover",
                                        "farewells behind a payment that was answered at a failover",
                                        "tills that were terminated",
                                        "payments that were cancelled",
                                        "transactions fed",
                                        "transactions fed again",
                                        "schema changes",
                                        "writes beside schema changes",
                                        "writes under foreign keys",
                                        "rewrites of archives",
                                        "errors: outcome unknown",
                                        "write_set_spills_total",
                                        "blind_writes_total",
                                        "versions_forgotten_total",
                                        "overlays_folded_total",
                                        "commits_refused_total",
                                        "spilled_lock_waits_total",
                                        "history_file_bytes",
                                        "node_merges_total",
                                        "store_kept_pages_total",
                                        "bulk_waits_total",
                                        "records behind another",
                                        "short_batches_total",
                                        "batched_commits_total",
                                        "commands: replace-storage",
                                        "commands: drain-memory",
                                        "commands: drain-storage",
                                        "commands: abort",
                                        "commands: backup",
                                        "faults of a backup server during a backup",
                                        "restores with the archive",
                                        "restores without one server",
                                        "commands: switchover",
                                        "started_warm",
                                        "standby_storage_reads_total",
                                        "standby_refilled_pages_total",
                                        "pages from memory nodes",
                                        "copies rejected",
                                        "lasting faults that left reads owed",
                                        "lasting faults that left writes owed",
                                        "askings of status amid a defect",
                                        "keepers that came back under their names"};

// Its last line of output is its verdict.
[[noreturn]] void run_in_child(uint64_t seed, bool runs_twice, int output) {
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  spdlog::set_level(spdlog::level::off);
  Verdict verdict = run_scenario(seed);
  if (runs_twice && verdict.violation.empty() && run_scenario(seed) != verdict) {
    verdict.violation = "the seed does not replay exactly";
  }
  fmt::print("\n{}", cluster::to_text({{"violation", verdict.violation}, {"tally", verdict.tally}}));
  std::exit(EXIT_SUCCESS);  // NOLINT(concurrency-mt-unsafe): there is one thread.
}

Verdict read_verdict(int output, int exit_status) {
  std::ifstream file(fmt::format("/proc/self/fd/{}", output));
  std::vector<std::string> lines;
  for (std::string line; std::getline(file, line);) lines.push_back(std::move(line));
  if (exit_status == 0) {
    const Json verdict = Json::parse(lines.back());
    return {.violation = verdict.at("violation"), .tally = verdict.at("tally")};
  }
  for (const std::string& line : lines) {
    for (const char* mark : {"CHECK failed", "SUMMARY", "terminate called"}) {
      if (line.find(mark) != std::string::npos) return {.violation = line};
    }
  }
  return {.violation = fmt::format("the process ended with status {}", exit_status)};
}

int run_seeds(const Options& options) {
  struct Child {
    uint64_t seed;
    int output;
  };
  std::map<pid_t, Child> children;
  Tally tally;
  uint64_t started = 0;
  uint64_t failures = 0;
  while (true) {
    const bool is_covered =
        std::ranges::all_of(required_events, [&](const char* event) { return tally[event] > 0; });
    const bool has_enough =
        (options.stops_at_failure && failures > 0) || (options.requires_coverage && is_covered);
    while (children.size() < options.jobs && started < options.seeds && !has_enough) {
      const Child child{options.first_seed + started++, memfd_create("output", 0)};
      std::fflush(stdout);
      const pid_t pid = fork();
      CHECK(child.output >= 0 && pid >= 0);
      if (pid == 0) run_in_child(child.seed, child.seed % options.replay_every == 0, child.output);
      children[pid] = child;
    }
    if (children.empty()) break;
    int exit_status = 0;
    const Child child = children.extract(wait(&exit_status)).mapped();
    const Verdict verdict = read_verdict(child.output, exit_status);
    close(child.output);
    for (const auto& [event, count] : verdict.tally) tally[event] += count;
    if (verdict.violation.empty()) continue;
    ++failures;
    fmt::print("seed {}: {}\n", child.seed, verdict.violation);
  }

  for (const auto& [event, count] : tally) fmt::print("{:>12} {}\n", count, event);
  fmt::print("{} of {} seeds failed. To see the story of one: cluster_simulation --story SEED\n", failures,
             started);
  for (const char* event : required_events) {
    if (!options.requires_coverage || tally[event] > 0) continue;
    ++failures;
    fmt::print("No seed had any of these: {}\n", event);
  }
  return failures == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

int tell_story(uint64_t seed, bool tells_transactions) {
  spdlog::set_default_logger(spdlog::stdout_logger_st("story"));
  spdlog::set_level(tells_transactions ? spdlog::level::debug : spdlog::level::info);
  const Verdict verdict = run_scenario(seed);
  fmt::print("seed {}: {} (fingerprint {:016x})\n", seed,
             verdict.violation.empty() ? "passed" : verdict.violation, verdict.fingerprint);
  return verdict.violation.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace spillway::simulation

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace spillway::simulation;
  Options options;
  CLI::App app("Runs whole simulated clusters under random faults.");
  app.add_option("--first", options.first_seed, "The first seed");
  app.add_option("--seeds", options.seeds, "How many seeds");
  app.add_option("--jobs", options.jobs, "How many at a time")->check(CLI::PositiveNumber);
  app.add_option("--replay-every", options.replay_every, "Run one in so many twice, and compare")
      ->check(CLI::PositiveNumber);
  app.add_flag("--fail-fast", options.stops_at_failure, "Start no seed after one has failed");
  app.add_flag("--until-covered", options.requires_coverage,
               "Stop once the seeds have taken every main path, and fail if they do not");
  app.add_option("--story", options.story_of, "Run this one seed, and print the faults and the nodes' logs");
  app.add_flag("--transactions", options.tells_transactions, "Print each commit and error in the story too");
  CLI11_PARSE(app, argument_count, arguments);
  return options.story_of ? tell_story(*options.story_of, options.tells_transactions) : run_seeds(options);
}
