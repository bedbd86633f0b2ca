// L4: faults that come together and stay, and the service that is owed meanwhile.
#include <spdlog/spdlog.h>

#include "scenario.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;
using cluster::NodeKind;

// Longer than the cluster's timeouts, and than a takeover that began before the last fault.
constexpr io::Duration time_to_settle = 3s;
constexpr io::Duration time_to_resume = 30s;
constexpr io::Duration length_of_proof = Throttling::longest_silence + 500ms;

}  // namespace

std::vector<Scenario::Fault> Scenario::lasting_losses() {
  return {
      {"a storage node dies", 8, [](Scenario& run) { run.any_storage_node().crash(); }},
      {"a storage node freezes", 3, [](Scenario& run) { run.any_storage_node().machine().pause(); }},
      {"a storage node's disk hangs", 4,
       [](Scenario& run) { run.any_storage_node().machine().disk().set_hung(true); }},
      {"a storage node restarts", 2, [](Scenario& run) { run.any_storage_node().restart(); }},
      {"a storage node starts on an empty disk", 1, [](Scenario& run) { run.disks_.wipe().start_if_down(); }},
      {"a node dies", 2, [](Scenario& run) { run.any_node().crash(); }},
      {"a node freezes", 1, [](Scenario& run) { run.any_node().machine().pause(); }},
      {"etcd dies", 1, [](Scenario& run) { run.cluster_.etcd().machine().crash(); }},
      {"the primary is cut from a storage node", 8,
       [](Scenario& run) { run.cut_from_a_storage_node(run.primary()); }},
      {"a database node is cut from a storage node", 3,
       [](Scenario& run) { run.cut_from_a_storage_node(run.any_database_node()); }},
      {"two storage nodes are cut apart", 4,
       [](Scenario& run) { run.cut_from_a_storage_node(run.any_storage_node()); }},
      {"a node is cut from etcd", 1,
       [](Scenario& run) { run.network_.cut(run.any_node().name(), run.cluster_.etcd().machine().name()); }},
      {"the primary is cut from a node", 2,
       [](Scenario& run) {
         const std::string& primary = run.primary().name();
         run.network_.cut(primary, run.any_node().name());
       }},
      {"a node's links carry 100 Mbit/s", 3,
       [](Scenario& run) { run.network_.limit_bandwidth(run.any_node().name(), 12'500'000); }},
  };
}

std::vector<Scenario::Fault> Scenario::lasting_shortages() {
  return {
      {"a storage node's disk fills", 4, [](Scenario& run) { run.any_storage_node().fill_disk(); }},
      {"a flusher stalls", 1, [](Scenario& run) { run.any_storage_node().set_flusher_paused(true); }},
      {"all storage nodes' disks fill", 2,
       [](Scenario& run) {
         for (NodeMachine* node : run.cluster_.nodes(NodeKind::storage)) node->fill_disk();
       }},
  };
}

std::vector<Scenario::Fault> Scenario::last_blows() {
  return {
      {"the primary restarts", 4, [](Scenario& run) { run.primary().restart(); }},
      {"the primary dies", 2, [](Scenario& run) { run.primary().crash(); }},
      {"the primary freezes", 1, [](Scenario& run) { run.primary().machine().pause(); }},
      {"the primary is isolated", 1, [](Scenario& run) { run.network_.isolate(run.primary().name()); }},
      {"all that runs restarts", 2,
       [](Scenario& run) {
         for (NodeMachine* node : run.cluster_.nodes()) {
           if (node->role() != nullptr && !node->machine().is_paused()) node->restart();
         }
       }},
  };
}

void Scenario::cut_from_a_storage_node(const NodeMachine& node) {
  const std::string& other = any_storage_node().name();
  const uint64_t way = random_.below(6);
  if (way != 0) network_.cut_one_way(node.name(), other);
  if (way != 1) network_.cut_one_way(other, node.name());
}

void Scenario::inflict_one_of(const std::vector<Fault>& faults) {
  std::vector<const Fault*> lots;
  for (const Fault& fault : faults) lots.insert(lots.end(), fault.weight, &fault);
  bank_.rush_for(random_.between(2ms, 12ms));
  io::sleep_for(random_.between(0ms, 6ms)).ignore();
  disks_.observe();
  const Fault& fault = *lots[random_.below(lots.size())];
  spdlog::info("-- for long: {}", fault.name);
  fault.inflict(*this);
  inspector_.observe();
}

void Scenario::inflict_lasting_faults() {
  const bool runs_short = random_.chance(0.3);
  for (uint64_t losses = (runs_short ? 0 : 2) + random_.below(2); losses > 0; --losses) {
    inflict_one_of(lasting_losses());
    io::sleep_for(random_.between(0ms, random_.chance(0.5) ? 3ms : 700ms)).ignore();
  }
  if (runs_short) {
    io::sleep_for(1500ms).ignore();  // Until a loss is noticed, the log may outgrow a disk that it will need.
    inflict_one_of(lasting_shortages());
    for (int rush = 0; rush < 30; ++rush) {
      bank_.rush_for(2ms);
      io::sleep_for(Throttling::look_interval).ignore();
    }
  }
  if (random_.chance(0.5)) inflict_one_of(last_blows());
}

Status Scenario::serve_through_lasting_faults() {
  for (NodeMachine* node : cluster_.nodes()) node->machine().disk().forget_failing_sync();
  RETURN_IF_ERROR(eventually([&] { return check_pages_are_at_rest(); }));
  inflict_lasting_faults();
  io::sleep_for(time_to_settle).ignore();

  const Moment settled_at = bank_.model().now();
  const uint64_t reads = tally_["looks at balances"];
  const io::Instant settled = io::now();
  Service owed{};
  const auto check_service_has_resumed = [&]() -> Status {
    if (bank_.leader() == nullptr) return error(Code::timed_out, "nobody leads");
    if (truth_.is_takeover_owed()) return error(Code::timed_out, "no standby takes over");
    if (tally_["looks at balances"] < reads + 2) return error(Code::timed_out, "nothing is read");
    if (owed == Service::reads_and_writes && bank_.model().latest_acknowledged_begin() < settled_at)
      return error(Code::timed_out, "nothing commits");
    return bank_.check_no_call_is_older_than(settled - time_to_settle);
  };
  for (;; io::sleep_for(100ms).ignore()) {
    if (!bank_.model().violation().empty()) return error(Code::cancelled, "the run has failed");
    owed = truth_.owed_service();
    if (owed == Service::none) {
      ++tally_["lasting faults that left nothing owed"];
      return {};
    }
    const Status resumed = check_service_has_resumed();
    if (resumed.ok()) break;
    if (io::now() > settled + time_to_resume) return resumed;
  }
  spdlog::info("{} must go on", owed == Service::reads ? "reads" : "reads and writes");
  ++tally_[owed == Service::reads ? "lasting faults that left reads owed"
                                  : "lasting faults that left writes owed"];
  return demand_service(owed, length_of_proof, /*rush=*/200ms);
}

Status Scenario::check_pages_are_at_rest() const {
  if (bank_.leader() == nullptr || !bank_.leader()->knows_page_stores())
    return error(Code::timed_out, "nobody knows the page stores");
  for (const storage::StoreStatus& store : bank_.leader()->page_stores()) {
    if (store.incoming_shards > 0) return error(Code::timed_out, "{} gets shards", store.identity.address);
  }
  return {};
}

}  // namespace spillway::simulation
