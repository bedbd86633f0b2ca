#include "cluster/node/client_reach.h"

#include <algorithm>

namespace spillway::cluster {

void add_client_machines(Condition& condition, const sql::ClientMachines& machines) {
  constexpr size_t most_silent_machines = 256;
  std::vector<SilentMachine>& silent = condition.silent_machines;
  for (const auto& [host, machine] : machines.all()) {
    if (const io::Duration idle_time = io::now() - machine.last_heard;
        idle_time > sql::ClientMachines::recently) {
      silent.push_back({host, io::to_seconds(idle_time), machine.sessions});
    } else {
      condition.heard_sessions += machine.sessions;
    }
  }
  std::ranges::sort(silent, std::greater(), &SilentMachine::sessions);
  silent.resize(std::min(silent.size(), most_silent_machines));
}

uint64_t count_stranded_sessions(const Condition& primary, const io::Address& primary_address,
                                 pgwire::StrandedCallers& callers) {
  if (!primary.has_lost_most_clients()) return 0;
  std::map<std::string, io::Duration> idle_times;
  for (const SilentMachine& machine : primary.silent_machines)
    idle_times[machine.host] =
        std::chrono::duration_cast<io::Duration>(std::chrono::duration<double>(machine.idle_s));
  const std::set<std::string> stranded = callers.note_silent_machines(primary_address, idle_times);
  uint64_t sessions = 0;
  for (const SilentMachine& machine : primary.silent_machines)
    sessions += stranded.contains(machine.host) ? machine.sessions : 0;
  return sessions;
}

}  // namespace spillway::cluster
