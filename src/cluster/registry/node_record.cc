#include "cluster/registry/node_record.h"

#include <fmt/format.h>

#include "base/check.h"
#include "io/tasks/clock.h"

namespace spillway::cluster {
namespace {

// The databases' main ports come after `addresses`.
std::string connection_string_for(std::vector<io::Address> addresses,
                                  const std::vector<NodeRecord>& databases, std::string_view target) {
  for (const NodeRecord& node : databases) addresses.push_back(node.address_for_clients());
  std::vector<std::string> hosts;
  std::vector<uint16_t> ports;
  for (const io::Address& address : addresses) {
    hosts.push_back(address.host);
    ports.push_back(address.port);
  }
  // Without the timeout, a frozen node would keep a client from ever trying the next.
  return fmt::format(
      "host={} port={} dbname=spillway user=spillway target_session_attrs={} connect_timeout=2",
      fmt::join(hosts, ","), fmt::join(ports, ","), target);
}

}  // namespace

uint64_t announcement_time() {
  return std::chrono::duration_cast<std::chrono::milliseconds>(io::wall_time().time_since_epoch()).count();
}

io::Principal principal_of(NodeKind kind) {
  const std::optional<io::Principal> principal = io::principal_named(to_string(kind));
  CHECK(principal.has_value());
  return *principal;
}

std::string connection_string(const std::vector<NodeRecord>& databases) {
  return connection_string_for({}, databases, "read-write");
}

std::string gateway_connection_string(const std::vector<NodeRecord>& gateways) {
  return gateways.empty() ? "" : connection_string_for({}, gateways, "any");
}

// The primary's read port and the standbys' main ports turn clients away.
std::string read_connection_string(const std::vector<NodeRecord>& databases) {
  std::vector<io::Address> read_ports;
  for (const NodeRecord& node : databases) {
    if (node.readers.port != 0) read_ports.push_back(node.reachable(node.readers));
  }
  return connection_string_for(std::move(read_ports), databases, "any");
}

}  // namespace spillway::cluster
