// Times the start of a storage node whose store has 56,000 full extents, each with the runs that it has on
// average. The manifest and the size of the file of pages are those of such a store, but that file is one
// hole. So the store finds every index damaged; store_share_bench times the reading of real ones.
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <numeric>

#include "io/real/environment.h"
#include "log/vacancy.h"
#include "storage/files/manifest.h"
#include "storage/node.h"

namespace spillway::bench {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId cluster{0x54a47};
constexpr uint64_t extent_count = 56'000;
constexpr std::array<uint32_t, 13> blocks_of_runs{128, 30, 15, 5, 2, 1, 1, 1, 1, 1, 1, 1, 1};
// A running store has written so many edits since the oldest that it keeps, and flushed so much for each.
constexpr uint64_t edits = 128;
constexpr uint64_t flushes_per_edit = 2500;

storage::Manifest::Extent make_extent(uint64_t id, uint32_t block_bytes) {
  storage::Manifest::Extent extent{.id = storage::ExtentId{id}};
  auto block = static_cast<uint32_t>(id * std::reduce(blocks_of_runs.begin(), blocks_of_runs.end()));
  for (const uint32_t blocks : blocks_of_runs) {
    storage::RunDescriptor& run =
        extent.runs.emplace_back(storage::RunDescriptor{.id = block, .index_size = 2000});
    run.allocation.sectors_of_last = static_cast<uint8_t>(block_bytes / storage::sector_bytes / 2);
    while (run.allocation.blocks.size() < blocks) run.allocation.blocks.push_back(storage::BlockId{block++});
  }
  return extent;
}

Status make_store(io::Environment& environment, const storage::StoreOptions& options) {
  RETURN_IF_ERROR(environment.disk().create_directories(options.directory));
  ASSIGN_OR_RETURN(storage::ManifestFiles manifests, storage::ManifestFiles::open(environment, options));
  const uint32_t block_bytes = options.layout.block_bytes;
  for (uint64_t turn = 0; turn < edits; ++turn) {
    storage::Manifest edit{.cluster = cluster};
    for (uint64_t flush = 0; flush < flushes_per_edit; ++flush) {
      storage::Manifest::Extent& change = edit.extents.emplace_back(
          make_extent((turn * flushes_per_edit + flush) % extent_count, block_bytes));
      change.kept_runs = blocks_of_runs.size() - 1;
      change.runs.erase(change.runs.begin(), change.runs.end() - 1);
    }
    for (uint64_t id = turn; id < extent_count; id += edits)
      edit.extents.push_back(make_extent(id, block_bytes));
    RETURN_IF_ERROR(manifests.write(edit).status());
  }
  const uint64_t blocks = raw(make_extent(extent_count, block_bytes).runs[0].allocation.blocks[0]);
  ASSIGN_OR_RETURN(const auto file, environment.disk().open(options.directory + "/blocks", {.create = true}));
  return file->truncate(blocks * block_bytes);
}

// As after a reboot.
void drop_from_the_kernels_cache(const std::string& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const int file = open(entry.path().c_str(), O_RDONLY);
    CHECK(file >= 0 && posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED) == 0 && close(file) == 0);
  }
}

Status run(io::Environment& environment, const storage::NodeOptions& options) {
  const std::string pages = storage::Node::pages_directory(options.directory);
  RETURN_IF_ERROR(storage::Node::create(environment, options, {options.listen}));
  RETURN_IF_ERROR(make_store(environment, {.cluster = cluster, .directory = pages}));
  drop_from_the_kernels_cache(options.directory);
  fmt::print("a copy of the manifest takes {}\n",
             format_size(std::filesystem::file_size(pages + "/manifest-0")));

  const io::Instant start = io::now();
  io::TaskGroup caller(environment);
  caller.spawn([&] {
    while (!log::survey(environment, cluster, options.listen, io::after(10s)).ok()) {
      if (!io::sleep_for(1ms).ok()) return;
    }
    fmt::print("the keeper answered after {:.3f} s\n", io::to_seconds(io::now() - start));
  });
  ASSIGN_OR_RETURN(const auto node, storage::Node::start(environment, options));
  fmt::print("the store was open after {:.3f} s\n", io::to_seconds(io::now() - start));
  caller.join();
  return {};
}

}  // namespace
}  // namespace spillway::bench

int main(int argc, char** argv) {
  using namespace spillway;
  storage::NodeOptions options{.cluster = bench::cluster, .listen = {"127.0.0.1", 7400}};
  CLI::App app("Times the start of a storage node that holds 1.75 TiB of pages.");
  app.add_option("--dir", options.directory, "Made, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--port", options.listen.port)->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(spdlog::level::critical);
  io::RealEnvironment environment({.workers = storage::Node::recommended_workers});
  CHECK_OK(environment.run([&] { return bench::run(environment, options); }));
  std::filesystem::remove_all(options.directory);
}
