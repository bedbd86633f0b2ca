// World is one seeded run: storage nodes and two primaries under random faults, then calm. It holds
// the real code to the History throughout, and at the end requires the cluster to have healed itself.
#pragma once

#include <deque>
#include <string>

#include "io/sim/simulation.h"
#include "log/protocol/membership.h"
#include "log/testing/memory_record.h"
#include "primary.h"
#include "storage_machine.h"

namespace spillway::simulation {

struct Outcome {
  std::string violation;
  size_t commits = 0;
  uint64_t epochs = 0;
  uint64_t fingerprint = 0;  // Differs if two runs differed in any way.

  bool operator==(const Outcome&) const = default;
};

enum class Pages : uint8_t {
  on_keepers,
  spread,  // Nodes without a log join and are drained, so that shards move while the faults strike.
};

Outcome run_seed(uint64_t seed, Pages pages = Pages::on_keepers);

class World {
 public:
  World(io::Simulation& simulation, Pages pages);
  ~World();

  Outcome run();

 private:
  struct Fault {
    const char* name;
    unsigned weight;
    void (*inflict)(World&);
  };
  static const std::vector<Fault>& faults();
  static const std::vector<Fault>& faults_of_spreading();

  void choose_faults();
  void inflict_a_fault();
  void split();
  void heal();
  void give_operators_word_if_needed();
  Status check_that_it_has_healed(Outcome& outcome);
  Status check_every_member(Outcome& outcome);
  Status check_every_copy(Primary& leader);

  StorageMachine& any_node() { return nodes_[random_.below(nodes_.size())]; }
  Primary& any_primary() { return primaries_[random_.below(primaries_.size())]; }
  io::Machine& any_machine() { return random_.chance(0.3) ? any_primary().machine() : any_node().machine(); }
  // A node that may lose data without making the faulty ones a majority.
  StorageMachine& expendable_node();
  void crash_primary(Primary& primary);
  void lose_writes_after_a_cut();
  void replace_a_node();
  void bring_back_former_keepers();
  bool finish_replacement_of(const StorageMachine& leaving);
  StorageMachine& add_node();
  void add_page_store();
  StorageMachine& expendable_holder();

  io::Simulation& simulation_;
  io::SimulatedNetwork& network_;
  io::Random random_;
  const Pages pages_;
  const size_t member_count_;
  storage::NodeOptions node_options_;
  std::vector<const Fault*> chosen_faults_;  // Each as often as it is likely.
  History history_;
  log::MemoryRecord record_;
  std::deque<StorageMachine> nodes_;
  std::deque<Primary> primaries_;
  bool has_replaced_a_node_ = false;
  // The last node that was allowed to lose pages, and how far the log had come by then.
  StorageMachine* suspect_ = nullptr;
  Lsn suspect_since_{};
};

}  // namespace spillway::simulation
