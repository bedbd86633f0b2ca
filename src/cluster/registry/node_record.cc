#include "cluster/registry/node_record.h"

#include <fmt/format.h>

namespace spillway::cluster {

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
