#include "storage/node_process.h"

#include <sys/stat.h>

#include <filesystem>

#include "base/readings.h"

namespace spillway::bench {
namespace {

void print_summary(const storage::Node& node) {
  const Readings metrics(node);
  fmt::print(
      "node {}: {} flushes, of which {} folds; {:.2f} disk reads for each of {} pages built\n",
      node.address(), metrics.value("store_flushes_total"), metrics.value("store_folds_total"),
      metrics.value("store_rebuild_disk_reads_total") / std::max(1.0, metrics.value("store_rebuilds_total")),
      metrics.value("store_rebuilds_total"));
  std::fflush(stdout);
}

}  // namespace

NodeProcess::NodeProcess(const storage::NodeOptions& options, const std::vector<io::Address>& nodes)
    : directory_(options.directory) {
  child_.add_storage_node(options, nodes, print_summary);
}

NodeProcess::Usage NodeProcess::usage() const {
  const pid_t process = child_.ids().front();
  return {.cpu_seconds = cpu_seconds({process}),
          .peak_memory_bytes = static_cast<double>(peak_resident_bytes({process})),
          .read_bytes = static_cast<double>(proc_field(process, "io", "read_bytes:")),
          .written_bytes = static_cast<double>(proc_field(process, "io", "write_bytes:"))};
}

uint64_t NodeProcess::disk_bytes() const {
  uint64_t bytes = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_)) {
    struct stat file{};
    if (stat(entry.path().c_str(), &file) == 0) bytes += static_cast<uint64_t>(file.st_blocks) * S_BLKSIZE;
  }
  return bytes;
}

}  // namespace spillway::bench
