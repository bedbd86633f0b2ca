// The calls of `spillway upgrade`, which work between releases (R20). Each is one message of JSON and its answer,
// on a channel of its own.
#pragma once

#include <functional>

#include "cluster/upgrade/version_record.h"
#include "io/channel/channel_server.h"

namespace spillway::cluster {

enum class UpgradeCall : uint8_t {
  unknown,
  exchange,   // Take this news, if there is any, and tell yours.
  prepare,    // Try and keep the program for that order. This and the next two are the administrator's.
  get_ready,  // Do now what would lengthen the pause.
  give,       // To the primary, which takes one order at a time.
};

NLOHMANN_JSON_SERIALIZE_ENUM(UpgradeCall, {{UpgradeCall::unknown, "unknown"},
                                           {UpgradeCall::exchange, "exchange"},
                                           {UpgradeCall::prepare, "prepare"},
                                           {UpgradeCall::get_ready, "get-ready"},
                                           {UpgradeCall::give, "give"}})

struct UpgradeRequest {
  UpgradeCall call = UpgradeCall::unknown;
  std::string node;
  UpgradeNews news;
  uint64_t number = 0;  // This and the kind are of the order that is being prepared.
  Switch kind = Switch::unknown;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UpgradeRequest, call, node, news, number, kind)

struct UpgradeAnswer {
  std::string refusal;
  Program running;
  Program prepared;
  ClusterVersion final{};
  UpgradeNews news;
  bool has_obeyed = false;  // It has stored that news, and runs what follows from it.
  bool has_way_back = false;
  bool holds_clients = false;  // It leads, and has yet to step aside. Until then no other node may stop.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UpgradeAnswer, refusal, running, prepared, final, news,
                                                has_obeyed, has_way_back, holds_clients)

// A refusal is an invalid_argument.
Result<UpgradeAnswer> call_upgrader(io::Environment& environment, ClusterId cluster, const Participant& node,
                                    UpgradeRequest request, io::Deadline deadline);
// All at once. The answers are in the order of the nodes.
std::vector<Result<UpgradeAnswer>> call_upgraders(io::Environment& environment, ClusterId cluster,
                                                  const std::vector<Participant>& nodes,
                                                  const UpgradeRequest& request, io::Deadline deadline);

io::Service upgrade_service_of(NodeKind kind);
Result<UpgradeRequest> receive_upgrade_request(io::Channel& channel);

// Gateways are replaced one by one instead. Backup servers follow, and need not serve for a switch to count.
inline bool takes_part_in_upgrades(NodeKind kind) {
  return kind == NodeKind::database || kind == NodeKind::storage || kind == NodeKind::memory;
}

}  // namespace spillway::cluster
