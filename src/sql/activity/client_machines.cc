#include "sql/activity/client_machines.h"

#include <algorithm>

#include "base/memory_account.h"

namespace spillway::sql {
namespace {

constexpr io::Duration memory_of_a_machine = std::chrono::minutes(1);
// When a machine is cut off, a few of its sessions go on for seconds, as those that wait for a lock do.
constexpr io::Duration memory_of_a_count = std::chrono::seconds(10);

}  // namespace

void ClientMachines::note_work(const ByHost& found) {
  const std::lock_guard lock(mutex_);
  for (const auto& [host, machine] : found) {
    Machine& known = machines_[host];
    known.last_heard = std::max(known.last_heard, machine.last_heard);
    if (machine.sessions < known.sessions && machine.last_heard < known.counted_at + memory_of_a_count)
      continue;
    known.sessions = machine.sessions;
    known.counted_at = machine.last_heard;
  }
  std::erase_if(machines_, [oldest = io::now() - memory_of_a_machine](const auto& entry) {
    return entry.second.last_heard < oldest;
  });
}

void ClientMachines::note_login(const std::string& host) {
  const ChargedTo nobody(nullptr);  // The entry outlives the login.
  const std::lock_guard lock(mutex_);
  Machine& machine = machines_[host];
  machine.last_heard = io::now();
  machine.sessions = std::max<uint64_t>(machine.sessions, 1);
}

ClientMachines::ByHost ClientMachines::all() const {
  const std::lock_guard lock(mutex_);
  return machines_;
}

}  // namespace spillway::sql
