// What the refill's bookkeeping costs a new primary at full size, when all memory nodes are empty. The
// memory nodes are real, but the pages exist only as versions, so none is ever sent. It reports how soon the
// count of lost pages is right, and for how long at a time the refill keeps its worker from other tasks.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "io/real/environment.h"
#include "log/tail.h"
#include "page/page_source.h"
#include "pool/buffer_pool.h"
#include "processes.h"

namespace spillway {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId cluster{1};

struct Settings {
  uint64_t pages = 107'000'000;
  size_t memory_nodes = 16;
  uint16_t first_port = 7600;

  io::Address address_of(size_t node) const {
    return {"127.0.0.1", static_cast<uint16_t>(first_port + node)};
  }
  uint64_t node_bytes() const { return 2 * pages * page::page_bytes / memory_nodes; }
};

class VersionsOnly : public page::PageSource {
 public:
  explicit VersionsOnly(uint64_t pages) : pages_(pages) {}

  Status read(PageId, Lsn, page::Page&, page::ReadPriority, io::Deadline) override {
    return error(Code::unavailable, "this benchmark has no pages");
  }
  Status read_versions(PageId first, Lsn, std::span<Lsn> out, io::Deadline) override {
    for (size_t i = 0; i < out.size(); ++i) out[i] = raw(first + i) < pages_ ? Lsn{8} : no_lsn;
    return io::sleep_for(1500us);  // A round trip between machines.
  }
  Location locate(PageId) override { return {.end = PageId{pages_}}; }

 private:
  const uint64_t pages_;
};

// Unlike the wall clock, it does not count the time that other processes take.
io::Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + io::Duration(time.tv_nsec);
}

void run_primary(io::Environment& environment, const Settings& settings) {
  log::Tail tail(Lsn{64});
  VersionsOnly storage(settings.pages);
  pool::BufferPool pool(environment, tail, storage,
                        {.cluster = cluster, .epoch = Epoch{1}, .holds_trees = false});
  std::vector<memory::Member> members;
  for (size_t node = 0; node < settings.memory_nodes; ++node) {
    members.push_back({fmt::format("memory-{}", node), settings.address_of(node), settings.node_bytes()});
  }
  pool.set_memory_nodes(members);

  const io::Instant start = io::now();
  Histogram turns;
  const auto watch_until = [&](absl::FunctionRef<bool()> is_over) {
    while (!is_over()) {
      const io::Duration before = thread_cpu_time();
      io::sleep_for(20us).ignore();
      turns.record(thread_cpu_time() - before);
    }
  };
  watch_until([&] { return pool.statistics().pages_to_refill == settings.pages; });
  fmt::print("All {} pages were counted as lost after {:.1f} s.\n", settings.pages,
             io::to_seconds(io::now() - start));
  const io::Deadline end = io::after(10s);
  watch_until([&] { return io::now() > end; });
  const auto microseconds = [&](double rank) {
    return io::to_seconds(turns.totals().percentile(rank)) * 1e6;
  };
  fmt::print(
      "Another task on the worker waited {:.0f} us at p99, {:.0f} us at p99.9 and {:.0f} us at most.\n",
      microseconds(0.99), microseconds(0.999), microseconds(1));
  fmt::print("The process took {} at most.\n", format_size(bench::peak_resident_bytes({getpid()})));
}

}  // namespace
}  // namespace spillway

int main(int argc, char** argv) {
  using namespace spillway;
  Settings settings;
  CLI::App app("Measures the refill's walks over the directory of a very large database");
  app.option_defaults()->always_capture_default();
  app.add_option("--pages", settings.pages)->check(CLI::Range(1024U, UINT32_MAX));
  app.add_option("--memory-nodes", settings.memory_nodes)->check(CLI::PositiveNumber);
  app.add_option("--first-port", settings.first_port);
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(spdlog::level::err);
  bench::ChildNodes nodes;
  for (size_t index = 0; index < settings.memory_nodes; ++index) {
    nodes.add_memory_node({settings.address_of(index), cluster, settings.node_bytes()});
  }
  io::RealEnvironment environment({.workers = 1});
  environment.run([&] { run_primary(environment, settings); });
}
