#include <algorithm>

#include "base/units.h"
#include "cluster/orders/steps.h"

namespace spillway::cluster {
namespace {

std::optional<memory::MemberStatus> find_memory_node(const Database& database, const std::string& name) {
  const std::vector<memory::MemberStatus> nodes = database.memory_nodes();
  const auto found = std::ranges::find(nodes, name, [](const auto& node) { return node.member.name; });
  return found == nodes.end() ? std::nullopt : std::optional(*found);
}

// The order ends as `end` once every page has reached its memory node.
StepOutcome await_balance(const Database& database, const Order& order, OrderState end) {
  const Statistics statistics = database.statistics();
  if (statistics.is_balanced) return {end};
  return {order.state, fmt::format("{} pages left to move, in about {}", statistics.pages_to_refill,
                                   format_seconds(statistics.refill_seconds_left))};
}

}  // namespace

Status check_memory_drain(const Database& database, const Order& order) {
  if (find_memory_node(database, order.node.name)) return {};
  return error(Code::not_found, "the primary uses no memory node named {}", order.node.name);
}

StepOutcome step_memory_addition(const Database& database, const Order& order) {
  const std::optional<memory::MemberStatus> node = find_memory_node(database, order.node.name);
  if (order.state == OrderState::aborting) {
    return node ? await_balance(database, order, OrderState::aborted) : StepOutcome{OrderState::aborted};
  }
  if (!node) return {order.state, fmt::format("waiting for {} to register in etcd", order.node.name)};
  if (node->health == memory::Health::down)
    return {order.state, fmt::format("{} does not answer", order.node.name)};
  return await_balance(database, order, OrderState::done);
}

StepOutcome step_memory_drain(const Database& database, const Order& order) {
  if (order.state == OrderState::aborting) return {OrderState::aborted};
  if (!find_memory_node(database, order.node.name)) return {OrderState::done};
  return await_balance(database, order, OrderState::done);
}

}  // namespace spillway::cluster
