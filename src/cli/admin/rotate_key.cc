#include "cli/admin/rotate_key.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cluster/node/key_rotation.h"

namespace spillway::cli {
namespace {

struct Participant {
  cluster::Finding node;
  std::string offered_key;
  Status outcome;
};

void for_all_at_once(Target& target, std::vector<Participant>& nodes,
                     const std::function<Status(Participant&)>& step) {
  io::TaskGroup tasks(target.environment());
  for (Participant& node : nodes) {
    if (node.outcome.ok()) tasks.spawn([&] { node.outcome = step(node); }, io::StackSize::large);
  }
  tasks.join();
}

Result<std::string> find_common_key(const std::vector<Participant>& nodes) {
  std::map<std::string, std::vector<std::string>> offers;
  for (const auto& [node, offered_key, outcome] : nodes) {
    if (outcome.ok()) {
      offers[offered_key].push_back(node.record.name);
    } else if (node.status.state != cluster::NodeState::down) {
      return outcome.with_context(node.record.name);
    }
  }
  if (offers.empty()) return error(Code::unavailable, "no storage node answers");
  if (offers.size() == 1 && offers.contains("")) {
    return error(Code::invalid_argument,
                 "the cluster has no master key. Start its storage nodes with --master-key-file first");
  }
  if (offers.size() == 1) return offers.begin()->first;
  std::vector<std::string> clauses;
  for (const auto& [key, names] : offers)
    clauses.push_back(fmt::format("{} on {}", key.empty() ? "none" : key, fmt::join(names, ", ")));
  return error(Code::invalid_argument, "the nodes' files or commands give different keys: {}",
               fmt::join(clauses, "; "));
}

}  // namespace

Status rotate_key(Target& target) {
  ASSIGN_OR_RETURN(const cluster::Survey survey, target.survey());
  std::vector<Participant> nodes;
  for (const cluster::Finding& node : survey.nodes) {
    if (node.record.kind == cluster::NodeKind::storage) nodes.push_back({.node = node});
  }
  for_all_at_once(target, nodes, [&](Participant& one) -> Status {
    ASSIGN_OR_RETURN(one.offered_key, cluster::ask_for_offered_key(target.environment(), target.cluster_id(),
                                                                   one.node.record.address));
    return {};
  });
  const Result<std::string> key = find_common_key(nodes);
  RETURN_IF_ERROR(key.status().with_context("nothing was changed"));
  const auto has_it = [&](const Participant& one) { return one.node.status.master_key == *key; };
  if (std::ranges::all_of(nodes, has_it)) {
    fmt::print(
        "All storage nodes have master key {} already. To change it, put a new key on the first line of "
        "their key file, and run this again.\n",
        *key);
    return {};
  }

  for_all_at_once(target, nodes, [&](Participant& one) {
    return cluster::order_rotation(target.environment(), target.cluster_id(), one.node.record.address, *key);
  });
  std::vector<std::string> failures;
  for (const Participant& one : nodes) {
    if (!one.outcome.ok())
      failures.push_back(fmt::format("{} ({})", one.node.record.name, one.outcome.message()));
  }
  if (!failures.empty()) {
    return error(Code::unavailable,
                 "the master key is now {}, except on {}. Keep the former key on the second line of the key "
                 "file, and run this again when all nodes are up",
                 *key, fmt::join(failures, ", "));
  }
  fmt::print(
      "The master key is now {}. Keep the former one for as long as you keep backups or log that were "
      "stored under it.\n",
      *key);
  return {};
}

}  // namespace spillway::cli
