#include "cli/local/core_plan.h"

#include <algorithm>

#include "io/real/machine_limits.h"

namespace spillway::cli {

size_t database_workers(const LocalSettings& settings) {
  if (settings.database_workers != 0) return settings.database_workers;
  return std::max<size_t>(2, io::MachineLimits::read().cores * 3 / 8);
}

io::Cores cores_for(const Manifest& manifest, const cluster::NodeRecord& node) {
  constexpr size_t min_cores = 16;
  const io::Cores cores = io::available_cores();
  if (cores.size() < min_cores || manifest.settings().database_workers != 0) return {};
  if (io::MachineLimits::read().cores < cores.size()) return {};  // Other containers use them too.

  const size_t database_threads = database_workers(manifest.settings()) + 1;  // With the log's writer.
  const auto memory_cores = cores.begin() + static_cast<ptrdiff_t>(database_threads);
  const auto other_cores = memory_cores + std::ssize(cores) * 3 / 16;
  if (node.kind == cluster::NodeKind::database) return {cores.begin(), memory_cores};
  if (node.kind != cluster::NodeKind::memory) return {other_cores, cores.end()};
  const std::vector<cluster::NodeRecord> peers = manifest.nodes(node.kind);
  const ptrdiff_t place = std::ranges::find(peers, node.name, &cluster::NodeRecord::name) - peers.begin();
  return {memory_cores[place % (other_cores - memory_cores)]};
}

io::Cores standby_cores(const Manifest& manifest) {
  return cores_for(manifest, {.kind = cluster::NodeKind::storage});
}

}  // namespace spillway::cli
