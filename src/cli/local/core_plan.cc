#include "cli/local/core_plan.h"

#include <algorithm>

#include "io/real/machine_limits.h"

namespace spillway::cli {
namespace {

struct CorePlan {
  io::Cores database;
  io::Cores memory;
  io::Cores others;
};

// An eighth of these cores would be too little for either kind of node, and a whole one too much for the
// log's writer. So all but the workers share the rest with the clients.
CorePlan plan_few_cores(const io::Cores& cores, size_t workers) {
  CorePlan plan;
  for (size_t place = 0; place < cores.size(); ++place)
    (place % 2 == 0 && place / 2 < workers ? plan.database : plan.others).push_back(cores[place]);
  return plan;
}

CorePlan plan_cores(const LocalSettings& settings) {
  constexpr size_t min_cores = 12;
  constexpr size_t min_cores_for_all_nodes = 16;
  const io::Cores cores = io::available_cores();
  if (cores.size() < min_cores || settings.database_workers != 0) return {};
  if (io::MachineLimits::read().cores < cores.size()) return {};  // Other containers use them too.
  if (cores.size() < min_cores_for_all_nodes) return plan_few_cores(cores, database_workers(settings));

  const auto others = cores.end() - std::ssize(cores) / 8;
  const auto memory = others - std::ssize(cores) / 8;
  const auto log_writer = memory - 1;
  CorePlan plan{.memory = {memory, others}, .others = {others, cores.end()}};
  // The clients' cores lie between the workers'. On a busy machine, the kernel looks only at the few cores
  // that follow the waker's, and if none is idle, a client runs on the core of the worker that has answered
  // it.
  const size_t workers = database_workers(settings);
  for (size_t worker = 0; worker < workers; ++worker)
    plan.database.push_back(cores[worker * (log_writer - cores.begin()) / workers]);
  plan.database.push_back(*log_writer);
  // On their own cores alone the memory nodes cap clients that pipeline, and those leave most of the clients' idle
  // (journal/time-on-one-machine.md).
  std::ranges::copy_if(cores.begin(), log_writer, std::back_inserter(plan.memory),
                       [&](auto core) { return std::ranges::count(plan.database, core) == 0; });
  std::ranges::sort(plan.memory);
  return plan;
}

}  // namespace

size_t database_workers(const LocalSettings& settings) {
  if (settings.database_workers != 0) return settings.database_workers;
  return std::max<size_t>(2, io::MachineLimits::read().cores * 7 / 16);
}

size_t gateway_workers(const LocalSettings& settings) {
  if (settings.gateway_workers != 0) return settings.gateway_workers;
  return std::max<size_t>(1, io::MachineLimits::read().cores / 6 / std::max<size_t>(settings.gateways, 1));
}

io::Cores cores_for(const Manifest& manifest, const cluster::NodeRecord& node) {
  if (node.kind == cluster::NodeKind::gateway) return {};  // It belongs with the clients.
  CorePlan plan = plan_cores(manifest.settings());
  if (node.kind == cluster::NodeKind::database) return std::move(plan.database);
  if (node.kind != cluster::NodeKind::memory || plan.memory.empty()) return std::move(plan.others);
  // Not one each, or a node would wait behind a busy neighbour while the next core was idle.
  return std::move(plan.memory);
}

io::Cores standby_cores(const Manifest& manifest) { return plan_cores(manifest.settings()).others; }

}  // namespace spillway::cli
