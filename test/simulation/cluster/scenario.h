// Scenario is one seeded run of a whole cluster: the bank opens, faults strike at random, and then they
// stop. The Model judges all that clients see. On top of that, once the faults have stopped:
//   L1. Commits resume, every call has an answer, every node is up, and commands and backups end.
//   L2. During an Outage reads go on, and each write has an answer or a refusal within 5 s (P3, P4). Unless
//       the flushers stall, commits go on too. `status` does not say Healthy while they are refused (R14).
//       A storage node that stays away can be replaced. throttling.h says how the 5 s count for bulk work.
//       A primary that has really lost its pool may hand over for that reason, once. That excuses a second of
//       errors, none of them from before it was deposed or from another node, and the end of its sessions.
//   L3. In the end every row can be read, `verify` finds nothing, `status` says Healthy, and the last
//       backup restores to what it must.
//   L4. Under several faults that last, whatever service the Truth says is owed resumes within 30 s, and then
//       goes on as in L2. By then a primary without a majority has given way, if a standby has one.
// All the while, the Inspector holds `status` against the Truth.
#pragma once

#include <functional>
#include <string>

#include "backups.h"
#include "cashiers.h"
#include "disk_faults.h"
#include "inspector.h"
#include "operator.h"
#include "sql_clients.h"

namespace spillway::simulation {

struct Verdict {
  std::string violation;
  Tally tally;
  uint64_t fingerprint = 0;  // Differs if two runs differed in any way.

  bool operator==(const Verdict&) const = default;
};

Verdict run_scenario(uint64_t seed);

class Scenario {
 public:
  Scenario(io::Simulation& simulation, Tally& tally);

  // Returns the first violation, if there was any.
  std::string run();

 private:
  struct Fault {
    const char* name;
    unsigned weight;
    void (*inflict)(Scenario&);
  };

  // faults.cc
  static std::vector<Fault> respites();
  static std::vector<Fault> faults_of_machines();
  static std::vector<Fault> faults_of_the_network();
  static std::vector<Fault> faults_of_disks();
  static std::vector<Fault> faults_of_memory_nodes();
  static std::vector<Fault> faults_of_etcd();
  static std::vector<Fault> faults_of_backup_servers();
  static std::vector<Fault> commands();
  static const std::vector<Fault>& faults();
  std::vector<const Fault*> choose_faults();
  void inflict_faults();
  NodeMachine& any_of(const Cluster::Nodes& nodes);
  NodeMachine& any_node() { return any_of(cluster_.nodes()); }
  NodeMachine& any_storage_node() { return any_of(cluster_.nodes(cluster::NodeKind::storage)); }
  NodeMachine& any_database_node() { return any_of(cluster_.nodes(cluster::NodeKind::database)); }
  NodeMachine& primary() { return cluster_.primary() != nullptr ? *cluster_.primary() : any_database_node(); }
  void with_a_memory_node(const std::function<void(NodeMachine&)>& act);
  void strike_in_mid_transfer(NodeMachine& home);
  // Null if the run has none. Mostly it is in the middle of a backup.
  io::Machine* any_busy_backup_server();
  template <auto Strike>
  static void strike_a_backup_server(Scenario& run) {
    if (io::Machine* server = run.any_busy_backup_server()) Strike(run, *server);
  }
  void split();
  void wait_for_a_warm_standby();
  void lose_zone_of(NodeMachine& database_node);
  void hold_up_workers();
  void disturb_a_return();
  void replace_disks_by_status();
  void let_pass(io::Duration duration);
  void set_flushers_paused(bool paused);
  void heal();

  // gateway_faults.cc
  static std::vector<Fault> faults_of_gateways();
  // It is given the names of a gateway and of the primary.
  void with_a_link(const std::function<void(const std::string&, const std::string&)>& act);

  // lasting_faults.cc
  static std::vector<Fault> lasting_losses();
  static std::vector<Fault> lasting_shortages();
  static std::vector<Fault> last_blows();
  void cut_from_a_storage_node(const NodeMachine& node);
  void inflict_one_of(const std::vector<Fault>& faults);
  void inflict_lasting_faults();
  Status serve_through_lasting_faults();
  Status check_pages_are_at_rest() const;

  // scenario.cc
  Status go_through_the_phases();
  Status eventually(const std::function<Status()>& check);
  Status wait_for_recovery();
  void give_operators_word_if_needed();
  Status check_every_node_is_up();
  Status serve_through_outage();
  Status watch_service(Service owed, io::Duration length, io::Duration rush);
  Status demand_service(Service owed, io::Duration length, io::Duration rush);
  void begin_outage();
  Status remove_lost_node();
  Status audit();
  void tally_repairs();
  Status check_removed_nodes_hold_no_shards() const;

  io::Simulation& simulation_;
  Tally& tally_;
  io::SimulatedNetwork& network_;
  io::Random random_;
  const Setup setup_;
  Bank bank_;
  Cluster cluster_;
  DiskFaults disks_;
  Operator operator_;
  Truth truth_;
  Inspector inspector_;
  Backups backups_;
  Gateways gateways_;
  SqlClients sql_clients_;
  Cashiers cashiers_;
  NodeMachine* lost_storage_node_ = nullptr;
  bool has_waited_long_ = false;
};

}  // namespace spillway::simulation
