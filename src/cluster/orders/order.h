// An operator's order to change the cluster. Unlike a request to one node, it lasts: see OrderBook.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/formats.h"
#include "cluster/json.h"

namespace spillway::cluster {

enum class OrderKind : uint8_t {
  unknown,
  replace_storage,
  add_storage,
  drain_storage,
  add_memory,
  drain_memory,
  dismiss_newcomer,  // `drain-storage` of a node that was started to replace a keeper. It is done at once.
};

NLOHMANN_JSON_SERIALIZE_ENUM(OrderKind, {{OrderKind::unknown, "unknown"},
                                         {OrderKind::replace_storage, "replace-storage"},
                                         {OrderKind::add_storage, "add-storage"},
                                         {OrderKind::drain_storage, "drain-storage"},
                                         {OrderKind::add_memory, "add-memory"},
                                         {OrderKind::drain_memory, "drain-memory"},
                                         {OrderKind::dismiss_newcomer, "dismiss-newcomer"}})

enum class OrderState : uint8_t { running, aborting, done, aborted };

NLOHMANN_JSON_SERIALIZE_ENUM(OrderState, {{OrderState::running, "running"},
                                          {OrderState::aborting, "aborting"},
                                          {OrderState::done, "done"},
                                          {OrderState::aborted, "aborted"}})

struct OrderedNode {
  std::string name;
  io::Address address;
  bool keeps_log = false;
  NodeId id{};  // If the command knew it.

  // The operator has given its address, since it has lost its name.
  bool is_nameless() const { return name == address.to_string(); }
  // Its disk may have been emptied since, and a keeper's seat may be spelled otherwise than its address.
  bool is_same_as(const OrderedNode& other) const {
    return name == other.name && keeps_log == other.keeps_log &&
           (address == other.address || (id != no_node && id == other.id));
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OrderedNode, name, address, keeps_log, id)

struct Order {
  uint64_t id = 0;  // From 1 up, given by the primary.
  OrderKind kind = OrderKind::unknown;
  OrderedNode node;
  OrderedNode successor;  // Of a node that is replaced.
  OrderState state = OrderState::running;
  std::string progress;  // For people: how far it is, or what it waits for.
  // Only in an answer: the id of a later order about one of its nodes. Its outcome may then have been undone.
  uint64_t overtaken_by = 0;
  std::vector<NodeId> listed_ids;  // Of a page store: the directories that are known to have run there (OB6).
  // Of a nameless node: all that were listed at its address by then, since any may be the present one.
  std::vector<std::string> listed_names;

  bool is_outstanding() const { return state == OrderState::running || state == OrderState::aborting; }
  bool is_about_storage() const { return kind != OrderKind::add_memory && kind != OrderKind::drain_memory; }
  bool asks_the_same_as(const Order& other) const;
  bool shares_a_node_with(const Order& other) const;
  bool shares_an_address_with(const Order& other) const;
  // The node that has left the cluster with the end of this order.
  std::optional<OrderedNode> removed_node() const;
  bool is_about_page_store() const {
    return (kind == OrderKind::add_storage || kind == OrderKind::drain_storage) && !node.keeps_log;
  }
  // As the operator wrote it, such as "drain-memory memory-3".
  std::string command() const;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Order, id, kind, node, successor, state, progress,
                                                overtaken_by, listed_ids, listed_names)

// All orders, as the database stores them.
struct OrdersRow {
  static constexpr uint32_t present_version = formats::orders.version;

  ClusterId cluster{};  // A cluster that was restored from a backup must not obey the orders in it.
  std::vector<Order> orders;
  uint32_t version = 1;  // That one did not write its number.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OrdersRow, cluster, orders, version)

// Brings a row of an earlier version up to date, and refuses one of a later version.
Status upgrade(OrdersRow& row);

}  // namespace spillway::cluster
