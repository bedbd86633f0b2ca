#include "cluster/orders/order.h"

namespace spillway::cluster {

bool Order::asks_the_same_as(const Order& other) const {
  return kind == other.kind && node.is_same_as(other.node) && successor.is_same_as(other.successor);
}

bool Order::shares_a_node_with(const Order& other) const {
  const auto is_in_other = [&](const OrderedNode& own) {
    return !own.name.empty() && (own.name == other.node.name || own.name == other.successor.name);
  };
  return is_in_other(node) || is_in_other(successor);
}

bool Order::shares_an_address_with(const Order& other) const {
  const auto is_in_other = [&](const io::Address& own) {
    return !own.host.empty() && (own == other.node.address || own == other.successor.address);
  };
  return is_in_other(node.address) || is_in_other(successor.address);
}

std::optional<OrderedNode> Order::removed_node() const {
  if (is_outstanding()) return std::nullopt;
  const bool is_done = state == OrderState::done;
  switch (kind) {
    case OrderKind::replace_storage:
      return is_done ? node : successor;
    case OrderKind::add_storage:
    case OrderKind::add_memory:
      return is_done ? std::nullopt : std::optional(node);
    case OrderKind::drain_storage:
    case OrderKind::drain_memory:
      return is_done && !node.keeps_log ? std::optional(node) : std::nullopt;
    case OrderKind::dismiss_newcomer:
      return node;
    case OrderKind::unknown:
      break;
  }
  return std::nullopt;
}

std::string Order::command() const {
  const OrderKind written = kind == OrderKind::dismiss_newcomer ? OrderKind::drain_storage : kind;
  const std::string text = fmt::format("{} {}", Json(written).get<std::string>(), node.name);
  return successor.name.empty() ? text : fmt::format("{} --with {}", text, successor.name);
}

}  // namespace spillway::cluster
