// The faults and the operator's commands that a Scenario draws from.
#include <spdlog/spdlog.h>

#include "base/readings.h"
#include "scenario.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;
using cluster::NodeKind;

constexpr size_t max_storage_nodes = 7;
constexpr size_t max_memory_nodes = 4;
// docs/internals/log-protocol.md allows two clocks to differ in rate by less than 10%.
constexpr int64_t max_drift_per_million = 47'000;
constexpr size_t kinds_of_lies = static_cast<size_t>(memory::Lie::nonsense) + 1;

}  // namespace

// The first of these is in every run.
std::vector<Scenario::Fault> Scenario::respites() {
  return {
      {"heal everything", 10, [](Scenario& run) { run.heal(); }},
      {"heal the network", 4, [](Scenario& run) { run.network_.heal(); }},
      {"let 12 s pass", 1, [](Scenario& run) { run.let_pass(12s); }},
      {"lose a page store for longer than the others wait", 1,
       [](Scenario& run) {
         if (!run.setup_.may_spread_pages) return;
         run.any_storage_node().crash();
         run.let_pass(run.random_.between(60s, 62s));
       }},
      {"leave a store behind, and disturb its return", 3, [](Scenario& run) { run.disturb_a_return(); }},
  };
}

std::vector<Scenario::Fault> Scenario::faults_of_machines() {
  return {
      {"crash a node", 3, [](Scenario& run) { run.any_node().crash(); }},
      {"restart a storage node", 4, [](Scenario& run) { run.any_storage_node().restart(); }},
      {"crash the primary", 4, [](Scenario& run) { run.primary().crash(); }},
      {"restart the primary", 8, [](Scenario& run) { run.primary().restart(); }},
      {"stop a node cleanly", 2, [](Scenario& run) { run.any_node().stop_cleanly(); }},
      {"stop the primary cleanly", 2, [](Scenario& run) { run.primary().stop_cleanly(); }},
      {"cut the power to everything", 2,
       [](Scenario& run) {
         for (NodeMachine* node : run.cluster_.nodes()) node->machine().halt({Code::cancelled, "no power"});
         for (NodeMachine* node : run.cluster_.nodes()) node->start_if_down();
       }},
      {"freeze a node", 3, [](Scenario& run) { run.any_node().machine().pause(); }},
      {"freeze the primary", 3, [](Scenario& run) { run.primary().machine().pause(); }},
      {"lose the primary's zone in a rush, once a standby is warm", 6,
       [](Scenario& run) {
         run.wait_for_a_warm_standby();
         run.bank_.rush_for(20ms);
         io::sleep_for(run.random_.between(1ms, 20ms)).ignore();
         run.lose_zone_of(run.primary());
       }},
      {"lose any database node's zone", 3, [](Scenario& run) { run.lose_zone_of(run.any_database_node()); }},
      {"hold up single workers", 6, [](Scenario& run) { run.hold_up_workers(); }},
      {"let the primary crawl until it is about to hand over", 2,
       [](Scenario& run) {
         run.cluster_.set_crawling(run.primary(), true);
         io::sleep_for(run.random_.between(4000ms, 5500ms)).ignore();
         run.hold_up_workers();
       }},
      {"start a rival", 4, [](Scenario& run) { run.operator_.appoint_a_rival(); }},
      {"let the clocks drift", 3,
       [](Scenario& run) {
         for (NodeMachine* node : run.cluster_.nodes()) {
           node->machine().set_clock_drift(run.random_.chance(0.5) ? max_drift_per_million
                                                                   : -max_drift_per_million);
         }
       }},
  };
}

std::vector<Scenario::Fault> Scenario::faults_of_the_network() {
  return {
      {"split the cluster anew", 8, [](Scenario& run) { run.split(); }},
      {"isolate a node", 3, [](Scenario& run) { run.network_.isolate(run.any_node().name()); }},
      {"isolate the primary, and start a rival", 4,
       [](Scenario& run) {
         run.network_.isolate(run.primary().name());
         run.operator_.appoint_a_rival();
         io::sleep_for(run.random_.between(20ms, 500ms)).ignore();
         run.bank_.rush_for(10ms);
       }},
      {"cut the primary from storage, and then restart it", 8,
       [](Scenario& run) {
         NodeMachine& primary = run.primary();
         for (NodeMachine* node : run.cluster_.nodes(NodeKind::storage))
           run.network_.cut(primary.name(), node->name());
         run.bank_.rush_for(10ms);
         io::sleep_for(run.random_.between(1ms, 100ms)).ignore();
         primary.crash();
         run.network_.reset_connections(primary.name());
         run.network_.heal();
         primary.start_if_down();
       }},
      {"cut the primary from a node", 5,
       [](Scenario& run) {
         const std::string& primary = run.primary().name();
         run.network_.cut(primary, run.any_node().name());
       }},
      {"cut a link one way", 3,
       [](Scenario& run) {
         const std::string& from = run.any_node().name();
         run.network_.cut_one_way(from, run.any_node().name());
       }},
      {"reset connections", 3, [](Scenario& run) { run.network_.reset_connections(run.any_node().name()); }},
      {"slow a link", 3, [](Scenario& run) { run.network_.slow_down(run.any_node().name(), {1ms, 60ms}); }},
      {"narrow a node's links", 3,
       [](Scenario& run) {
         const uint64_t bytes_per_second = 64 * KiB << run.random_.below(8);
         run.network_.limit_bandwidth(run.any_node().name(), bytes_per_second);
       }},
  };
}

std::vector<Scenario::Fault> Scenario::faults_of_disks() {
  return {
      {"slow a disk", 2,
       [](Scenario& run) { run.any_storage_node().machine().disk().set_delay({1ms, 40ms}); }},
      {"hang a disk", 3, [](Scenario& run) { run.any_node().machine().disk().set_hung(true); }},
      {"fill a storage node's disk", 2, [](Scenario& run) { run.any_storage_node().fill_disk(); }},
      {"fill the primary's disk", 1, [](Scenario& run) { run.primary().fill_disk(); }},
      {"fail a sync", 1, [](Scenario& run) { run.any_storage_node().machine().disk().fail_next_sync(); }},
      {"stall all flushers", 2, [](Scenario& run) { run.set_flushers_paused(true); }},
      {"stall a flusher", 2, [](Scenario& run) { run.any_storage_node().set_flusher_paused(true); }},
      {"copy a disk", 3, [](Scenario& run) { run.disks_.copy_a_disk(); }},
      {"roll a disk back", 4, [](Scenario& run) { run.disks_.roll_back().start_if_down(); }},
      {"wipe a disk", 4, [](Scenario& run) { run.disks_.wipe().start_if_down(); }},
      {"replace disks in turn, each as soon as status says Healthy", 1,
       [](Scenario& run) { run.replace_disks_by_status(); }},
      {"damage a disk", 2, [](Scenario& run) { run.disks_.damage(); }},
      {"wipe a database node's disk", 1,
       [](Scenario& run) {
         NodeMachine& node = run.any_database_node();
         node.crash();
         node.machine().disk().wipe();
         node.start_if_down();
       }},
      {"roll the database nodes' disks back", 2,
       [](Scenario& run) { run.disks_.roll_back_databases_disks(); }},
  };
}

std::vector<Scenario::Fault> Scenario::faults_of_memory_nodes() {
  return {
      {"restart a memory node", 4, [](Scenario& run) { run.with_a_memory_node(&NodeMachine::restart); }},
      {"freeze a memory node", 3,
       [](Scenario& run) { run.with_a_memory_node([](NodeMachine& node) { node.machine().pause(); }); }},
      {"keep a memory node from the primary", 4,
       [](Scenario& run) {
         run.with_a_memory_node([&](NodeMachine& node) {
           run.network_.cut(node.name(), run.primary().name());
           run.network_.reset_connections(node.name());
         });
       }},
      {"strike in the middle of a transfer to a memory node", 4,
       [](Scenario& run) {
         run.with_a_memory_node([&](NodeMachine& home) { run.strike_in_mid_transfer(home); });
       }},
      {"make a memory node lie", 4,
       [](Scenario& run) {
         if (run.setup_.has_secret) return;  // The liar is a relay, which cannot pass for the primary.
         run.with_a_memory_node([&](NodeMachine& node) {
           node.set_lie(
               static_cast<memory::Lie>(run.random_.chance(0.4) ? 0 : run.random_.below(kinds_of_lies)));
           node.restart();
         });
       }},
  };
}

std::vector<Scenario::Fault> Scenario::faults_of_etcd() {
  return {
      {"crash etcd", 2, [](Scenario& run) { run.cluster_.etcd().machine().crash(); }},
      {"freeze etcd", 1, [](Scenario& run) { run.cluster_.etcd().machine().pause(); }},
      {"wipe etcd", 1, [](Scenario& run) { run.cluster_.etcd().wipe(); }},
  };
}

std::vector<Scenario::Fault> Scenario::faults_of_backup_servers() {
  return {
      {"restart a backup server", 2,
       strike_a_backup_server<[](Scenario&, io::Machine& server) { BackupServers::restart(server); }>},
      {"crash a backup server", 1, strike_a_backup_server<[](Scenario&, io::Machine& server) {
         server.resume();
         server.crash();
       }>},
      {"freeze a backup server", 1,
       strike_a_backup_server<[](Scenario&, io::Machine& server) { server.pause(); }>},
      {"wipe a backup server", 1, strike_a_backup_server<[](Scenario& run, io::Machine& server) {
         run.cluster_.backup_servers().wipe(server);
       }>},
      {"fill a backup server's disk", 1, strike_a_backup_server<[](Scenario&, io::Machine& server) {
         server.disk().set_capacity(server.disk().used_bytes());
       }>},
      {"hang a backup server's disk", 1,
       strike_a_backup_server<[](Scenario&, io::Machine& server) { server.disk().set_hung(true); }>},
      {"fail a backup server's sync", 1,
       strike_a_backup_server<[](Scenario&, io::Machine& server) { server.disk().fail_next_sync(); }>},
      {"keep a backup server from a storage node", 1,
       strike_a_backup_server<[](Scenario& run, io::Machine& server) {
         run.network_.cut(server.name(), run.any_storage_node().name());
       }>},
  };
}

std::vector<Scenario::Fault> Scenario::commands() {
  return {
      {"switch over", 3, [](Scenario& run) { run.operator_.switch_over(); }},
      {"verify", 1, [](Scenario& run) { run.operator_.verify(); }},
      {"take a backup", 5, [](Scenario& run) { run.backups_.begin(); }},
      {"restart the machine that takes backups", 2, [](Scenario& run) { run.backups_.restart_machine(); }},
      {"replace a keeper", 3, [](Scenario& run) { run.operator_.replace_a_keeper(); }},
      {"replace a keeper, and lose a disk meanwhile", 2,
       [](Scenario& run) {
         run.operator_.replace_a_keeper();
         io::sleep_for(run.random_.between(0ms, 500ms)).ignore();
         run.disks_.observe();
         run.disks_.wipe().start_if_down();
         if (run.random_.chance(0.5)) run.primary().restart();
       }},
      {"swap a keeper out, and back in, several times", 2,
       [](Scenario& run) { run.operator_.replace_a_keeper(/*times=*/2 + run.random_.below(3)); }},
      {"replace a keeper with a page store", 2,
       [](Scenario& run) { run.operator_.replace_a_keeper_with_a_page_store(); }},
      {"add a page store", 3,
       [](Scenario& run) {
         const bool has_room = run.cluster_.nodes(NodeKind::storage).size() < max_storage_nodes;
         if (run.setup_.may_spread_pages && has_room) run.cluster_.add_page_store();
       }},
      {"drain a page store", 3, [](Scenario& run) { run.operator_.drain_a_page_store(); }},
      {"start the nodes that were removed", 4,
       [](Scenario& run) {
         for (NodeMachine* node : run.cluster_.removed_nodes()) node->start_if_down();
       }},
      {"add a memory node", 2,
       [](Scenario& run) {
         if (run.cluster_.nodes(NodeKind::memory).size() < max_memory_nodes) run.cluster_.add_memory_node();
       }},
      {"drain a memory node", 2, [](Scenario& run) { run.operator_.drain_a_memory_node(); }},
  };
}

const std::vector<Scenario::Fault>& Scenario::faults() {
  static const std::vector<Fault> all = [] {
    std::vector<Fault> joined;
    for (const auto& table :
         {respites(), faults_of_machines(), faults_of_the_network(), faults_of_disks(),
          faults_of_memory_nodes(), faults_of_etcd(), faults_of_backup_servers(), commands()})
      joined.insert(joined.end(), table.begin(), table.end());
    return joined;
  }();
  return all;
}

// A run with every kind of fault is mostly spent waiting for a majority. So each run leaves most of them out
// and favours some, and gets deep into what remains.
std::vector<const Scenario::Fault*> Scenario::choose_faults() {
  std::vector<const Fault*> chosen;
  for (const Fault& fault : faults()) {
    const unsigned favour = std::array{0, 0, 0, 1, 3}[random_.below(5)];
    chosen.insert(chosen.end(), favour * fault.weight, &fault);
  }
  static const std::vector<Fault> of_gateways = faults_of_gateways();
  for (const Fault& fault : of_gateways) {
    if (gateways_.exist()) chosen.insert(chosen.end(), fault.weight * (1 + random_.below(3)), &fault);
  }
  chosen.insert(chosen.end(), 1 + chosen.size() / 5, &faults().front());
  return chosen;
}

void Scenario::inflict_faults() {
  const std::vector<const Fault*> chosen = choose_faults();
  disks_.copy_databases_disks();
  for (size_t count = 0; count < setup_.faults && bank_.model().violation().empty(); ++count) {
    // Faults come both in the middle of a recovery and after it.
    io::sleep_for(random_.between(0ms, std::array{3ms, 100ms, 700ms, 1500ms}[random_.below(4)])).ignore();
    bank_.rush_for(random_.between(2ms, 12ms));
    io::sleep_for(random_.between(0ms, 6ms)).ignore();
    operator_.tidy_up();
    disks_.observe();
    const Fault& fault = *chosen[random_.below(chosen.size())];
    spdlog::info("-- {}", fault.name);
    fault.inflict(*this);
    inspector_.observe();
  }
}

NodeMachine& Scenario::any_of(const Cluster::Nodes& nodes) {
  NodeMachine& node = *nodes[random_.below(nodes.size())];
  spdlog::info("   {}", node.name());
  return node;
}

void Scenario::with_a_memory_node(const std::function<void(NodeMachine&)>& act) {
  const Cluster::Nodes nodes = cluster_.nodes(NodeKind::memory);
  if (!nodes.empty()) act(any_of(nodes));
}

// A restart has the node's pages sent to it again: by the stores, or by the nodes that stood in for it.
void Scenario::strike_in_mid_transfer(NodeMachine& home) {
  home.crash();
  io::sleep_for(random_.between(0ms, 200ms)).ignore();
  home.start_if_down();
  bank_.rush_for(10ms);
  const auto awaits_pages = [&] {
    return home.role() != nullptr && metric_of(*home.role(), "memory_awaited_pages") > 0;
  };
  for (const io::Deadline deadline = io::after(400ms); !awaits_pages(); io::sleep_for(200us).ignore()) {
    if (io::now() > deadline) return;
  }
  ++tally_["faults in the middle of a transfer"];
  NodeMachine& victim =
      any_of({&home, &primary(), &any_storage_node(), &any_of(cluster_.nodes(NodeKind::memory))});
  const std::array<std::function<void()>, 4> blows{
      [&] { victim.restart(); },
      [&] { victim.machine().pause(); },
      [&] { network_.cut(victim.name(), home.name()); },
      [&] { network_.reset_connections(victim.name()); },
  };
  blows[random_.below(blows.size())]();
}

io::Machine* Scenario::any_busy_backup_server() {
  const std::vector<io::Machine*>& servers = cluster_.backup_servers().machines();
  if (servers.empty()) return nullptr;
  if (random_.chance(0.7)) backups_.begin();
  io::sleep_for(random_.between(0ms, 800ms)).ignore();
  if (!backups_.check_is_idle().ok()) ++tally_["faults of a backup server during a backup"];
  io::Machine* server = servers[random_.below(servers.size())];
  spdlog::info("   {}", server->name());
  return server;
}

// Into two sides. Sometimes only the database nodes are cut off from the other side.
void Scenario::split() {
  network_.heal();
  const bool cuts_all_links = random_.chance(0.5);
  std::array<Cluster::Nodes, 2> sides;
  for (NodeMachine* node : cluster_.nodes()) {
    const size_t side = random_.below(2);
    if (side == 0) spdlog::info("   {}", node->name());
    sides[side].push_back(node);
    for (const NodeMachine* other : sides[1 - side]) {
      const bool is_of_a_database =
          node->record().kind == NodeKind::database || other->record().kind == NodeKind::database;
      if (cuts_all_links || is_of_a_database) network_.cut(node->name(), other->name());
    }
  }
  if (random_.chance(0.5)) operator_.appoint_a_rival();
}

// Again and again, so that the tasks of one node meet in unusual orders.
void Scenario::wait_for_a_warm_standby() {
  const auto is_warm = [](NodeMachine* node) {
    return node->role() != nullptr && node->role()->status().is_warm;
  };
  const io::Deadline deadline = io::after(2s);
  while (std::ranges::none_of(cluster_.nodes(NodeKind::database), is_warm) && io::now() < deadline)
    io::sleep_for(50ms).ignore();
}

// The storage nodes are in no zone here, so one is drawn. Its disk survives.
void Scenario::lose_zone_of(NodeMachine& database_node) {
  Cluster::Nodes lost = cluster_.zone_of(database_node);
  lost.push_back(&any_storage_node());
  const bool falls_silent = random_.chance(0.5);
  for (NodeMachine* node : lost) falls_silent ? node->machine().pause() : node->crash();
}

void Scenario::hold_up_workers() {
  io::Machine& machine = (random_.chance(0.6) ? primary() : any_storage_node()).machine();
  for (int count = 0; count < 10; ++count) {
    bank_.rush_for(2ms);
    machine.hold_worker(random_.below(machine.worker_count()),
                        random_.between(0ms, random_.chance(0.05) ? 600ms : 4ms));
    io::sleep_for(random_.between(0ms, 3ms)).ignore();
  }
}

// The log may or may not outlast the absence. Then the store, or a peer, is struck while it catches up.
void Scenario::disturb_a_return() {
  NodeMachine& store = any_storage_node();
  store.crash();
  const io::Duration absence = random_.between(50ms, 900ms);
  bank_.rush_for(absence);
  io::sleep_for(absence).ignore();
  store.start_if_down();
  network_.slow_down(store.name(), {20ms, 60ms});
  for (uint64_t strikes = 1 + random_.below(3); strikes > 0; --strikes) {
    io::sleep_for(random_.between(0ms, random_.chance(0.2) ? 150ms : 2500ms)).ignore();
    (random_.chance(0.7) ? store : any_storage_node()).restart();
  }
}

void Scenario::replace_disks_by_status() {
  heal();
  for (int count = 0; count < 3; ++count) {
    const io::Deadline deadline = io::after(1s);
    for (io::Duration pause = 1ms; !operator_.check_status_is_healthy().ok(); pause *= 2) {
      if (!io::sleep_for(pause).ok() || io::now() > deadline) return;
    }
    disks_.observe();
    disks_.wipe().start_if_down();
    inspector_.observe();
  }
}

// Only once in a run, since it costs as much as all the rest.
void Scenario::let_pass(io::Duration duration) {
  if (!std::exchange(has_waited_long_, true)) io::sleep_for(duration).ignore();
}

void Scenario::set_flushers_paused(bool paused) {
  for (NodeMachine* node : cluster_.nodes(NodeKind::storage)) node->set_flusher_paused(paused);
}

// Clocks go on drifting and memory nodes go on lying, since the cluster must be able to live with both.
void Scenario::heal() {
  network_.heal();
  network_.set_delay({20us, setup_.longest_network_delay});
  cluster_.etcd().machine().resume();
  cluster_.etcd().start_if_down();
  cluster_.backup_servers().heal();
  gateways_.heal();
  set_flushers_paused(false);
  for (NodeMachine* node : cluster_.nodes()) {
    io::Machine& machine = node->machine();
    network_.slow_down(node->name(), {});
    network_.limit_bandwidth(node->name(), 0);
    machine.resume();
    machine.disk().set_delay({20us, setup_.longest_disk_delay});
    machine.disk().set_hung(false);
    node->make_room_on_disk();
    cluster_.set_crawling(*node, false);
    node->start_if_down();
  }
  inspector_.observe();
}

}  // namespace spillway::simulation
