// OrderBook holds the operators' orders, and carries them out on the primary. docs/guide/operating.md
// describes them for their users, and journal/orders.md says why they are kept here.
//   OB1. An order is checked before it is written, and is durable before its first step.
//   OB2. The orders are one row of the database. So only the fenced primary changes them, the next primary
//        finds them, and nothing that is written to etcd can give, repeat or undo one (R12). The row is
//        sealed, so a storage node cannot make one up, or bring back one that has ended.
//   OB3. No two outstanding orders are about the same node.
//   OB4. An order that has ended keeps its outcome. One that removed a node is never forgotten.
//   OB5. An order that has ended is history, and its nodes may have come or gone since. Once a later order
//        is about one of them, it answers no repetition, and whoever asks for it is told so.
//   OB6. An order that removes a page store bars, for good, the id of every directory that was known at its
//        address when the order was given, ended or was last repeated. It also bars its name there, or all
//        names there if it was given the address.
// Only tasks of the worker that opened it may call it. Destroy it before the database.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <vector>

#include "cluster/orders/order.h"
#include "cluster/orders/steps.h"
#include "cluster/registry/node_record.h"
#include "io/tasks/signal.h"
#include "io/tasks/sync.h"
#include "sql/catalog/seal.h"

namespace spillway::cluster {

class OrderBook {
 public:
  // It goes on with the orders that earlier primaries left. `memory_nodes` are those that the database has.
  static Result<std::unique_ptr<OrderBook>> open(io::Environment& environment, ClusterId cluster,
                                                 Database& database, sql::Seal& seal,
                                                 std::vector<memory::Member> memory_nodes);

  // Both return the order as it stands now, and may be repeated: if the same order is outstanding, or has
  // removed a node that is still away, that one is returned. An abort is a revocation (SE5 in seal.h).
  Result<Order> give(Order order);
  Result<Order> abort(uint64_t id);

  Result<Order> find(uint64_t id) const;
  // The oldest first. Of those that have ended, only the latest are all there.
  const std::vector<Order>& orders() const { return orders_; }
  // The signed head does not prove their row. Then nobody knows which nodes they have removed.
  bool are_hidden() const { return are_hidden_; }
  // The last word of the orders on whether each node that they name belongs to the cluster.
  std::map<std::string, Intent> intents() const;

  // Passes them on to the database, less those that were removed, and with those marked that are draining.
  void set_memory_nodes(std::vector<memory::Member> known);
  std::vector<memory::Member> as_ordered(std::vector<memory::Member> known) const;
  // Those of the other zones. An order about one of their nodes goes by these.
  void set_other_pools(std::vector<PoolReport> pools) { other_pools_ = std::move(pools); }
  // These say whose address or name has gone to another node.
  void set_storage_nodes(std::vector<NodeRecord> known, std::vector<NodeRecord> removed_keepers = {});

 private:
  OrderBook(io::Environment& environment, ClusterId cluster, Database& database, sql::Seal& seal,
            std::vector<memory::Member> memory_nodes);

  Result<Order> begin_abort(uint64_t id);
  uint64_t overtaker_of(const Order& order) const;
  bool answers_a_repetition(const Order& order) const;
  bool has_another_node_at(const io::Address& address) const;
  void list_directories(Order& order) const;
  Result<Order> confirm_removal(Order order);
  Status check_name_is_unambiguous(const OrderedNode& removed) const;
  bool has_page_store_at(const io::Address& address) const;
  bool has_sent_away(NodeId keeper) const;
  bool has_left(const NodeRecord& store) const;
  bool has_removed_name(const NodeRecord& store) const;
  bool has_removed_directory(const NodeRecord& store) const;
  Status check(const Order& order);
  void run();
  Status advance();
  StepOutcome step(const Order& order);
  void repeat_aborts();
  void apply_memory_nodes();
  std::vector<PoolReport> pools() const;
  void bar_stores();

  Status load_if_in_doubt();
  Status save(const Order& order);
  Status write(std::vector<Order> orders);

  io::Environment& environment_;
  const ClusterId cluster_;
  Database& database_;
  sql::Seal& seal_;

  io::Mutex changing_;  // Held from reading the orders until what follows from them is durable.
  std::vector<Order> orders_;
  bool is_in_doubt_ = true;  // The row may differ from orders_, as it may after a commit that failed.
  // Those are wiped out, or a cluster that is restored from this one under the former id would obey them.
  bool row_is_of_another_cluster_ = false;
  bool are_hidden_ = false;
  io::Signal changed_;

  std::vector<memory::Member> known_memory_nodes_;
  std::vector<memory::Member> used_memory_nodes_;
  std::vector<PoolReport> other_pools_;
  std::vector<NodeRecord> removed_keepers_;  // By name. The record may be that of a later node.
  std::vector<NodeRecord> known_storage_nodes_;
  io::TaskGroup task_;
};

}  // namespace spillway::cluster
