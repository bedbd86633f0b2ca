// Measures one page store that holds its share of a 15 TB ledger: 56,000 extents, all of them busy, and
// 40 MB of log a second. No disk here holds that, so there are two runs, and journal/large-page-store.md has
// both. With --rows 1 the pages are tiny and all else is real, which shows the rate, the memory and the time
// of a recovery. With fewer --extents the pages are full, and the buffer, the log's limit and the rate are
// cut in proportion, which shows the writes, the disk and the reads. That takes 30 hours, so either speed it
// up or simulate the clock.
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "base/readings.h"
#include "io/real/environment.h"
#include "io/sim/simulation.h"
#include "processes.h"
#include "storage/client/page_client.h"
#include "storage/made_up_log.h"
#include "storage/store/page_store.h"

namespace spillway::bench {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId cluster{0x54a4e};
constexpr double full_size_extents = 56'000;
constexpr double full_size_bytes_per_second = 40e6;
constexpr int checked_pages = 2000;

struct Settings {
  std::string directory;
  io::Address address{"127.0.0.1", 7400};
  uint64_t extents = 56'000;
  uint64_t rows = 100;
  double speed_up = 1;
  bool is_simulated = false;
  double folds = 2;
  int seconds = 0;
  int interval_seconds = 20;

  double fraction() const { return static_cast<double>(extents) / full_size_extents; }
  uint64_t cut(uint64_t bytes) const {
    return static_cast<uint64_t>(static_cast<double>(bytes) * fraction());
  }
};

storage::StoreOptions store_options(const Settings& settings) {
  const storage::StoreOptions usual;
  return {.cluster = cluster,
          .directory = settings.directory,
          .log_limit_bytes = settings.cut(usual.log_limit_bytes),
          .buffer_bytes = settings.cut(usual.buffer_bytes)};
}

class Benchmark {
 public:
  Benchmark(io::Environment& environment, const Settings& settings)
      : environment_(environment),
        settings_(settings),
        options_(store_options(settings)),
        pages_(settings.extents * options_.layout.extent_pages),
        log_(environment, options_, pages_, settings.rows) {}

  void run() {
    open();
    while (!log_.is_loaded() || log_.checkpoint() < log_.end()) io::sleep_for(100ms).ignore();
    change_pages();
    crash_and_recover();
    check_pages();
  }

 private:
  struct Sample {
    io::Instant time;
    Lsn end;
    double written_bytes;
    double manifest_bytes;
    double read_bytes;
    double flushes;
    double folds;
    double cpu_seconds;
  };

  void open() {
    auto store = storage::PageStore::open(environment_, options_, log_);
    CHECK_OK(store.status());
    store_ = *std::move(store);
  }

  // A store writes nothing when it stops, so that is as good as a crash, but for the kernel's cache.
  void crash_and_recover() {
    io::sleep_for(300ms).ignore();  // For the last batch. The store flushes all only after 2 s of quiet.
    store_.reset();
    const uint64_t lag_bytes = log_.end() - log_.checkpoint();
    const io::Instant start = io::now();
    const auto seconds_until = [&](absl::FunctionRef<bool()> is_over) {
      while (!is_over()) io::sleep_for(20ms).ignore();
      return io::to_seconds(io::now() - start);
    };
    open();
    const double opened = io::to_seconds(io::now() - start);
    const double replayed = seconds_until([&] { return log_.applied() == log_.end(); });
    const double loaded =
        seconds_until([&] { return Readings(*store_).level("store_unloaded_extents") == 0; });
    fmt::print(
        "after a crash it was open in {:.2f} s, had replayed {} of log after {:.1f} s, and had read all "
        "indexes "
        "after {:.1f} s\n",
        opened, format_size(lag_bytes), replayed, loaded);
  }

  void change_pages() {
    const Sample first = sample();
    log_.set_rate(full_size_bytes_per_second * settings_.fraction() * settings_.speed_up);
    Sample last = first;
    std::optional<Sample> after_first_folds;
    for (Sample now = first; !is_over(first, now);) {
      io::sleep_for(settings_.is_simulated ? 10s : 250ms).ignore();
      now = sample();
      if (!after_first_folds && folds_of_each(first, now) >= 1) after_first_folds = now;
      if (now.time - last.time >= 1s * settings_.interval_seconds) {
        print(fmt::format("{:.0f} s", io::to_seconds(now.time - first.time)), std::exchange(last, now), now);
      }
    }
    log_.set_rate(0);
    print("all", first, sample());
    if (after_first_folds) print("after the first fold of each", *after_first_folds, sample());
    fmt::print("at most: {} runs, {} of lag, disk {:.3f} times the pages", most_runs_,
               format_size(most_lag_bytes_),
               static_cast<double>(most_disk_bytes_) / static_cast<double>(pages_ * page::page_bytes));
    if (!settings_.is_simulated) {
      fmt::print(", {} of memory besides {} of indexes", format_size(most_other_memory_bytes_),
                 format_size(Readings(*store_).level("store_index_bytes")));
    }
    fmt::print("\n");
  }

  double folds_of_each(const Sample& from, const Sample& to) const {
    return (to.folds - from.folds) / static_cast<double>(settings_.extents);
  }

  bool is_over(const Sample& first, const Sample& now) const {
    return settings_.seconds > 0 ? now.time - first.time >= 1s * settings_.seconds
                                 : folds_of_each(first, now) >= settings_.folds;
  }

  Sample sample() {
    Readings metrics(*store_);
    const auto value = [&](const char* name) { return static_cast<double>(metrics.level(name)); };
    most_runs_ = std::max(most_runs_, metrics.level("store_most_runs"));
    most_disk_bytes_ = std::max(most_disk_bytes_, metrics.level("store_file_bytes"));
    most_lag_bytes_ = std::max(most_lag_bytes_, metrics.level("store_checkpoint_lag_bytes"));
    Sample sample{.time = io::now(),
                  .end = log_.end(),
                  .written_bytes =
                      value("store_disk_written_bytes_total") + value("store_manifest_written_bytes_total"),
                  .manifest_bytes = value("store_manifest_written_bytes_total"),
                  .read_bytes = value("store_disk_read_bytes_total"),
                  .flushes = value("store_flushes_total"),
                  .folds = value("store_folds_total")};
    if (settings_.is_simulated) return sample;

    // On a real machine the kernel's word counts, not the store's.
    sample.written_bytes = static_cast<double>(proc_field(getpid(), "io", "write_bytes:"));
    sample.cpu_seconds = cpu_seconds({getpid()});
    const uint64_t resident = proc_field(getpid(), "status", "VmRSS:") * KiB;
    const uint64_t explained = log_.memory_bytes() + metrics.level("store_index_bytes");
    most_other_memory_bytes_ = std::max(most_other_memory_bytes_, resident - std::min(resident, explained));
    struct stat file{};
    CHECK(stat((settings_.directory + "/blocks").c_str(), &file) == 0);
    most_disk_bytes_ = std::max(most_disk_bytes_, static_cast<uint64_t>(file.st_blocks) * S_BLKSIZE);
    return sample;
  }

  void print(std::string_view label, const Sample& from, const Sample& to) const {
    const double seconds = io::to_seconds(to.time - from.time);
    const auto redo = static_cast<double>(to.end - from.end);
    fmt::print(
        "{:>6}: {:.3f} MB/s of log; for each byte of it {:.2f} written, of which {:.2f} manifest, and {:.2f} "
        "read; {:.0f} flushes/s, {:.2f} folds of each extent; {:.2f} cores\n",
        label, redo / seconds / 1e6, (to.written_bytes - from.written_bytes) / redo,
        (to.manifest_bytes - from.manifest_bytes) / redo, (to.read_bytes - from.read_bytes) / redo,
        (to.flushes - from.flushes) / seconds, folds_of_each(from, to),
        (to.cpu_seconds - from.cpu_seconds) / seconds);
    std::fflush(stdout);
  }

  void check_pages() {
    auto server = io::ChannelServer::listen(environment_, settings_.address, cluster);
    CHECK_OK(server.status());
    store_->serve(**server);
    storage::PageClient client(environment_, cluster, {settings_.address});
    const auto page = std::make_unique<page::Page>();
    io::Random random(2);
    uint64_t most_reads = 0;
    uint64_t all_reads = 0;
    for (int count = 0; count < checked_pages; ++count) {
      const PageId id{random.below(pages_)};
      const uint64_t before = Readings(*store_).level("store_rebuild_disk_reads_total");
      CHECK_OK(client.read(id, log_.version(id), *page, page::ReadPriority::demand, io::after(30s)));
      CHECK(log_.is_right(*page));
      const uint64_t reads = Readings(*store_).level("store_rebuild_disk_reads_total") - before;
      most_reads = std::max(most_reads, reads);
      all_reads += reads;
    }
    fmt::print("{} random pages are right, and took {:.1f} disk reads on average and {} at most\n",
               checked_pages, static_cast<double>(all_reads) / checked_pages, most_reads);
  }

  io::Environment& environment_;
  const Settings& settings_;
  const storage::StoreOptions options_;
  const uint64_t pages_;
  MadeUpLog log_;
  std::unique_ptr<storage::PageStore> store_;
  uint64_t most_runs_ = 0;
  uint64_t most_lag_bytes_ = 0;
  uint64_t most_disk_bytes_ = 0;
  uint64_t most_other_memory_bytes_ = 0;
};

void run(Settings settings) {
  constexpr size_t workers = 3;
  if (settings.is_simulated) {
    io::Simulation simulation(1);
    simulation.run([&] {
      settings.address.host = "store";
      io::Machine& machine = simulation.add_machine(settings.address.host, workers);
      machine.run([&] { Benchmark(machine, settings).run(); });
    });
  } else {
    io::RealEnvironment environment({.workers = workers});
    environment.run([&] { Benchmark(environment, settings).run(); });
    std::filesystem::remove_all(settings.directory);
  }
}

}  // namespace
}  // namespace spillway::bench

int main(int argc, char** argv) {
  spillway::bench::Settings settings;
  CLI::App app("Measures one page store whose extents are all busy.");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", settings.directory, "Made, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--port", settings.address.port);
  app.add_option("--extents", settings.extents)->check(CLI::Range(16, 56'000));
  app.add_option("--rows", settings.rows, "In each page")->check(CLI::Range(1, 100));
  app.add_option("--speed-up", settings.speed_up, "Multiplies the rate")->check(CLI::PositiveNumber);
  app.add_flag("--simulate", settings.is_simulated, "The clock and the disk, which then takes memory");
  app.add_option("--folds", settings.folds, "Run until each extent has been folded so often");
  app.add_option("--seconds", settings.seconds, "Or else for so long");
  app.add_option("--interval", settings.interval_seconds, "Seconds between lines")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  spillway::bench::run(settings);
}
