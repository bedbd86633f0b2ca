#include "backup/common/next_tick.h"

#include "log/groups.h"
#include "storage/fleet/fleet_protocol.h"

namespace spillway::backup {
namespace {

constexpr io::Duration longest_search_for_tick = std::chrono::seconds(2);

Result<LoggedTick> read_up_to_tick(storage::KeeperLink keeper, Lsn position) {
  for (const io::Deadline deadline = io::after(longest_search_for_tick); io::now() < deadline;) {
    ASSIGN_OR_RETURN(const storage::LogReply reply, keeper.fetch_log({position}, deadline));
    if (reply.groups.empty()) break;
    for (Bytes groups = reply.groups; !groups.empty();) {
      const Bytes group = groups.substr(0, log::first_group_size(groups));
      groups.remove_prefix(group.size());
      position += group.size();
      if (const std::optional<page::Tick> tick = page::Tick::from_group(group))
        return LoggedTick{*tick, position};
    }
  }
  return error(Code::unavailable, "no tick follows position {}", position);
}

}  // namespace

std::optional<LoggedTick> find_next_tick(io::Environment& environment, ClusterId cluster,
                                         const std::vector<io::Address>& keepers, Lsn from) {
  std::optional<LoggedTick> found;
  io::TaskGroup readers(environment);
  for (const io::Address& keeper : keepers) {
    readers.spawn([&] {
      const Result<LoggedTick> tick = read_up_to_tick({environment, cluster, keeper}, from);
      if (!tick.ok()) return;
      found = *tick;
      readers.cancel();
    });
  }
  readers.join();
  return found;
}

}  // namespace spillway::backup
