// Measures the durable core alone: a log writer and a page client against three storage nodes, each a
// real process. Work is offered at a fixed rate, and latencies count from when it was due.
#include <CLI/CLI.hpp>
#include <deque>
#include <filesystem>

#include "base/check.h"
#include "io/real/environment.h"
#include "log/writer/writer.h"
#include "storage/client/page_client.h"
#include "storage/node_process.h"
#include "storage/redo_load.h"

namespace spillway::bench {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId cluster{0xbe7c4};
constexpr size_t node_count = 3;
constexpr io::Duration tick = 200us;
enum Workers : size_t {
  writer_worker,
  load_worker,
  waiter_worker,
  reader_worker,
  report_worker,
  worker_count
};

struct Settings {
  std::string directory;
  uint16_t port = 7400;
  uint64_t page_mebibytes = 6 * 1024;
  uint64_t log_limit_mebibytes = 4 * 1024;
  uint64_t hot_pages = 0;
  double records_per_second = 400'000;
  double reads_per_second = 15'000;
  int seconds = 300;
  int interval_seconds = 10;
};

// Exact, unlike a Histogram. Any thread may call it.
class Latencies {
 public:
  void record(io::Instant due) {
    const std::lock_guard lock(latch_);
    milliseconds_.push_back(static_cast<float>(io::to_seconds(io::now() - due) * 1000));
  }
  size_t count() const {
    const std::lock_guard lock(latch_);
    return milliseconds_.size();
  }
  std::string describe(size_t from) const {
    std::unique_lock lock(latch_);
    std::vector<float> sorted(milliseconds_.begin() + static_cast<ptrdiff_t>(from), milliseconds_.end());
    lock.unlock();
    if (sorted.empty()) return "none";
    std::ranges::sort(sorted);
    return fmt::format("p50 {:.2f} p99 {:.2f} max {:.1f} ms", sorted[sorted.size() / 2],
                       sorted[sorted.size() * 99 / 100], sorted.back());
  }

 private:
  mutable Latch latch_;
  std::deque<float> milliseconds_;
};

class Benchmark {
 public:
  Benchmark(io::Environment& environment, const Settings& settings, const std::deque<NodeProcess>& nodes,
            log::Writer& writer)
      : settings_(settings),
        nodes_(nodes),
        writer_(writer),
        client_(environment, cluster, writer.nodes()),
        load_(writer.tail(), settings.page_mebibytes * MiB / page::page_bytes, settings.hot_pages),
        tasks_(environment) {}

  void run() {
    const Sample empty = sample();
    CHECK_OK(load_.format_all_pages());
    print("load", empty, sample());

    const Sample first = sample();
    tasks_.spawn_on(load_worker, [this] { offer_work(); });
    Sample last = first;
    for (int second = settings_.interval_seconds; second <= settings_.seconds;
         second += settings_.interval_seconds) {
      io::sleep_until(first.time + std::chrono::seconds(second)).ignore();
      const Sample earlier = std::exchange(last, sample());
      print(fmt::format("{} s", second), earlier, last);
    }
    print("all", first, last);
    fmt::print("each node at most {} of memory and {} of disk\n",
               format_size(static_cast<uint64_t>(last.usage.peak_memory_bytes)),
               format_size(nodes_[0].disk_bytes()));
  }

 private:
  struct Sample {
    io::Instant time;
    Lsn durable;
    uint64_t groups;
    size_t commits;
    size_t reads;
    NodeProcess::Usage usage;  // The most of any node.
  };

  void offer_work() {
    const io::Instant start = io::now();
    uint64_t reads = 0;
    for (io::Instant due = start; io::sleep_until(due).ok(); due += tick) {
      const double seconds = io::to_seconds(due - start);
      while (static_cast<double>(groups_ * RedoLoad::records_per_group) <
             seconds * settings_.records_per_second) {
        if (const Status status = load_.append_group(); !io::is_cancelled()) CHECK_OK(status);
        ++groups_;
      }
      tasks_.spawn_on(waiter_worker, [this, due, end = writer_.tail().end()] {
        if (writer_.tail().wait_durable(end, io::no_deadline).ok()) commits_.record(due);
      });
      for (; static_cast<double>(reads) < seconds * settings_.reads_per_second; ++reads) {
        tasks_.spawn_on(reader_worker, [this, due, page = load_.pick_durable_page()] { read(page, due); });
      }
    }
  }

  void read(const RedoLoad::Expectation& expected, io::Instant due) {
    page::Page page;
    const Status status =
        client_.read(expected.page, expected.version, page, page::ReadPriority::demand, io::after(30s));
    // Unlike a primary, we go on changing a page while we read it.
    if (status.is(Code::conflict) || io::is_cancelled()) return;
    CHECK_OK(status);
    CHECK(expected.is_met_by(page));
    reads_.record(due);
  }

  Sample sample() const {
    Sample sample{io::now(), writer_.tail().durable(), groups_, commits_.count(), reads_.count()};
    for (const NodeProcess& node : nodes_) {
      const NodeProcess::Usage usage = node.usage();
      sample.usage = {std::max(sample.usage.cpu_seconds, usage.cpu_seconds),
                      std::max(sample.usage.peak_memory_bytes, usage.peak_memory_bytes),
                      std::max(sample.usage.read_bytes, usage.read_bytes),
                      std::max(sample.usage.written_bytes, usage.written_bytes)};
    }
    return sample;
  }

  void print(std::string_view label, const Sample& from, const Sample& to) const {
    const double seconds = io::to_seconds(to.time - from.time);
    const auto rate = [&](auto amount) { return static_cast<double>(amount) / seconds; };
    fmt::print(
        "{:>5}: {:.0f} records/s, {:.0f} MiB/s, {} | {:.0f} reads/s, {} | lag {} | node: {:.2f} cores, "
        "reads {:.0f} and writes {:.0f} MiB/s\n",
        label, rate((to.groups - from.groups) * RedoLoad::records_per_group),
        rate(to.durable - from.durable) / MiB, commits_.describe(from.commits), rate(to.reads - from.reads),
        reads_.describe(from.reads), format_size(to.durable - std::min(to.durable, writer_.checkpoint())),
        rate(to.usage.cpu_seconds - from.usage.cpu_seconds),
        rate(to.usage.read_bytes - from.usage.read_bytes) / MiB,
        rate(to.usage.written_bytes - from.usage.written_bytes) / MiB);
    std::fflush(stdout);
  }

  const Settings& settings_;
  const std::deque<NodeProcess>& nodes_;
  log::Writer& writer_;
  storage::PageClient client_;
  RedoLoad load_;
  std::atomic<uint64_t> groups_ = 0;
  Latencies commits_;
  Latencies reads_;
  io::TaskGroup tasks_;
};

void run(const Settings& settings) {
  std::vector<io::Address> addresses;
  for (size_t node = 0; node < node_count; ++node) {
    addresses.push_back({"127.0.0.1", static_cast<uint16_t>(settings.port + node)});
  }
  std::deque<NodeProcess> nodes;
  for (const io::Address& address : addresses) {
    nodes.emplace_back(
        storage::NodeOptions{.cluster = cluster,
                             .listen = address,
                             .directory = fmt::format("{}/{}", settings.directory, address.port),
                             .log_limit_bytes = settings.log_limit_mebibytes * MiB},
        addresses);
  }
  io::RealEnvironment environment({.workers = worker_count});
  io::run_task(environment, report_worker, [&] {
    const auto writer =
        log::Writer::take_over(environment, {.cluster = cluster, .nodes = addresses}, io::after(30s));
    CHECK_OK(writer.status());
    Benchmark(environment, settings, nodes, **writer).run();
  });
}

}  // namespace
}  // namespace spillway::bench

int main(int argc, char** argv) {
  spillway::bench::Settings settings;
  CLI::App app("Measures the log and the page stores: small changes to random pages, and reads beside them.");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", settings.directory, "For the nodes; made, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--port", settings.port, "The first of three");
  app.add_option("--pages-mib", settings.page_mebibytes)->check(CLI::PositiveNumber);
  app.add_option("--log-limit-mib", settings.log_limit_mebibytes);
  app.add_option("--hot-pages", settings.hot_pages, "Send a third of the records to so few pages");
  app.add_option("--records", settings.records_per_second, "Records a second");
  app.add_option("--reads", settings.reads_per_second, "Page reads a second");
  app.add_option("--seconds", settings.seconds);
  app.add_option("--interval", settings.interval_seconds, "Seconds between lines")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  spillway::bench::run(settings);
  std::filesystem::remove_all(settings.directory);
}
