// An operator's orders to a database node. They travel over a Channel, so only who knows the
// cluster's secret can give one. An order is abandoned when whoever gave it hangs up.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cluster/json.h"
#include "io/channel/channel.h"

namespace spillway::cluster {

enum class OrderKind : uint8_t {
  unknown,
  hand_over,        // To the primary: let `successor` lead.
  take_over,        // To a standby, from a primary that has just stopped leading.
  replace_storage,  // To the primary: `joining` instead of `leaving`.
  drain_storage,    // To the primary: move all pages away from `leaving`.
  verify,           // To the primary: check every page and tree.
  forget,           // To any database node: note on its disk that `removed` has left the cluster.
};

NLOHMANN_JSON_SERIALIZE_ENUM(OrderKind, {{OrderKind::unknown, "unknown"},
                                         {OrderKind::hand_over, "hand-over"},
                                         {OrderKind::take_over, "take-over"},
                                         {OrderKind::replace_storage, "replace-storage"},
                                         {OrderKind::drain_storage, "drain-storage"},
                                         {OrderKind::verify, "verify"},
                                         {OrderKind::forget, "forget"}})

struct Order {
  OrderKind kind = OrderKind::unknown;
  std::string successor;  // If empty, any standby.
  io::Address leaving;
  io::Address joining;
  std::string removed;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Order, kind, successor, leaving, joining, removed)

// Succeeds only if the node is running, not merely listening.
Result<std::unique_ptr<io::Channel>> open_control(io::Environment& environment, ClusterId cluster,
                                                  const io::Address& node);

// Returns when the order has been carried out, with a sentence about the outcome.
Result<std::string> give_order(io::Channel& channel, const Order& order, io::Deadline deadline);

void serve_order(io::Environment& environment, io::Channel& channel,
                 const std::function<Result<std::string>(const Order&)>& carry_out);

}  // namespace spillway::cluster
