// The tiered pool alone, with real memory-node processes and no B+tree, SQL or disk. Each transfer
// changes one row in each of two random pages, and waits for a log that stores nothing.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "base/readings.h"
#include "io/random.h"
#include "io/real/environment.h"
#include "log/tail.h"
#include "page/apply.h"
#include "page/group_builder.h"
#include "page/page_source.h"
#include "pool/buffer_pool.h"
#include "processes.h"

namespace spillway {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId cluster{1};
constexpr size_t rows_per_page = 36;
constexpr size_t row_bytes = 420;

struct Settings {
  uint64_t pages = 400'000;
  uint64_t cache_mib = 256;
  size_t memory_nodes = 16;
  uint16_t first_port = 7600;
  size_t workers = 8;
  size_t clients = 512;
  int hot_percent = 0;  // Of the accesses, to 1/96 of the pages.
  int work_us = 0;      // Stands for the layers above.
  int seconds = 5;

  uint64_t node_bytes() const { return 2 * pages * page::page_bytes / memory_nodes; }
  io::Address address_of(size_t node) const {
    return {"127.0.0.1", static_cast<uint16_t>(first_port + node)};
  }
};

// Makes the log durable every half millisecond, and never finds a page: the memory nodes must.
class NoStorage : public page::PageSource {
 public:
  explicit NoStorage(io::Environment& environment) : tasks_(environment) {
    tail.extend_lease(io::no_deadline);
    tasks_.spawn([this] {
      while (io::sleep_for(500us).ok()) tail.advance_durable(tail.end());
    });
  }
  Status read(PageId, Lsn, page::Page&, page::ReadPriority, io::Deadline deadline) override {
    io::sleep_until(deadline).ignore();
    return error(Code::unavailable, "this benchmark has no storage");
  }
  Status read_versions(PageId, Lsn, std::span<Lsn> out, io::Deadline) override {
    std::ranges::fill(out, no_lsn);
    return {};
  }
  Location locate(PageId id) override { return {.end = id + 1}; }

  log::Tail tail{Lsn{8}};

 private:
  io::TaskGroup tasks_;
};

class Client {
 public:
  Client(const Settings& settings, pool::BufferPool& pool, log::Tail& tail, uint64_t seed)
      : settings_(settings), pool_(pool), tail_(tail), random_(seed) {}

  Status format(PageId id) {
    ASSIGN_OR_RETURN(log::Tail::Reservation space, tail_.reserve(page::page_bytes, io::no_deadline));
    ASSIGN_OR_RETURN(const pool::PinnedPage pinned, pool_.create(id, io::no_deadline));
    group_.clear();
    group_.begin_format(id, {});
    for (size_t row = 0; row < rows_per_page; ++row) {
      group_.add_entry({key_of(row), std::string(row_bytes, 'x')});
    }
    return commit(space, *pinned.exclusive());
  }

  Status transfer() {
    RETURN_IF_ERROR(change_a_row());
    RETURN_IF_ERROR(change_a_row());
    for (const io::Deadline end = io::after(settings_.work_us * 1us); io::now() < end;) {
    }
    return tail_.wait_durable(tail_.end(), io::no_deadline);
  }

 private:
  static std::string key_of(size_t row) { return {'k', static_cast<char>('A' + row)}; }

  Status change_a_row() {
    const bool is_hot = std::cmp_less(random_.below(100), settings_.hot_percent);
    const PageId id{random_.below(is_hot ? settings_.pages / 96 : settings_.pages)};
    const std::string key = key_of(random_.below(rows_per_page));
    ASSIGN_OR_RETURN(const pool::PinnedPage pinned, pool_.pin(id, pool::Need::key(key), io::no_deadline));
    ASSIGN_OR_RETURN(log::Tail::Reservation space, tail_.reserve(256, io::no_deadline));
    const pool::ExclusivePage page = pinned.exclusive();
    const Bytes before = page->find(key).value();
    after_ = before;
    store(after_.data(), random_.next());
    group_.clear();
    group_.begin_change(*page);
    group_.update(key, before, after_);
    return commit(space, *page);
  }

  Status commit(log::Tail::Reservation& space, page::Page& page) {
    const Bytes bytes = group_.finish();
    return page::apply_to_cache(*page::RecordReader(bytes, tail_.append(space, bytes)).next(), page);
  }

  const Settings& settings_;
  pool::BufferPool& pool_;
  log::Tail& tail_;
  io::Random random_;
  page::GroupBuilder group_;
  std::string after_;
};

struct Sample {
  Sample(const pool::BufferPool& pool, const std::vector<pid_t>& nodes)
      : metrics(pool),
        primary_cpu_s(bench::cpu_seconds({getpid()})),
        nodes_cpu_s(bench::cpu_seconds(nodes)) {}

  Readings metrics;
  double primary_cpu_s;
  double nodes_cpu_s;
};

void print_result(const Settings& settings, const Sample& before, const Sample& after,
                  const Histogram::Totals& latencies) {
  const auto transfers = static_cast<double>(latencies.count());
  const auto each = [&](const std::string& name) {
    return (after.metrics.value(name) - before.metrics.value(name)) / transfers;
  };
  const auto percentile_ms = [&](double share) { return 1e3 * io::to_seconds(latencies.percentile(share)); };
  fmt::print(
      "{:.0f} transfers/s, p50 <= {:.1f} ms, p99 <= {:.1f} ms. Each: {:.2f} misses, {:.2f} messages, "
      "{:.0f} B out, {:.0f} B in, CPU {:.1f} us on the primary and {:.1f} us on memory nodes. "
      "{:.0f} fetches were raced.\n",
      transfers / settings.seconds, percentile_ms(0.5), percentile_ms(0.99), each("remote_reads_total"),
      each("remote_requests_total"), each("remote_sent_bytes_total"), each("remote_received_bytes_total"),
      1e6 * (after.primary_cpu_s - before.primary_cpu_s) / transfers,
      1e6 * (after.nodes_cpu_s - before.nodes_cpu_s) / transfers, transfers * each("raced_reads_total"));
}

void run_primary(io::Environment& environment, const Settings& settings, const std::vector<pid_t>& nodes) {
  NoStorage storage(environment);
  pool::BufferPool pool(
      environment, storage.tail, storage,
      {.cluster = cluster, .epoch = Epoch{1}, .cache_bytes = settings.cache_mib * MiB, .holds_trees = false});
  std::vector<memory::Member> members;
  for (size_t node = 0; node < nodes.size(); ++node) {
    members.push_back({fmt::format("memory-{}", node), settings.address_of(node), settings.node_bytes()});
  }
  pool.set_memory_nodes(members);
  CHECK_OK(io::sleep_for(1s));

  Client loader(settings, pool, storage.tail, 0);
  for (uint64_t id = 0; id < settings.pages; ++id) {
    CHECK_OK(loader.format(PageId{id}));
    if (id % 32 == 0) CHECK_OK(storage.tail.wait_durable(storage.tail.end(), io::no_deadline));
  }

  Histogram latencies;
  io::TaskGroup clients(environment);
  for (size_t index = 0; index < settings.clients; ++index) {
    clients.spawn_on(index, [&, seed = environment.random()] {
      Client client(settings, pool, storage.tail, seed);
      for (io::Instant start = io::now(); !io::is_cancelled(); start = io::now()) {
        const Status done = client.transfer();
        if (!io::is_cancelled()) CHECK_OK(done);
        latencies.record(io::now() - start);
      }
    });
  }
  CHECK_OK(io::sleep_for(2s));
  const Sample before(pool, nodes);
  const Histogram::Totals warm_up = latencies.totals();
  CHECK_OK(io::sleep_for(settings.seconds * 1s));
  print_result(settings, before, Sample(pool, nodes), latencies.totals().since(warm_up));
}

}  // namespace
}  // namespace spillway

int main(int argc, char** argv) {
  using namespace spillway;
  Settings settings;
  CLI::App app("Measures the tiered buffer pool against memory nodes on this machine");
  app.option_defaults()->always_capture_default();
  app.add_option("--pages", settings.pages);
  app.add_option("--cache-mib", settings.cache_mib);
  app.add_option("--memory-nodes", settings.memory_nodes)->check(CLI::PositiveNumber);
  app.add_option("--first-port", settings.first_port);
  app.add_option("--workers", settings.workers);
  app.add_option("--clients", settings.clients);
  app.add_option("--hot-percent", settings.hot_percent, "Accesses that go to 1/96 of the pages");
  app.add_option("--work-us", settings.work_us, "Processor time that each transfer burns besides");
  app.add_option("--seconds", settings.seconds);
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(spdlog::level::err);
  bench::ChildNodes nodes;
  for (size_t index = 0; index < settings.memory_nodes; ++index) {
    nodes.add_memory_node({settings.address_of(index), cluster, settings.node_bytes()});
  }
  io::RealEnvironment environment({.workers = settings.workers});
  environment.run([&] { run_primary(environment, settings, nodes.ids()); });
}
