// The faults that a World draws from.
#include <spdlog/spdlog.h>

#include "world.h"

namespace spillway::simulation {

using namespace std::chrono_literals;

const std::vector<World::Fault>& World::faults() {
  static const std::vector<Fault> all = {
      {"heal everything", 10, [](World& world) { world.heal(); }},
      {"split the cluster anew", 24, [](World& world) { world.split(); }},
      {"heal the network", 4, [](World& world) { world.network_.heal(); }},
      {"start a node", 8, [](World& world) { world.any_node().start_if_down(); }},
      {"crash a node", 4, [](World& world) { world.any_node().crash(); }},
      {"restart a node", 4,
       [](World& world) {
         StorageMachine& node = world.any_node();
         node.crash();
         node.start_if_down();
       }},
      {"kill a node in a write, and restart it", 4,
       [](World& world) {
         StorageMachine& node = world.any_node();
         node.kill_in_a_write(world.random_);
         node.start_if_down();
       }},
      {"kill every node in a write, and again once that has landed", 2,
       [](World& world) {
         world.heal();
         io::sleep_for(500ms).ignore();
         for (StorageMachine& node : world.nodes_) node.machine().disk().set_hung(true);
         for (StorageMachine& node : world.nodes_) node.kill_in_a_write(world.random_);
         for (StorageMachine& node : world.nodes_) node.start_if_down();
         io::sleep_for(100ms).ignore();
         // So that the stores will have to read that log again.
         for (StorageMachine& node : world.nodes_) node.set_flusher_paused(true);
         io::sleep_for(1500ms).ignore();
         for (StorageMachine& node : world.nodes_) node.crash();
         for (Primary& primary : world.primaries_) world.crash_primary(primary);
       }},
      {"cut the power to everything", 1,
       [](World& world) {
         for (StorageMachine& node : world.nodes_) node.crash();
         for (Primary& primary : world.primaries_) world.crash_primary(primary);
       }},
      {"restart a primary", 5,
       [](World& world) {
         Primary& primary = world.any_primary();
         world.crash_primary(primary);
         primary.start();
       }},
      {"restart the leader", 6,
       [](World& world) {
         Primary& primary = world.primaries_[world.primaries_[0].writer() != nullptr ? 0 : 1];
         world.crash_primary(primary);
         primary.start();
       }},
      {"start a rival", 6, [](World& world) { world.any_primary().usurp(); }},
      {"freeze a machine", 3, [](World& world) { world.any_machine().pause(); }},
      {"isolate a machine", 3, [](World& world) { world.network_.isolate(world.any_machine().name()); }},
      {"cut a primary from a node", 10,
       [](World& world) {
         world.network_.cut(world.any_primary().machine().name(), world.any_node().machine().name());
       }},
      {"cut a link one way", 3,
       [](World& world) {
         const std::string& from = world.any_machine().name();
         world.network_.cut_one_way(from, world.any_machine().name());
       }},
      {"reset connections", 3,
       [](World& world) { world.network_.reset_connections(world.any_machine().name()); }},
      {"slow a link", 3,
       [](World& world) { world.network_.slow_down(world.any_machine().name(), {1ms, 60ms}); }},
      {"slow a disk", 2, [](World& world) { world.any_node().machine().disk().set_delay({1ms, 40ms}); }},
      {"fill a disk", 2,
       [](World& world) {
         io::SimulatedDisk& disk = world.any_node().machine().disk();
         disk.set_capacity(disk.used_bytes());
       }},
      {"fail a sync", 1, [](World& world) { world.any_node().machine().disk().fail_next_sync(); }},
      {"stall a flusher", 2, [](World& world) { world.any_node().set_flusher_paused(true); }},
      {"copy a disk", 3, [](World& world) { world.any_node().back_up(); }},
      {"roll a disk back", 8,
       [](World& world) {
         StorageMachine& node = world.expendable_node();
         node.roll_back();
         node.start_if_down();
       }},
      {"wipe a disk", 8,
       [](World& world) {
         StorageMachine& node = world.expendable_node();
         node.wipe();
         node.start_if_down();
       }},
      {"roll a disk back and split anew", 12,
       [](World& world) {
         StorageMachine& node = world.expendable_node();
         node.roll_back();
         world.split();
         node.start_if_down();
       }},
      {"damage a disk", 2, [](World& world) { world.expendable_node().damage(world.random_); }},
      {"make a log unreadable in places", 2,
       [](World& world) { world.expendable_node().make_log_unreadable_in_places(world.random_); }},
      {"lose writes to a log, and split anew", 8,
       [](World& world) {
         world.expendable_node().lose_writes_to_log(world.random_.chance(0.5) ? 1 : 0.3);
         world.split();
       }},
      {"strand log on a node, and lose what replaces it", 3,
       [](World& world) { world.lose_writes_after_a_cut(); }},
      {"stop the record of the membership", 2, [](World& world) { world.record_.is_down = true; }},
      {"replace two nodes, and bring the former ones back", 1,
       [](World& world) { world.bring_back_former_keepers(); }},
      {"replace a node", 2, [](World& world) { world.replace_a_node(); }},
  };
  return all;
}

const std::vector<World::Fault>& World::faults_of_spreading() {
  static const std::vector<Fault> all = {
      {"add a page store", 8, [](World& world) { world.add_page_store(); }},
      {"drain a node", 6,
       [](World& world) {
         const io::Address& node = world.any_node().address();
         for (Primary& primary : world.primaries_) primary.drain(node);
       }},
      {"let shards move", 10, [](World&) { io::sleep_for(1s).ignore(); }},
  };
  return all;
}

// A run with every kind of fault is mostly spent waiting for a majority. So each run leaves some out
// and favours others, and gets deep into what remains.
void World::choose_faults() {
  for (const Fault& fault : faults()) {
    const unsigned favour = std::array{0, 0, 1, 3}[random_.below(4)];
    chosen_faults_.insert(chosen_faults_.end(), favour * fault.weight, &fault);
  }
  if (pages_ == Pages::spread) {
    for (const Fault& fault : faults_of_spreading()) {
      chosen_faults_.insert(chosen_faults_.end(), fault.weight, &fault);
    }
  }
  chosen_faults_.insert(chosen_faults_.end(), 1 + chosen_faults_.size() / 10, &faults().front());
}

void World::inflict_a_fault() {
  const Fault& fault = *chosen_faults_[random_.below(chosen_faults_.size())];
  spdlog::info("at {:.3f} s: {}", io::to_seconds(io::now().time_since_epoch()), fault.name);
  fault.inflict(*this);
}

// Each primary gets a side. Sometimes the storage nodes still reach each other.
void World::split() {
  network_.heal();
  if (random_.chance(0.5)) {
    for (Primary& primary : primaries_) primary.usurp();
  }
  const bool peers_are_cut = random_.chance(0.5);
  std::array<std::vector<std::string>, 2> sides;
  for (StorageMachine& node : nodes_) {
    const size_t side = random_.below(2);
    const std::string& name = node.machine().name();
    sides[side].push_back(name);
    network_.cut(name, primaries_[1 - side].machine().name());
    if (!peers_are_cut) continue;
    for (const std::string& other : sides[1 - side]) network_.cut(name, other);
  }
}

// Chance alone hardly ever puts these steps in this order.
void World::lose_writes_after_a_cut() {
  StorageMachine& victim = expendable_node();
  const size_t leader = primaries_[0].writer() != nullptr ? 0 : 1;
  network_.heal();
  for (StorageMachine& node : nodes_) {
    Primary& unreachable = primaries_[&node == &victim ? 1 - leader : leader];
    network_.cut(node.machine().name(), unreachable.machine().name());
  }
  io::sleep_for(50ms).ignore();
  victim.lose_writes_to_log(1);
  victim.set_flusher_paused(true);  // So that its store will have to read that log again.
  primaries_[1 - leader].usurp();
  io::sleep_for(random_.between(100ms, 400ms)).ignore();
  network_.heal();
  io::sleep_for(random_.between(100ms, 1200ms)).ignore();
  victim.lose_writes_to_log(0);
  victim.crash();
  victim.start_if_down();
}

StorageMachine& World::expendable_node() {
  if (pages_ == Pages::spread) return expendable_holder();
  std::vector<StorageMachine*> faulty;
  for (StorageMachine& node : nodes_) {
    if (node.is_faulty()) faulty.push_back(&node);
  }
  return faulty.size() < member_count_ / 2 ? any_node() : *faulty[random_.below(faulty.size())];
}

// A shard has three copies however many keep the log, and any two nodes may share one. So only one node
// at a time may lack pages that it once had checkpointed.
StorageMachine& World::expendable_holder() {
  const bool all_have_recovered = std::ranges::none_of(nodes_, &StorageMachine::is_faulty) &&
                                  (suspect_ == nullptr || suspect_->has_checkpointed(suspect_since_));
  if (all_have_recovered) suspect_ = &any_node();
  suspect_since_ = history_.at(history_.next_id() - 1).end;
  return *suspect_;
}

// The newcomer takes the place of the one that leaves, also among the faulty. That one keeps running.
void World::replace_a_node() {
  if (has_replaced_a_node_) return;
  const StorageMachine& expendable = expendable_node();
  if (!expendable.keeps_log()) return;
  has_replaced_a_node_ = true;
  const io::Address leaving = expendable.address();
  StorageMachine& joining = add_node();
  joining.wipe();
  joining.start_if_down();
  for (Primary& primary : primaries_) primary.replace_node(leaving, joining.address());
}

bool World::finish_replacement_of(const StorageMachine& leaving) {
  StorageMachine& joining = add_node();
  joining.wipe();
  for (Primary& primary : primaries_) {
    primary.tell_of(joining.address());
    primary.replace_node(leaving.address(), joining.address());
  }
  for (const io::Deadline deadline = io::after(10s); io::now() < deadline; io::sleep_for(100ms).ignore()) {
    heal();
    if (log::includes(record_.entry.membership.voters, joining.address())) return true;
  }
  return false;
}

// Of the first three keepers, one gets an old disk, one an empty one, and one has missed it all. Only the
// first is still a member, so that is one fault. Their successors are out of reach.
void World::bring_back_former_keepers() {
  if (has_replaced_a_node_ || nodes_.size() != 3 || std::ranges::any_of(nodes_, &StorageMachine::is_faulty))
    return;
  heal();
  io::sleep_for(1s).ignore();
  if (!std::ranges::all_of(nodes_, &StorageMachine::is_admitted)) return;
  has_replaced_a_node_ = true;
  for (StorageMachine& node : nodes_) node.back_up();
  if (!finish_replacement_of(nodes_[2]) || !finish_replacement_of(nodes_[1])) return;
  io::sleep_for(300ms).ignore();
  if (std::ranges::any_of(nodes_, &StorageMachine::is_faulty)) return;

  for (Primary& primary : primaries_) crash_primary(primary);
  for (const size_t successor : {3, 4}) network_.isolate(nodes_[successor].machine().name());
  record_.is_down = random_.chance(0.5);
  nodes_[0].roll_back();
  random_.chance(0.5) ? nodes_[1].wipe() : nodes_[1].roll_back();  // EL9, EL12.
  nodes_[2].roll_back();                                           // As if it had been down ever since.
  for (StorageMachine& node : nodes_) node.start_if_down();
  for (Primary& primary : primaries_) primary.start();
  io::sleep_for(2s).ignore();
  // Later faults take the former keepers for nodes that know of their replacement.
  for (const size_t former : {1, 2}) {
    nodes_[former].wipe();
    nodes_[former].back_up();
  }
}

}  // namespace spillway::simulation
