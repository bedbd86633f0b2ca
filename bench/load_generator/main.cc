// The yardstick's traffic from a client that behaves like an application's pool. See docs/performance.md.
#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <nlohmann/json.hpp>

#include "cli/commands/decimal.h"
#include "io/real/environment.h"
#include "load_generator/pool.h"

namespace spillway::bench {
namespace {

using Json = nlohmann::ordered_json;
using std::chrono::seconds;

struct Settings {
  std::string dsn;
  int64_t scale = 256;
  std::string mix = "uniform";
  size_t clients = 512;
  size_t depth = 1;
  size_t threads = std::max<size_t>(1, io::available_cores().size() / 8);
  size_t logins_at_once = 64;
  double rate = 0;
  int warmup_s = 10;
  int run_s = 30;
  int timeout_ms = 2000;
  int patience_s = 60;
  int give_up_ms = 0;
  bool storms = false;
  double burst = 1;
  int burst_from_s = 0;
  int burst_to_s = 0;

  io::Duration timeout() const { return std::chrono::milliseconds(timeout_ms); }
  io::Duration patience() const { return seconds(patience_s); }
};

// One pool on each thread.
class Pools {
 public:
  Pools(io::Environment& environment, Connector& connector, const Mix& mix, const Settings& settings)
      : environment_(environment), pools_(settings.threads) {
    for (size_t thread = 0; thread < pools_.size(); ++thread) {
      const auto share_of = [&](size_t total) {
        return std::max<size_t>(1, (total + thread) / pools_.size());
      };
      const PoolSettings share{.connections = share_of(settings.clients),
                               .depth = settings.depth,
                               .logins_at_once = share_of(settings.logins_at_once),
                               .rate = settings.rate / static_cast<double>(pools_.size()),
                               .timeout = settings.timeout(),
                               .give_up_after = std::chrono::milliseconds(settings.give_up_ms),
                               .storms = settings.storms,
                               .burst = settings.burst,
                               .burst_from = seconds(settings.burst_from_s),
                               .burst_to = seconds(settings.burst_to_s)};
      io::run_task(environment, thread, [&] {
        pools_[thread] = std::make_unique<Pool>(environment, connector, mix, share, environment.random());
      });
    }
  }

  // Calls it for one after another, each on its own thread.
  void visit(const std::function<void(Pool&)>& function) {
    for (size_t thread = 0; thread < pools_.size(); ++thread) {
      io::run_task(environment_, thread, [&] { function(*pools_[thread]); });
    }
  }

  Status fill(io::Deadline deadline) {
    Status status;
    visit([&](Pool& pool) {
      if (status.ok()) status = pool.fill(deadline);
    });
    return status;
  }

  Tally take_tally() {
    Tally all;
    visit([&](Pool& pool) { all.add(pool.take_tally()); });
    return all;
  }

  size_t connected() {
    size_t count = 0;
    visit([&](Pool& pool) { count += pool.connected(); });
    return count;
  }

  Pool::Outcome finish(io::Deadline deadline) {
    Pool::Outcome all;
    visit([&](Pool& pool) {
      const Pool::Outcome outcome = pool.finish(deadline);
      all.acknowledged.add(outcome.acknowledged);
      all.unsent += outcome.unsent;
      all.unresolved += outcome.unresolved;
      all.given_up_in_doubt += outcome.given_up_in_doubt;
    });
    return all;
  }

 private:
  io::Environment& environment_;
  std::vector<std::unique_ptr<Pool>> pools_;
};

struct Record {
  Tally whole_run;
  Tally timed;
  uint64_t worst_second = UINT64_MAX;
  double timed_cpu_s = 0;
  Pool::Outcome outcome;
};

double own_cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void print(const Json& line) {
  fmt::print("{}\n", line.dump(-1, ' ', false, Json::error_handler_t::replace));
  std::fflush(stdout);
}

void print_second(int second, const Tally& tally, size_t connected) {
  print({{"second", second},
         {"tps", tally.transactions},
         {"p50_ms", tally.latencies.percentile_ms(0.5)},
         {"p99_ms", tally.latencies.percentile_ms(0.99)},
         {"max_ms", tally.latencies.percentile_ms(1)},
         {"connected", connected},
         {"errors", tally.errors},
         {"wrong", tally.wrong}});
}

// The seconds of the warm-up have the numbers up to zero.
Result<Record> drive(Pools& pools, const Settings& settings) {
  const io::Instant start = io::now();
  const io::Instant timed_start = start + seconds(settings.warmup_s);
  pools.visit([&](Pool& pool) { pool.start(start, timed_start + seconds(settings.run_s)); });
  Record record;
  for (int second = 1 - settings.warmup_s; second <= settings.run_s; ++second) {
    const double cpu_before_s = own_cpu_s();
    RETURN_IF_ERROR(io::sleep_until(timed_start + seconds(second)));
    const Tally tally = pools.take_tally();
    print_second(second, tally, pools.connected());
    record.whole_run.add(tally);
    if (second <= 0) continue;
    record.timed.add(tally);
    record.worst_second = std::min(record.worst_second, tally.transactions);
    record.timed_cpu_s += own_cpu_s() - cpu_before_s;
  }
  record.outcome = pools.finish(io::after(settings.patience()));
  const Tally stragglers = pools.take_tally();
  record.whole_run.add(stragglers);
  record.timed.latencies.add(stragglers.latencies);
  return record;
}

Json summarize(const Record& record, const Settings& settings) {
  const auto transactions = static_cast<double>(record.timed.transactions);
  const Latencies& latencies = record.timed.latencies;
  return {{"offered", settings.rate == 0 ? Json() : Json(std::llround(settings.rate))},
          {"tps", std::llround(transactions / settings.run_s)},
          {"worst_second_tps", record.worst_second},
          {"p50_ms", latencies.percentile_ms(0.5)},
          {"p99_ms", latencies.percentile_ms(0.99)},
          {"p999_ms", latencies.percentile_ms(0.999)},
          {"max_ms", latencies.percentile_ms(1)},
          {"client_cpu_us", std::round(record.timed_cpu_s * 1e8 / transactions) / 100},
          {"mix", settings.mix},
          {"clients", settings.clients},
          {"depth", settings.depth},
          {"payments", record.outcome.acknowledged.count()},
          {"reconnects", record.whole_run.logins},
          {"in_doubt", record.whole_run.in_doubt},
          {"already_posted", record.whole_run.already_posted},
          {"unsent", record.outcome.unsent},
          {"unresolved", record.outcome.unresolved},
          {"errors", record.whole_run.errors},
          {"wrong", record.whole_run.wrong}};
}

Result<Json> measure(io::Environment& environment, const Settings& settings) {
  Result<Dsn> dsn = Dsn::parse(settings.dsn);
  RETURN_IF_ERROR(dsn.status().with_context("--dsn"));
  Connector connector(environment.network(), *std::move(dsn));
  const Mix mix(settings.scale, settings.mix == "regulars" ? 80 : 0, io::Random(environment.random()));
  Auditor auditor(environment, connector, std::max(settings.timeout(), shortest_login_timeout),
                  settings.patience());
  RETURN_IF_ERROR(auditor.check_size(mix));
  ASSIGN_OR_RETURN(PaymentTotals expected, auditor.read_totals());

  Pools pools(environment, connector, mix, settings);
  RETURN_IF_ERROR(pools.fill(io::after(settings.patience())));
  ASSIGN_OR_RETURN(const Record record, drive(pools, settings));

  Json summary = summarize(record, settings);
  expected.add(record.outcome.acknowledged);
  const auto complaints =
      auditor.audit(mix, expected, record.outcome.unresolved + record.outcome.given_up_in_doubt);
  if (!complaints.ok()) {
    summary["error"] = complaints.status().with_context("the audit").message();
    return summary;
  }
  for (const std::string& complaint : *complaints) summary["wrong"][complaint] = 1;
  if (record.outcome.unresolved > 0) summary["error"] = "some transactions never succeeded";
  return summary;
}

void add_flags(CLI::App& app, Settings& settings) {
  app.add_option("--dsn", settings.dsn, "A libpq connection string, which may list several hosts")
      ->required();
  app.add_option("--rate", settings.rate, "Offered transactions a second; without it, flat out")
      ->check(CLI::Range(1.0, 1e8));
  app.option_defaults()->always_capture_default();
  const auto add_count = [&](const std::string& flag, auto& count, int least, int most,
                             const std::string& help) {
    app.add_option(flag, count, help)
        ->transform(spillway::cli::as_decimal())
        ->check(CLI::Range(least, most).description(""));
  };
  app.add_option("--mix", settings.mix)->check(CLI::IsMember({"uniform", "regulars"}));
  add_count("--scale", settings.scale, 1, 1 << 20, "The one with which the ledger was loaded");
  add_count("--clients", settings.clients, 1, 50'000, "Connections");
  add_count("--depth", settings.depth, 1, 256, "Transactions in flight on each, with a Sync after each");
  add_count("--threads", settings.threads, 1, 256, "By default an eighth of the cores");
  add_count("--warmup", settings.warmup_s, 0, 1 << 20, "Seconds that are checked, but not timed");
  add_count("--seconds", settings.run_s, 1, 1 << 20, "Seconds that are timed");
  add_count("--logins-at-once", settings.logins_at_once, 1, 50'000,
            "Raise it to --clients for a storm of logins");
  add_count("--timeout-ms", settings.timeout_ms, 1, 1 << 20,
            "A connection that is silent for so long is given up; a login gets 2 s at least");
  add_count("--give-up-ms", settings.give_up_ms, 0, 1 << 20,
            "What is this late is not sent, or not again; 0 is never");
  app.add_flag("--storms", settings.storms, "Lifts --logins-at-once when the load begins");
  app.add_option("--burst", settings.burst, "Multiplies the rate for a while")->check(CLI::Range(1.0, 1e3));
  add_count("--burst-from", settings.burst_from_s, 0, 1 << 20, "Seconds after the start of the warm-up");
  add_count("--burst-to", settings.burst_to_s, 0, 1 << 20, "Seconds after the start of the warm-up");
  add_count("--patience", settings.patience_s, 1, 1 << 20,
            "Seconds to wait for the database, before the run and after it");
}

// As the yardstick's: 0 if all is right, 1 after a wrong answer, 2 after a failure with no wrong answer.
int run(Settings settings) {
  settings.threads = std::min(settings.threads, settings.clients);
  io::RealEnvironment environment({.workers = settings.threads, .thread_name = "load"});
  const Result<Json> summary = environment.run([&] { return measure(environment, settings); });
  print(summary.ok() ? *summary : Json{{"error", summary.status().message()}});
  if (summary.ok() && !summary->at("wrong").empty()) return 1;
  return summary.ok() && !summary->contains("error") ? 0 : 2;
}

}  // namespace
}  // namespace spillway::bench

int main(int argc, char** argv) {
  spillway::bench::Settings settings;
  CLI::App app(
      "Posts the yardstick's payments through failovers, checks every answer, and audits the books.\n"
      "It prints a line of JSON for each second, and one for the whole run.");
  spillway::bench::add_flags(app, settings);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& mistake) {
    return app.exit(mistake) == 0 ? 0 : 2;
  }
  return spillway::bench::run(settings);
}
