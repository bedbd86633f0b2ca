#include "backup_servers.h"

#include <fmt/format.h>

#include "backup/server/backup_server.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t backup_server_count = 3;
constexpr uint16_t backup_server_port = 7300;

}  // namespace

BackupServers::BackupServers(io::Simulation& simulation, bool exist) {
  while (exist && machines_.size() < backup_server_count) {
    machines_.push_back(&simulation.add_machine(fmt::format("backup-server-{}", machines_.size()), 2));
  }
}

BackupServers::~BackupServers() {
  for (io::Machine* machine : machines_) {
    machine->resume();
    machine->crash();
  }
}

std::string BackupServers::place(const std::string& path) const {
  std::vector<std::string> addresses;
  for (const io::Machine* machine : machines_)
    addresses.push_back(fmt::format("{}:{}", machine->name(), backup_server_port));
  return exist() ? fmt::format("spillway://{}{}", fmt::join(addresses, ","), path) : path;
}

void BackupServers::heal() {
  for (io::Machine* machine : machines_) {
    machine->resume();
    machine->disk().set_delay({20us, 300us});
    machine->disk().set_capacity(TiB);
    machine->disk().set_hung(false);
    machine->disk().forget_failing_sync();
    if (!machine->is_up()) restart(*machine);
  }
}

void BackupServers::restart(io::Machine& machine) {
  machine.resume();
  machine.crash();
  machine.start([&machine] {
    // It cannot start while its disk is full or fails.
    do {
      const auto server = backup::BackupServer::start(machine, {machine.name(), backup_server_port}, "/srv");
      if (server.ok()) io::sleep_until(io::no_deadline).ignore();
    } while (io::sleep_for(100ms).ok());
  });
}

void BackupServers::wipe(io::Machine& machine) {
  if (std::exchange(has_lost_a_disk_, true)) return;
  machine.resume();
  machine.crash();
  machine.disk().wipe();
  restart(machine);
}

}  // namespace spillway::simulation
