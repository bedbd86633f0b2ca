#include "cluster/node/key_rotation.h"

#include <spdlog/spdlog.h>

#include "cluster/node/control.h"
#include "io/master_key.h"

namespace spillway::cluster {
namespace {

constexpr io::Duration connect_time_limit = std::chrono::seconds(5);
// A key service may take half of it.
constexpr io::Duration answer_time_limit = std::chrono::seconds(60);

Result<std::string> rotate(io::MasterKeySource& source, storage::Node& node, const std::string& wanted) {
  ASSIGN_OR_RETURN(io::MasterKeys keys, source.read_again());
  const std::string offered = keys.current_id();
  if (wanted.empty()) return offered;
  if (offered != wanted) return error(Code::invalid_argument, "it is now given master key {}", offered);
  source.adopt(std::move(keys));
  RETURN_IF_ERROR(node.wrap_data_keys());
  spdlog::info("the master key is now {}", offered);
  return offered;
}

Result<std::string> call(io::Environment& environment, ClusterId cluster, const io::Address& node,
                         const std::string& key_id) {
  ASSIGN_OR_RETURN(const auto channel,
                   io::Channel::connect(environment, node, cluster, io::Service::master_key,
                                        io::after(connect_time_limit)));
  return send_request(*channel, {.kind = ControlKind::rotate_key, .master_key = key_id},
                      io::after(answer_time_limit));
}

}  // namespace

void serve_key_rotation(io::Environment& environment, storage::Node& node) {
  node.server().serve_on(io::worker_index(), io::Service::master_key, [&](io::Channel& channel) {
    serve_request(environment, channel, [&](const ControlRequest& request) -> Result<std::string> {
      const std::shared_ptr<io::MasterKeySource>& source = environment.credentials().master_key;
      return source ? rotate(*source, node, request.master_key) : std::string();
    });
  });
}

Result<std::string> ask_for_offered_key(io::Environment& environment, ClusterId cluster,
                                        const io::Address& node) {
  return call(environment, cluster, node, "");
}

Status order_rotation(io::Environment& environment, ClusterId cluster, const io::Address& node,
                      const std::string& key_id) {
  return call(environment, cluster, node, key_id).status();
}

}  // namespace spillway::cluster
