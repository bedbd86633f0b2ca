#include "cluster.h"

#include "base/readings.h"
#include "cluster/node/database_role.h"
#include "cluster/node/simple_roles.h"
#include "io/one_time_flag.h"

namespace spillway::simulation {
namespace {

using cluster::NodeKind;
using cluster::NodeSettings;

constexpr ClusterId cluster_id{42};
constexpr const char* directory = "/data";

}  // namespace

Cluster::Cluster(io::Simulation& simulation, const Setup& setup, Bank& bank)
    : simulation_(simulation),
      setup_(setup),
      bank_(bank),
      etcd_(simulation.add_machine("etcd")),
      backup_servers_(simulation, setup.has_backup_servers) {
  for (io::Machine* server : backup_servers_.machines()) {
    give_credentials(*server, io::Principal::backup);
    BackupServers::restart(*server);
  }
  etcd_.start_if_down();
  for (size_t count = 0; count < setup.keepers; ++count) add_storage_node({});
  for (NodeMachine* keeper : keepers()) {
    io::Machine& machine = keeper->machine();
    const storage::NodeOptions options = storage_options(keeper->record().address);
    CHECK_OK(machine.run([&] { return storage::Node::create(machine, options, keepers_addresses()); }));
    keeper->start_if_down();
  }
  for (size_t count = 0; count < setup.page_stores; ++count) add_page_store();
  for (size_t count = 0; count < setup.memory_nodes; ++count) add_memory_node();
  for (size_t count = 0; count < setup.database_nodes; ++count) add_database_node().start_if_down();
}

Cluster::~Cluster() {
  for (NodeMachine& node : all_) node.crash();
  etcd_.machine().crash();
}

cli::Access Cluster::access() const { return {.cluster = cluster_id, .etcd = {etcd_.address()}}; }

void Cluster::give_credentials(io::Machine& machine, io::Principal principal) const {
  if (setup_.has_secret)
    machine.set_credentials({.keyring = io::Keyring::derive("the simulation's secret", principal)});
}

storage::Layout Cluster::layout() const {
  storage::Layout layout = storage::Layout::tiny();
  layout.extent_pages = setup_.extent_pages;
  return layout;
}

Cluster::Nodes Cluster::nodes(NodeKind kind) const {
  Nodes nodes = in_service_;
  std::erase_if(nodes, [&](const NodeMachine* node) { return node->record().kind != kind; });
  return nodes;
}

Cluster::Nodes Cluster::keepers() const {
  Nodes nodes = in_service_;
  std::erase_if(nodes, [](const NodeMachine* node) { return !node->record().is_keeper(); });
  return nodes;
}

Cluster::Nodes Cluster::zone_of(const NodeMachine& member) const {
  Nodes nodes = in_service_;
  std::erase_if(nodes, [&](const NodeMachine* node) {
    return node != &member && (node->record().zone.empty() || node->record().zone != member.record().zone);
  });
  return nodes;
}

std::vector<io::Address> Cluster::keepers_addresses() const {
  std::vector<io::Address> addresses;
  for (const NodeMachine* keeper : keepers()) addresses.push_back(keeper->record().address);
  return addresses;
}

NodeMachine* Cluster::primary() const {
  const auto primary = std::ranges::find(in_service_, bank_.leaders_machine(),
                                         [](NodeMachine* node) { return &node->machine(); });
  return primary == in_service_.end() ? nullptr : *primary;
}

uint64_t Cluster::log_lag_of(const NodeMachine& keeper) const {
  if (bank_.leader() == nullptr) return 0;
  return Readings(*bank_.leader()).level("storage_node_lag_bytes", keeper.record().address.to_string());
}

NodeMachine& Cluster::add_node(cluster::NodeRecord record, size_t workers,
                               NodeMachine::StartRole start_role) {
  const auto is_of_its_kind = [&](const NodeMachine& node) { return node.record().kind == record.kind; };
  const size_t number = std::ranges::count_if(all_, is_of_its_kind);
  record.name = fmt::format("{}-{}", to_string(record.kind), number);
  if (setup_.zones > 0 && record.kind != NodeKind::storage)
    record.zone = fmt::format("zone-{}", number % setup_.zones);
  record.address = {record.name, 7000};
  record.monitor = {record.name, 7001};
  NodeMachine& node =
      all_.emplace_back(simulation_.add_machine(record.name, workers),
                        NodeSettings{cluster_id, {etcd_.address()}, record}, std::move(start_role));
  give_credentials(node.machine(), principal_of(record.kind));
  in_service_.push_back(&node);
  return node;
}

storage::NodeOptions Cluster::storage_options(const io::Address& address) const {
  return {.cluster = cluster_id,
          .listen = address,
          .directory = directory,
          .log_limit_bytes = setup_.log_limit_bytes,
          .log_cache_bytes = setup_.log_cache_bytes,
          .store_buffer_bytes = setup_.store_buffer_bytes,
          .layout = layout()};
}

NodeMachine& Cluster::add_storage_node(const std::vector<io::Address>& keepers_to_follow) {
  const auto start = [this, keepers_to_follow](io::Machine& machine, const NodeSettings& settings) {
    storage::NodeOptions options = storage_options(settings.self.address);
    options.keepers = keepers_to_follow;
    options.trust_disk = to_be_trusted_.erase(settings.self.name) > 0;
    if (keepers_to_follow.empty()) options.archive = archive();
    auto role = cluster::start_storage_role(machine, settings, options);
    if (options.trust_disk)
      machine.disk().remove(io::confirmation_path(directory, storage::trust_flag)).ignore();
    return role;
  };
  return add_node({.kind = NodeKind::storage, .keeps_log = keepers_to_follow.empty()},
                  1 + simulation_.random().below(3), start);
}

void Cluster::restart_on_trust(NodeMachine& keeper) {
  keeper.crash();
  to_be_trusted_.insert(keeper.name());
  keeper.start_if_down();
}

NodeMachine& Cluster::add_keeper() {
  NodeMachine& node = add_storage_node({});
  node.start_if_down();
  return node;
}

NodeMachine& Cluster::add_page_store() {
  NodeMachine& node = add_storage_node(keepers_addresses());
  node.start_if_down();
  return node;
}

NodeMachine& Cluster::add_memory_node() {
  const auto start = [this, kept = std::make_shared<std::shared_ptr<memory::Segment>>()](
                         io::Machine& machine, const NodeSettings& settings) {
    if (!setup_.keeps_memory) return cluster::start_memory_role(machine, settings);
    return cluster::start_memory_role_on(machine, settings, [&](size_t bytes) {
      const bool has_rebooted = simulation_.random().chance(0.3);
      if (*kept == nullptr || has_rebooted) *kept = std::make_shared<memory::Segment>(bytes);
      return *kept;
    });
  };
  NodeMachine& node =
      add_node({.kind = NodeKind::memory, .capacity_bytes = setup_.memory_node_bytes}, 1, start);
  node.start_if_down();
  return node;
}

NodeMachine& Cluster::add_database_node() {
  const auto start = [this, keepers = keepers_addresses()](io::Machine& machine,
                                                           const NodeSettings& settings) {
    return cluster::start_database_role(
        machine, settings,
        {.directory = directory,
         .local_cache_bytes = setup_.local_cache_bytes,
         .storage_nodes = keepers,
         .keeper_count = setup_.keepers,
         .clients = {.listen = {"127.0.0.1", client_port},
                     .password = setup_.has_gateways ? password : "",
                     .allows_plain_text = true},
         .log_tail_bytes = setup_.log_tail_bytes,
         .limits = setup_.limits,
         .embedded_client =
             [this, &machine](Database& database) {
               bank_.serve(machine, database);
               setup_.when_sessions_end();
             },
         .simulated_processor_share = [this, &machine] { return crawling_[machine.name()] ? 0.05 : 1.0; }});
  };
  return add_node({.kind = NodeKind::database, .readers = {"127.0.0.1", read_port}},
                  1 + simulation_.random().below(4), start);
}

void Cluster::switch_off(NodeMachine& node) {
  std::erase(in_service_, &node);
  removed_.push_back(&node);
  node.crash();
}

void Cluster::bring_back(NodeMachine& node) {
  std::erase(removed_, &node);
  in_service_.push_back(&node);
  node.start_anew();
}

}  // namespace spillway::simulation
