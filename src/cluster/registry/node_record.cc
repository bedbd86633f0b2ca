#include "cluster/registry/node_record.h"

#include <fmt/format.h>

#include "base/check.h"
#include "io/tasks/clock.h"

namespace spillway::cluster {

uint64_t announcement_time() {
  return std::chrono::duration_cast<std::chrono::milliseconds>(io::wall_time().time_since_epoch()).count();
}

io::Principal principal_of(NodeKind kind) {
  const std::optional<io::Principal> principal = io::principal_named(to_string(kind));
  CHECK(principal.has_value());
  return *principal;
}

std::string connection_string(const std::vector<NodeRecord>& databases) {
  std::vector<std::string> hosts;
  std::vector<uint16_t> ports;
  for (const NodeRecord& node : databases) {
    hosts.push_back(node.address_for_clients().host);
    ports.push_back(node.clients.port);
  }
  // Without the timeout, a frozen node would keep a client from ever trying the next.
  return fmt::format(
      "host={} port={} dbname=spillway user=spillway target_session_attrs=read-write connect_timeout=2",
      fmt::join(hosts, ","), fmt::join(ports, ","));
}

}  // namespace spillway::cluster
