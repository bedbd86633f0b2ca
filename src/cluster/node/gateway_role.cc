#include "cluster/node/gateway_role.h"

#include <map>
#include <set>

#include "base/readings.h"
#include "cluster/registry/registry.h"
#include "gateway/gateway.h"

namespace spillway::cluster {
namespace {

constexpr io::Duration time_between_first_looks = std::chrono::milliseconds(100);
constexpr io::Duration time_between_looks_at_etcd = std::chrono::seconds(2);

class GatewayRole final : public Role {
 public:
  GatewayRole(io::Environment& environment, const NodeSettings& node, std::vector<io::Address> databases,
              std::unique_ptr<io::Listener> listener)
      : given_databases_(std::move(databases)),
        registry_(environment, node.etcd, node.cluster),
        server_(std::make_unique<io::ChannelServer>(environment, std::move(listener), node.cluster,
                                                    io::ChannelServer::usual_stranger_bytes)),
        tasks_(environment) {
    if (!node.etcd.empty()) tasks_.spawn([this] { follow_roster(); }, io::StackSize::large);
  }

  Status start(io::Environment& environment, gateway::Options options) {
    options.databases = [this] { return databases(); };
    ASSIGN_OR_RETURN(gateway_, gateway::Gateway::start(environment, std::move(options)));
    return {};
  }

  NodeStatus status() const override {
    return {.state = gateway_->has_primary() ? NodeState::up : NodeState::catching_up,
            .trouble = gateway_->trouble(),
            .clients = Readings(*gateway_).level("gateway_clients")};
  }
  void report(MetricsVisitor& visitor) const override { gateway_->report(visitor); }
  io::ChannelServer& server() const override { return *server_; }
  void retire() override {
    server_.reset();  // From now on only a successor answers there.
    gateway_->drain();
  }

 private:
  std::vector<io::Address> databases() const {
    std::set<io::Address> all(given_databases_.begin(), given_databases_.end());
    for (const auto& [name, address] : listed_databases_) all.insert(address);
    return {all.begin(), all.end()};
  }

  // It forgets no name, since an etcd that was wiped lists the nodes again only one by one.
  void follow_roster() {
    do {
      const Result<Roster> roster = registry_.read_roster();
      if (!roster.ok()) continue;
      for (const NodeRecord& node : roster->nodes(NodeKind::database))
        listed_databases_[node.name] = node.address;
    } while (io::sleep_for(databases().empty() ? time_between_first_looks : time_between_looks_at_etcd).ok());
  }

  const std::vector<io::Address> given_databases_;
  std::map<std::string, io::Address> listed_databases_;
  Registry registry_;
  std::unique_ptr<io::ChannelServer> server_;
  std::unique_ptr<gateway::Gateway> gateway_;
  io::TaskGroup tasks_;
};

}  // namespace

Result<std::unique_ptr<Role>> start_gateway_role(io::Environment& environment, const NodeSettings& node,
                                                 const GatewaySettings& settings) {
  ASSIGN_OR_RETURN(auto listener, environment.network().listen_shared(node.self.address));
  auto role = std::make_unique<GatewayRole>(environment, node, settings.databases, std::move(listener));
  gateway::Options options = settings.options;
  options.name = node.self.name;
  options.cluster = node.cluster;
  options.listen = node.self.clients;
  RETURN_IF_ERROR(role->start(environment, std::move(options)));
  return role;
}

}  // namespace spillway::cluster
