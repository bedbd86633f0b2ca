#include "backups.h"

#include <spdlog/spdlog.h>

#include "backup/backup.h"
#include "cli/admin/target.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId restored_cluster{43};

void show(const std::string& line) { spdlog::info("{}", line); }

}  // namespace

Backups::Backups(io::Simulation& simulation, Cluster& cluster, Bank& bank, Tally& tally)
    : cluster_(cluster),
      bank_(bank),
      tally_(tally),
      machine_(simulation.add_machine("backup", 3)),
      random_(machine_.random()) {
  cluster.give_credentials(machine_, io::Principal::administrator);
}

void Backups::begin() {
  if (std::exchange(is_running_, true)) return;
  ++count_;
  begun_at_ = bank_.model().now();
  is_incremental_ = random_.chance(0.7);
  // There is so little to copy that it would be over before the next fault.
  const io::Duration longest_delay = random_.chance(0.7) ? 30ms : 1ms;
  machine_.disk().set_delay({20us, longest_delay});
  for (io::Machine* server : cluster_.backup_servers().machines())
    server->disk().set_delay({20us, longest_delay});
  go_on();
}

void Backups::go_on() {
  machine_.start([this] {
    while (true) {
      last_failure_ = take();
      spdlog::info("{}: {}", location(), last_failure_);
      // The machine may have crashed just after the backup was complete.
      if (machine_.is_up() && (last_failure_.ok() || last_failure_.is(Code::already_exists))) break;
      if (!io::sleep_for(300ms).ok()) return;
    }
    ++tally_["commands: backup"];
    is_running_ = false;
  });
}

// As cli::back_up does, but with the simulation's layout.
Status Backups::take() {
  return cli::Target::run_on(machine_, cluster_.access(), [&](cli::Target& target) -> Status {
    backup::BackupOptions options{.cluster = target.cluster_id(),
                                  .location = location(),
                                  .layout = cluster_.layout(),
                                  .is_incremental = is_incremental_,
                                  .copies = cluster_.backup_servers().exist() ? 2U : 1U};
    ASSIGN_OR_RETURN(options.keepers, target.keepers());
    return backup::take_backup(machine_, options, show).status();
  });
}

void Backups::restart_machine() {
  machine_.crash();
  machine_.restart();
  if (is_running_) go_on();
}

Status Backups::check_is_idle() const {
  if (!is_running_) return {};
  return error(Code::timed_out, "the backup does not end; its last attempt said: {}", last_failure_);
}

Status Backups::restore_and_audit() {
  if (count_ == 0) return {};
  machine_.disk().set_delay({20us, 300us});
  return machine_.run([this] { return run_restored_cluster(); }).with_context("the restored backup");
}

Result<backup::RestorePoint> Backups::restore(const storage::NodeOptions& node) {
  backup::RestoreOptions options{
      .source = {location()},
      .new_cluster = restored_cluster,
      .stores = {{{.address = node.listen}, storage::Node::pages_directory(node.directory)}},
      .redo_memory_bytes = random_.chance(0.5) ? 64 * KiB : 64 * MiB};
  const BackupServers& servers = cluster_.backup_servers();
  if (servers.has_lost_a_disk()) ++tally_["restores without one server"];
  if (servers.exist()) {
    options.source.archive = cluster_.archive();
    begun_at_ = bank_.model().now();
    io::sleep_for(1s).ignore();  // The archive is written five times a second.
    ++tally_["restores with the archive"];
  }
  io::TaskGroup fault(machine_);
  if (servers.exist()) {
    fault.spawn([&] {
      if (io::sleep_for(random_.between(0ms, 100ms)).ok())
        BackupServers::restart(*servers.machines()[random_.below(servers.machines().size())]);
    });
  }
  return backup::restore_pages(machine_, options, show);
}

// One storage node and the primary, both on this machine.
Status Backups::run_restored_cluster() {
  const storage::NodeOptions options{.cluster = restored_cluster,
                                     .listen = {machine_.name(), 7000},
                                     .directory = "/restored",
                                     .log_limit_bytes = 1 * MiB,
                                     .layout = cluster_.layout()};
  ASSIGN_OR_RETURN(const backup::RestorePoint point, restore(options));
  machine_.set_credentials({.master_key = machine_.credentials().master_key});
  RETURN_IF_ERROR(storage::Node::create(machine_, options, {options.listen}, point.position));
  ASSIGN_OR_RETURN(const std::unique_ptr<storage::Node> node, storage::Node::start(machine_, options));
  const DatabaseOptions database_options{.cluster = restored_cluster,
                                         .storage_nodes = {options.listen},
                                         .local_cache_bytes = 1 * MiB,
                                         .log_tail_bytes = 1 * MiB,
                                         .temporary_directory = options.directory,
                                         .guards_first_tree = false};
  ASSIGN_OR_RETURN(const std::unique_ptr<Database> database,
                   Database::open(machine_, database_options, io::after(10s)));
  RETURN_IF_ERROR(bank_.audit_copy(machine_, *database, begun_at_));
  return database->verify().status();
}

}  // namespace spillway::simulation
