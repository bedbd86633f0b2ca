#include "cli/admin/storage_operations.h"

#include <algorithm>

#include "cli/admin/orders.h"

namespace spillway::cli {
namespace {

using cluster::NodeKind;
using cluster::NodeRecord;
using cluster::Order;
using cluster::OrderKind;

// The primary checks a newcomer by asking it, so it is started first.
Result<Order> order_replacement_by_new_node(Target& target, const NodeRecord& leaving) {
  ASSIGN_OR_RETURN(const cluster::Survey survey, target.survey());
  for (const Order& order : survey.orders()) {
    // The command is being repeated, and has started a node before.
    if (order.kind == OrderKind::replace_storage && order.node.name == leaving.name) return order;
  }
  if (survey.primary() != nullptr && survey.find(leaving.name) == nullptr) {
    RETURN_IF_ERROR(target.dismiss_node(leaving.name));
    return error(Code::not_found, "{} has left the cluster already", leaving.name);
  }
  ASSIGN_OR_RETURN(const NodeRecord joining,
                   target.plan_local_node({.kind = NodeKind::storage, .zone = leaving.zone}));
  RETURN_IF_ERROR(target.start_local_node(joining));
  Result<Order> order = give_order(
      target,
      {.kind = OrderKind::replace_storage, .node = as_ordered(leaving), .successor = as_ordered(joining)});
  if (order.status().is(Code::invalid_argument)) {
    RETURN_IF_ERROR(target.dismiss_node(joining.name));
  } else if (!order.ok()) {
    return error(order.status().code(), "{}. To go on, repeat the command with --with {}",
                 order.status().message(), joining.name);
  }
  return order;
}

Result<Order> order_replacement(Target& target, const NodeRecord& leaving, const std::string& joining) {
  if (joining.empty() && target.local() != nullptr) return order_replacement_by_new_node(target, leaving);
  if (joining.empty()) {
    return error(Code::invalid_argument,
                 "expected --with, the name of a running storage node with an empty directory");
  }
  ASSIGN_OR_RETURN(const NodeRecord node, target.find(joining, NodeKind::storage));
  return give_order(
      target,
      {.kind = OrderKind::replace_storage, .node = as_ordered(leaving), .successor = as_ordered(node)});
}

// By its name, or by its address if a node elsewhere has taken that name.
Result<NodeRecord> find_keeper(Target& target, const std::string& name) {
  Result<NodeRecord> named = target.find(name, NodeKind::storage);
  const Result<io::Address> address = io::Address::parse(name);
  if (!named.status().is(Code::not_found) || !address.ok() || target.local() != nullptr) return named;
  ASSIGN_OR_RETURN(const cluster::Survey survey, target.survey());
  cluster::LogLink seat{.address = *address};
  if (survey.primary() != nullptr) {
    for (const cluster::LogLink& link : survey.primary()->status.log_links) {
      if (link.address == *address) seat = link;
    }
  }
  for (const cluster::Finding& node : survey.nodes) {
    if (node.record.is_keeper() && seat.leads_to(node.record)) return node.record;
  }
  return NodeRecord{.name = name, .kind = NodeKind::storage, .address = *address};
}

bool lists_page_store_at(const cluster::Survey& survey, const io::Address& address) {
  return std::ranges::any_of(survey.nodes, [&](const cluster::Finding& node) {
    return node.record.is_page_store() && node.record.address == address;
  });
}

// The same for a drain. Of several names at that address, the one that answers is the present one.
Result<NodeRecord> find_storage_node_at(const cluster::Survey& survey, const io::Address& address) {
  for (const cluster::Finding& node : survey.nodes) {
    if (node.record.kind == NodeKind::storage && node.record.address == address &&
        node.status.state != cluster::NodeState::down) {
      return node.record;
    }
  }
  if (survey.primary() == nullptr)
    return error(Code::unavailable, "there is no primary; see `spillway status`");
  const cluster::NodeStatus& primary = survey.primary()->status;
  if (std::ranges::count(primary.store_links, address, &cluster::StoreLink::address) == 0 &&
      !lists_page_store_at(survey, address))
    return error(Code::not_found, "no storage node at {} has a part in the pages", address);
  return NodeRecord{
      .name = address.to_string(),
      .kind = NodeKind::storage,
      .address = address,
      .keeps_log = std::ranges::count(primary.log_links, address, &cluster::LogLink::address) > 0};
}

bool is_listed_as_down(const cluster::Survey& survey, const NodeRecord& node) {
  const cluster::Finding* const found = survey.find(node.name);
  return found != nullptr && found->status.state == cluster::NodeState::down;
}

bool is_anybody_up_at(const cluster::Survey& survey, const io::Address& address) {
  return std::ranges::any_of(survey.nodes, [&](const cluster::Finding& node) {
    return node.record.address == address && node.status.state != cluster::NodeState::down;
  });
}

// Then an order about this record could hit a node that the operator has not named, even if that is away just
// now. The other name stays, by which whatever is at this address can be drained or replaced.
const NodeRecord* find_other_name(const cluster::Survey& survey, const NodeRecord& node) {
  const auto found = std::ranges::find_if(survey.nodes, [&](const cluster::Finding& other) {
    return other.record.address == node.address && other.record.name != node.name &&
           other.record.kind == NodeKind::storage && other.record.keeps_log == node.keeps_log;
  });
  return found == survey.nodes.end() ? nullptr : &found->record;
}

// It was started to replace a keeper, and no order has made use of it. If a node without a log is listed at
// its address, the shards there are that one's.
bool is_unused_keeper(const cluster::Survey& survey, const NodeRecord& node) {
  const cluster::NodeStatus& primary = survey.primary()->status;
  const auto brings_it = [&](const Order& order) { return order.successor.address == node.address; };
  const auto leads_to_it = [&](const cluster::LogLink& link) { return link.leads_to(node); };
  return node.keeps_log && std::ranges::none_of(primary.log_links, leads_to_it) &&
         (std::ranges::count(primary.store_links, node.address, &cluster::StoreLink::address) == 0 ||
          lists_page_store_at(survey, node.address)) &&
         std::ranges::none_of(primary.orders, brings_it);
}

}  // namespace

Status add_storage_node(Target& target, const std::string& zone) {
  if (target.local() == nullptr) {
    return error(Code::invalid_argument,
                 "expected --dir. On a machine of its own, just start `spillway storage --keepers`");
  }
  ASSIGN_OR_RETURN(const Order order,
                   add_and_await(target, OrderKind::add_storage,
                                 {.kind = NodeKind::storage, .keeps_log = false, .zone = zone}));
  fmt::print("{} has joined, and {}.\n", order.node.name, order.progress);
  return {};
}

Status drain_storage_node(Target& target, const std::string& name) {
  Result<NodeRecord> found = target.find(name, NodeKind::storage);
  const Result<io::Address> address = io::Address::parse(name);
  const bool is_address = found.status().is(Code::not_found) && address.ok() && target.local() == nullptr;
  if (!is_address) RETURN_IF_ERROR(found.status());
  ASSIGN_OR_RETURN(const cluster::Survey survey, target.survey());
  if (is_address) found = find_storage_node_at(survey, *address);
  ASSIGN_OR_RETURN(const NodeRecord node, found);
  const bool is_down = is_listed_as_down(survey, node);
  if (const NodeRecord* const other = is_down ? find_other_name(survey, node) : nullptr) {
    // A store that kept its present name could join again with an empty directory, so all must be removed.
    if (node.is_page_store() && target.local() == nullptr && !is_anybody_up_at(survey, node.address)) {
      return error(
          Code::unavailable,
          "nothing was drained: {} is down, and is also listed as {}. Give that address to remove the node",
          node.address, other->name);
    }
    RETURN_IF_ERROR(target.strike_off(node));
    if (!is_listed_as_down(survey, *other)) return {};
    // Nothing tells which of the two is its present name.
    return error(Code::unavailable,
                 "nothing was drained: {} is also listed as {}. Drain that to remove the node", node.address,
                 other->name);
  }
  if (survey.primary() != nullptr && is_unused_keeper(survey, node)) {
    // Its name is not barred then, which may be that of a keeper, or one that an old order has brought in.
    if (is_down && target.local() == nullptr) return target.strike_off(node);
    ASSIGN_OR_RETURN(const Order dismissal,
                     give_order(target, {.kind = OrderKind::dismiss_newcomer, .node = as_ordered(node)}));
    RETURN_IF_ERROR(await_order(target, dismissal).status());
    fmt::print("{} had no part in the log or the pages, and has left the cluster.\n", name);
    return {};
  }
  ASSIGN_OR_RETURN(const Order order,
                   give_order(target, {.kind = OrderKind::drain_storage, .node = as_ordered(node)}));
  RETURN_IF_ERROR(await_order(target, order).status());
  if (node.keeps_log) {
    fmt::print("{} holds no pages any more, and goes on keeping the log.\n", name);
  } else {
    // Two machines may have one name.
    const std::string where =
        is_address || target.local() != nullptr ? "" : " at " + node.address.to_string();
    fmt::print("{}{} has left the cluster, and its directory may be deleted.\n", name, where);
  }
  return {};
}

Status replace_storage_node(Target& target, const std::string& leaving, const std::string& joining) {
  ASSIGN_OR_RETURN(const NodeRecord node, find_keeper(target, leaving));
  if (!node.keeps_log) {
    return error(Code::invalid_argument, "{} keeps no log; use add-storage and drain-storage", leaving);
  }
  ASSIGN_OR_RETURN(const Order order, order_replacement(target, node, joining));
  RETURN_IF_ERROR(await_order(target, order).status());
  fmt::print("{} has replaced {}, whose directory may be deleted.\n", order.successor.name, leaving);
  return {};
}

}  // namespace spillway::cli
