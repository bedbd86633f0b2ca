#include "scenario.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "base/readings.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_to_recover = 60s;
constexpr io::Duration length_of_outage = 9s;
constexpr io::Duration longest_wait_in_outage = Throttling::longest_silence;
// Only a node that cannot be stopped makes a run take this long.
constexpr io::Duration longest_run = 15min;

// Begins each line of the story with the simulation's time and the machine that speaks.
class TimeAndMachine final : public spdlog::custom_flag_formatter {
 public:
  explicit TimeAndMachine(const io::Simulation& simulation, io::Instant start)
      : simulation_(simulation), start_(start) {}

  void format(const spdlog::details::log_msg&, const std::tm&, spdlog::memory_buf_t& line) override {
    const io::Machine* machine = simulation_.running_machine();
    fmt::format_to(std::back_inserter(line), "{:8.4f} {:10}", io::to_seconds(simulation_.time() - start_),
                   machine == nullptr ? "" : machine->name());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<TimeAndMachine>(simulation_, start_);
  }

 private:
  const io::Simulation& simulation_;
  const io::Instant start_;
};

}  // namespace

Verdict run_scenario(uint64_t seed) {
  io::Simulation simulation(seed);
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<TimeAndMachine>('*', std::cref(simulation), simulation.time()).set_pattern("%* %v");
  spdlog::set_formatter(std::move(formatter));

  Verdict verdict;
  simulation.run([&] {
    const io::Instant start = io::now();
    io::TaskGroup watchdog(simulation.environment());
    watchdog.spawn(
        [] { CHECK(!io::sleep_for(longest_run).ok() && "a node that has crashed does not stop"); });
    verdict.violation = Scenario(simulation, verdict.tally).run();
    verdict.tally["simulated seconds"] = (io::now() - start) / 1s;
    verdict.fingerprint = simulation.random().next() ^ io::now().time_since_epoch().count();
  });
  spdlog::set_pattern("%+");
  return verdict;
}

Scenario::Scenario(io::Simulation& simulation, Tally& tally)
    : simulation_(simulation),
      tally_(tally),
      network_(simulation.network()),
      random_(simulation.random().next()),
      setup_(Setup::draw(random_).with_zones(random_).with_small_directory(random_).with_gateways(random_)),
      bank_(simulation, setup_, tally),
      cluster_(simulation, setup_, bank_),
      disks_(cluster_, setup_, random_),
      operator_(simulation, cluster_, bank_, tally),
      truth_(network_, setup_, cluster_, disks_),
      inspector_(simulation, cluster_, truth_, operator_, bank_, tally),
      backups_(simulation, cluster_, bank_, tally),
      gateways_(simulation, setup_, cluster_),
      sql_clients_(simulation, setup_, cluster_, gateways_, bank_, tally),
      cashiers_(simulation, gateways_, bank_, tally) {}

std::string Scenario::run() {
  spdlog::info("{}", to_string(setup_));
  const Status status = go_through_the_phases();
  if (!status.ok() && bank_.model().violation().empty()) bank_.model().violate(std::string(status.message()));
  return bank_.model().violation();
}

Status Scenario::go_through_the_phases() {
  RETURN_IF_ERROR(eventually(
      [&] { return bank_.is_open() ? Status() : error(Code::timed_out, "the bank does not open"); }));
  RETURN_IF_ERROR(sql_clients_.open().with_context("creating the wallets"));
  RETURN_IF_ERROR(cashiers_.open().with_context("creating the tills"));
  inflict_faults();
  spdlog::info("the faults have ended");
  RETURN_IF_ERROR(wait_for_recovery().with_context("L1"));
  tally_repairs();
  if (setup_.has_lasting_faults) {
    RETURN_IF_ERROR(serve_through_lasting_faults().with_context("L4"));
    RETURN_IF_ERROR(wait_for_recovery().with_context("L1, after the lasting faults"));
  } else if (setup_.outage != Outage::none) {
    RETURN_IF_ERROR(serve_through_outage().with_context("L2"));
    if (lost_storage_node_ != nullptr && random_.chance(0.5))
      RETURN_IF_ERROR(remove_lost_node().with_context("L2"));
    RETURN_IF_ERROR(wait_for_recovery().with_context("L1, after the outage"));
  }
  return audit().with_context("L3");
}

void Scenario::tally_repairs() {
  for (NodeMachine* node : cluster_.nodes(cluster::NodeKind::database)) {
    if (node->role() == nullptr) continue;
    Readings readings(*node->role());
    for (const char* name :
         {"standby_storage_reads_total", "standby_remote_reads_total", "standby_refilled_pages_total"})
      tally_[name] += readings.level(name);
    tally_["records behind another"] +=
        readings.level("records_total") - readings.level("record_batches_total");
    if (readings.level("standby_bad_records_total") > 0)
      bank_.model().violate(
          fmt::format("RP3: the redo that {} has followed did not fit its pages", node->name()));
  }
  for (NodeMachine* node : cluster_.nodes(cluster::NodeKind::storage)) {
    if (node->role() == nullptr) continue;
    Readings readings(*node->role());
    for (const char* name : {"store_kept_pages_total", "log_fetched_bytes_total", "relay_read_bytes_total"}) {
      tally_[name] += readings.level(name);
    }
  }
}

Status Scenario::eventually(const std::function<Status()>& check) {
  for (const io::Deadline deadline = io::after(time_to_recover);; io::sleep_for(50ms).ignore()) {
    if (!bank_.model().violation().empty()) return error(Code::cancelled, "the run has failed");
    heal();  // A sync that was made to fail may come only now.
    if (Status status = check(); status.ok() || io::now() >= deadline) return status;
  }
}

// The one case in which the cluster need not recover by itself (promise H3): no majority of the keepers has
// stayed up, and one has lost its disk, or etcd has. The operator acts only if `status` says so.
void Scenario::give_operators_word_if_needed() {
  const Cluster::Nodes keepers = cluster_.keepers();
  const auto is_faulty = [&](const NodeMachine* keeper) { return disks_.is_faulty(*keeper); };
  const auto may_lack_its_seat = [&](NodeMachine* keeper) { return disks_.may_lack_its_seat(*keeper); };
  const auto has_stayed_up = [&](NodeMachine* keeper) { return disks_.has_stayed_up(*keeper); };
  const auto status_says = [&](std::string_view words) {
    return std::ranges::any_of(cluster_.nodes(cluster::NodeKind::database), [&](NodeMachine* node) {
      return node->role() != nullptr && node->role()->status().trouble.find(words) != std::string::npos;
    });
  };
  disks_.observe();
  const bool is_asked_for =
      (std::ranges::any_of(keepers, may_lack_its_seat) && status_says("has another directory")) ||
      (!cluster_.etcd().has_membership() && status_says("etcd has no record"));
  if (!is_asked_for || 2 * std::ranges::count_if(keepers, has_stayed_up) > std::ssize(keepers)) return;
  for (NodeMachine* keeper : keepers) {
    if (is_faulty(keeper) || keeper->role() == nullptr ||
        keeper->role()->status().state == cluster::NodeState::up)
      continue;
    spdlog::info("the operator vouches for the disk of {}", keeper->name());
    ++tally_["disks that the operator vouched for"];
    cluster_.restart_on_trust(*keeper);
  }
}

Status Scenario::wait_for_recovery() {
  const Moment healed_at = bank_.model().now();
  const io::Instant healed = io::now();
  io::Instant operator_looked = healed;
  return eventually([&]() -> Status {
    // Again and again, since a sync that was told to fail may yet restart a keeper.
    if (io::now() > operator_looked + time_to_recover / 6) {
      give_operators_word_if_needed();
      operator_looked = io::now();
    }
    if (bank_.leader() == nullptr) return error(Code::timed_out, "nobody leads");
    if (bank_.model().latest_acknowledged_begin() < healed_at)
      return error(Code::timed_out, "nothing commits");
    RETURN_IF_ERROR(bank_.check_no_call_is_older_than(healed));
    operator_.tidy_up();
    RETURN_IF_ERROR(operator_.check_is_idle());
    RETURN_IF_ERROR(backups_.check_is_idle());
    return check_every_node_is_up();
  });
}

Status Scenario::check_every_node_is_up() {
  for (NodeMachine* node : cluster_.nodes()) {
    RETURN_IF_ERROR(node->failure_to_start().with_context(node->name()));
    if (node->role() == nullptr || node->is_stopping() ||
        node->role()->status().state != cluster::NodeState::up) {
      return error(Code::timed_out, "{} is not up", node->name());
    }
  }
  return {};
}

Status Scenario::serve_through_outage() {
  // Until then a late election may still unseat the primary.
  for (NodeMachine* node : cluster_.nodes()) node->machine().disk().forget_failing_sync();
  io::sleep_for(3s).ignore();
  RETURN_IF_ERROR(wait_for_recovery());

  begin_outage();
  inspector_.observe();
  if (setup_.outage == Outage::all_flushers)
    return demand_service(Service::reads, length_of_outage, /*rush=*/2s);
  return demand_service(Service::reads_and_writes, length_of_outage, /*rush=*/200ms);
}

Status Scenario::demand_service(Service owed, io::Duration length, io::Duration rush) {
  NodeMachine* const first = cluster_.primary();
  std::optional<io::Instant> first_error_at;
  const absl::Cleanup end_excuses = [this] {
    bank_.excuse_errors_if([](Books::ClientError) { return false; });
  };
  bank_.excuse_errors_if([&](Books::ClientError error) {
    if (first == nullptr || !truth_.has_lost_its_pool(*first)) return false;
    if (error.host != nullptr && error.host != &first->machine()) return false;
    // W1: while it leads, a lost pool excuses nothing.
    if (cluster_.primary() == first && bank_.leader()->wait_until_deposed(io::Instant()).is(Code::timed_out))
      return false;
    if (!first_error_at) first_error_at = bank_.time();
    // A client that was idle reads its farewell only with its next request.
    return (error.host != nullptr && error.is_farewell) || bank_.time() < *first_error_at + 1s;
  });
  RETURN_IF_ERROR(watch_service(owed, length, rush));
  if (!first_error_at) return {};
  ++tally_["handovers for a lost pool in an outage"];
  io::sleep_for(1s).ignore();
  NodeMachine* const successor = cluster_.primary();
  if (successor != nullptr && successor != first &&
      successor->role()->status().handover.find("memory nodes") != std::string::npos)
    return {};
  return error(Code::conflict, "clients got errors, although the lead was not handed over for a lost pool");
}

Status Scenario::watch_service(Service owed, io::Duration length, io::Duration rush) {
  bank_.set_must_keep_serving(true, std::ranges::any_of(cluster_.nodes(), &NodeMachine::has_full_disk));
  const absl::Cleanup end_outage = [this] { bank_.set_must_keep_serving(false); };
  const io::Instant start = io::now();
  const bool may_refuse_all = owed == Service::reads;
  const auto watch_the_log = [&] {
    if (may_refuse_all || bank_.leader() == nullptr) return;
    Readings readings(*bank_.leader());
    if (readings.level("log_throttling") == 0) return;
    bank_.throttling().note_delay(bank_.time(), readings.level("overlay_folds_in_background") > 0);
  };
  const auto watch_until = [&](io::Duration passed, bool rushes) -> Status {
    while (io::now() < start + passed) {
      if (rushes) bank_.rush_for(2ms);
      io::sleep_for(Throttling::look_interval).ignore();
      watch_the_log();
      if (io::now() < start + longest_wait_in_outage) continue;
      RETURN_IF_ERROR(bank_.check_no_answer_is_overdue());
    }
    return {};
  };
  RETURN_IF_ERROR(watch_until(rush, /*rushes=*/true));
  RETURN_IF_ERROR(watch_until(length - longest_wait_in_outage, /*rushes=*/false));
  const Moment halfway = bank_.model().now();
  const auto refusals = [&] { return tally_["errors: overloaded"] + tally_["errors: disk full"]; };
  const uint64_t refusals_halfway = refusals();
  RETURN_IF_ERROR(watch_until(length, /*rushes=*/false));
  const bool has_committed = bank_.model().latest_acknowledged_begin() > halfway;
  const auto has_throttled_work = [&] {
    return sql_clients_.has_throttled_statement() ||
           !bank_.check_no_call_is_older_than(io::now() - longest_wait_in_outage).ok();
  };
  while (has_throttled_work() && io::now() < start + length + Throttling::longest_wait) {
    RETURN_IF_ERROR(watch_until(io::now() - start + 1ms, /*rushes=*/false));
  }

  if (has_committed) return {};
  if (!may_refuse_all) return error(Code::timed_out, "nothing commits");
  if (refusals() > refusals_halfway && operator_.check_status_is_healthy().ok()) {
    return error(Code::conflict, "status says Healthy while every commit is refused");
  }
  return {};
}

void Scenario::begin_outage() {
  const auto lose = [this](io::Machine& machine) {
    const bool freezes = random_.chance(0.6);
    spdlog::info("-- outage: {} {}", machine.name(), freezes ? "freezes" : "crashes");
    freezes ? machine.pause() : machine.crash();
  };
  switch (setup_.outage) {
    case Outage::none:
      return;
    case Outage::all_flushers:
      spdlog::info("-- outage: all flushers stall");
      return set_flushers_paused(true);
    case Outage::all_memory_nodes:
      for (NodeMachine* node : cluster_.nodes(cluster::NodeKind::memory)) lose(node->machine());
      return;
    case Outage::etcd:
      return lose(cluster_.etcd().machine());
    case Outage::one_storage_node:
      disks_.observe();
      lost_storage_node_ = &disks_.expendable_node();
      return lose(lost_storage_node_->machine());
  }
}

Status Scenario::remove_lost_node() {
  operator_.remove_dead_node(*lost_storage_node_);
  // Its shards are copied only after it has been away for a minute.
  const io::Deadline deadline = io::after(1min + time_to_recover);
  while (!operator_.check_is_idle().ok() && io::now() < deadline) io::sleep_for(50ms).ignore();
  operator_.tidy_up();
  return operator_.check_is_idle();
}

Status Scenario::check_removed_nodes_hold_no_shards() const {
  if (bank_.leader() == nullptr) return {};
  for (const storage::StoreStatus& store : bank_.leader()->page_stores()) {
    const auto is_it = [&](const NodeMachine* node) {
      return node->record().address == store.identity.address;
    };
    if (store.shards > 0 && std::ranges::any_of(cluster_.removed_nodes(), is_it)) {
      return error(Code::conflict, "{} was removed, and holds shards", store.identity.address);
    }
  }
  return {};
}

Status Scenario::audit() {
  RETURN_IF_ERROR(eventually([&] { return cashiers_.close_and_audit(); }));
  RETURN_IF_ERROR(eventually([&] { return sql_clients_.close_and_audit(); }));
  bank_.close();
  RETURN_IF_ERROR(eventually([&] {
    RETURN_IF_ERROR(bank_.check_no_call_is_older_than(io::now() - 1s));
    return bank_.has_passed_final_audit() ? Status() : error(Code::timed_out, "not every row can be read");
  }));
  RETURN_IF_ERROR(eventually([&] { return operator_.verify_and_wait(); }));
  for (NodeMachine* node : cluster_.nodes(cluster::NodeKind::memory)) {
    if (!node->lies()) continue;
    node->set_lie(std::nullopt);
    node->crash();
  }
  RETURN_IF_ERROR(eventually([&] { return operator_.check_status_is_healthy(); }));
  RETURN_IF_ERROR(check_removed_nodes_hold_no_shards());
  return backups_.restore_and_audit();
}

}  // namespace spillway::simulation
