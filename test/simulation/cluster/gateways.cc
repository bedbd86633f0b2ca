#include "gateways.h"

#include "base/readings.h"
#include "cluster/node/gateway_role.h"

namespace spillway::simulation {

Gateways::Gateways(io::Simulation& simulation, const Setup& setup, const Cluster& cluster)
    : network_(simulation.network()) {
  for (size_t number = 0; setup.has_gateways && number < 2; ++number) {
    const std::string name = fmt::format("gateway-{}", number);
    const cluster::NodeRecord record{.name = name,
                                     .kind = cluster::NodeKind::gateway,
                                     .address = {name, 7000},
                                     .monitor = {name, 7001},
                                     .clients = {"127.0.0.1", Cluster::client_port}};
    cluster::GatewaySettings settings{.options = {.links_per_worker = 1 + simulation.random().below(2),
                                                  .hold_timeout = std::chrono::hours(1),
                                                  .drain_timeout = std::chrono::seconds(1)}};
    for (const NodeMachine* node : cluster.nodes(cluster::NodeKind::database))
      settings.databases.push_back(node->record().address);
    NodeMachine& gateway =
        all_.emplace_back(simulation.add_machine(name, 1 + simulation.random().below(2)),
                          cluster::NodeSettings{.cluster = cluster.access().cluster, .self = record},
                          [settings](io::Machine& machine, const cluster::NodeSettings& node) {
                            return cluster::start_gateway_role(machine, node, settings);
                          });
    cluster.give_credentials(gateway.machine(), io::Principal::gateway);
    gateway.start_if_down();
  }
}

Gateways::~Gateways() {
  for (NodeMachine& gateway : all_) gateway.crash();
}

uint64_t Gateways::answered_parses() {
  uint64_t count = 0;
  for (NodeMachine& gateway : all_) {
    if (gateway.role() != nullptr) count += Readings(*gateway.role()).level("gateway_answered_parses_total");
  }
  return count;
}

void Gateways::heal() {
  for (NodeMachine& gateway : all_) {
    network_.slow_down(gateway.name(), {});
    gateway.machine().resume();
    gateway.start_if_down();
  }
}

}  // namespace spillway::simulation
