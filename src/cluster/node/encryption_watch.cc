#include "cluster/node/encryption_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "io/channel/handshake.h"
#include "io/cluster_encryption.h"
#include "txn/api/database_parts.h"

namespace spillway::cluster {
namespace {

constexpr io::Duration time_between_greetings = std::chrono::milliseconds(500);
constexpr io::Duration greeting_time_limit = std::chrono::seconds(2);

std::set<io::Address> storage_nodes_of(const Database& database) {
  const log::Members keepers = database.storage_membership().everyone();
  std::set<io::Address> nodes(keepers.begin(), keepers.end());
  const storage::SharedPlacement placement = txn::DatabaseParts::placement_of(database);
  if (!placement) return nodes;
  for (const storage::Placement::Store& store : placement->stores) {
    if (!store.is_vacant()) nodes.insert(store.identity.address);
  }
  return nodes;
}

// The handshake says all, in both directions.
void greet_those_that_do_not_know(io::Environment& environment, ClusterId cluster,
                                  const std::set<io::Address>& nodes) {
  io::TaskGroup calls(environment);
  for (const io::Address& node : nodes) {
    if (io::cluster_encryption_of(environment)->claim_of(node).is_cluster_encrypted) continue;
    calls.spawn([&] {
      const io::Deadline deadline = io::after(greeting_time_limit);
      io::call_service(environment, node, cluster, io::Service::status_of_storage, deadline)
          .status()
          .ignore();
    });
  }
  calls.join();
}

}  // namespace

void watch_encryption(io::Environment& environment, ClusterId cluster, const Database& database) {
  io::ClusterEncryption* const encryption = io::cluster_encryption_of(environment);
  if (encryption == nullptr) return;
  const auto is_encrypted = [&](const io::Address& node) {
    return encryption->claim_of(node).disk == io::EncryptionClaim::Disk::encrypted;
  };
  while (io::sleep_for(time_between_greetings).ok()) {
    if (!encryption->has_met_encrypted_storage() || !database.knows_page_stores()) continue;
    const std::set<io::Address> nodes = storage_nodes_of(database);
    if (!encryption->claim().is_cluster_encrypted && std::ranges::all_of(nodes, is_encrypted)) {
      spdlog::info("all storage nodes are encrypted, so from now on one that is not gets no data");
      encryption->note_cluster_is_encrypted();
    }
    greet_those_that_do_not_know(environment, cluster, nodes);
  }
}

}  // namespace spillway::cluster
