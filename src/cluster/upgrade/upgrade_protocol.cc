#include "cluster/upgrade/upgrade_protocol.h"

#include "backup/repository/repository_protocol.h"

namespace spillway::cluster {
namespace {

constexpr io::Duration time_to_send_a_request = std::chrono::seconds(10);
// An order lists all nodes, and there may be some thousands.
constexpr size_t max_upgrade_message_bytes = 1 * MiB;

}  // namespace

Result<UpgradeAnswer> call_upgrader(io::Environment& environment, ClusterId cluster, const Participant& node,
                                    UpgradeRequest request, io::Deadline deadline) {
  request.node = node.name;
  ASSIGN_OR_RETURN(const auto channel,
                   io::Channel::connect(environment, node.address,
                                        node.kind == NodeKind::backup ? backup::any_cluster : cluster,
                                        upgrade_service_of(node.kind), deadline,
                                        {.message_bytes = max_upgrade_message_bytes}));
  RETURN_IF_ERROR(channel->send({.payload = to_text(request)}, deadline));
  ASSIGN_OR_RETURN(const io::Message message, channel->receive(deadline));
  ASSIGN_OR_RETURN(UpgradeAnswer answer, parse_json<UpgradeAnswer>(message.payload, "answer about upgrades"));
  if (!answer.refusal.empty()) return Status(Code::invalid_argument, answer.refusal);
  return answer;
}

std::vector<Result<UpgradeAnswer>> call_upgraders(io::Environment& environment, ClusterId cluster,
                                                  const std::vector<Participant>& nodes,
                                                  const UpgradeRequest& request, io::Deadline deadline) {
  std::vector<Result<UpgradeAnswer>> answers(nodes.size(), Status(Code::cancelled, "cancelled"));
  io::TaskGroup calls(environment);
  for (size_t index = 0; index < nodes.size(); ++index) {
    calls.spawn(
        [&, index] { answers[index] = call_upgrader(environment, cluster, nodes[index], request, deadline); },
        io::StackSize::large);
  }
  calls.join();
  return answers;
}

io::Service upgrade_service_of(NodeKind kind) {
  if (kind == NodeKind::backup) return io::Service::upgrade_of_backup;
  if (kind == NodeKind::database) return io::Service::upgrade_of_database;
  return kind == NodeKind::storage ? io::Service::upgrade_of_storage : io::Service::upgrade_of_memory;
}

Result<UpgradeRequest> receive_upgrade_request(io::Channel& channel) {
  ASSIGN_OR_RETURN(const io::Message message, channel.receive(io::after(time_to_send_a_request)));
  return parse_json<UpgradeRequest>(message.payload, "request about upgrades");
}

}  // namespace spillway::cluster
