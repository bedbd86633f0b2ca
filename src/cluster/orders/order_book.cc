#include "cluster/orders/order_book.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "io/log_throttle.h"
#include "storage/placement/store_id.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

constexpr Bytes orders_key = sql::order_keys.begin;
constexpr uint64_t orders_remembered = 32;

constexpr io::Duration step_interval = 100ms;
constexpr std::chrono::milliseconds row_time_limit = 5s;
constexpr io::Duration longest_wait_for_ids = 2s;
constexpr io::Duration complaint_interval = 30s;

constexpr const char* learning_placement = "the primary has yet to learn where the pages are";

Status begin(Transaction& transaction) {
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
  transaction.begin_statement({.timeout = row_time_limit});
  return {};
}

bool drains_memory_node(const Order& order, const std::string& name) {
  if (order.node.name != name) return false;
  return (order.kind == OrderKind::drain_memory && order.state == OrderState::running) ||
         (order.kind == OrderKind::add_memory && order.state == OrderState::aborting);
}

bool drains_page_store(const Order& order) {
  return (order.kind == OrderKind::drain_storage && order.state == OrderState::running) ||
         (order.kind == OrderKind::add_storage && order.state == OrderState::aborting);
}

bool has_removed_page_store(const Order& order) {
  return order.is_about_page_store() && order.removed_node();
}

std::vector<Order> outstanding_among(std::vector<Order> orders) {
  std::erase_if(orders, [](const Order& order) { return !order.is_outstanding(); });
  return orders;
}

template <typename T>
void add_once(std::vector<T>& list, const T& value) {
  if (std::ranges::count(list, value) == 0) list.push_back(value);
}

}  // namespace

Result<std::unique_ptr<OrderBook>> OrderBook::open(io::Environment& environment, ClusterId cluster,
                                                   Database& database, sql::Seal& seal,
                                                   std::vector<memory::Member> memory_nodes) {
  std::unique_ptr<OrderBook> book(
      new OrderBook(environment, cluster, database, seal, std::move(memory_nodes)));
  RETURN_IF_ERROR(book->load_if_in_doubt().with_context("reading the operators' orders"));
  book->repeat_aborts();
  book->task_.spawn([self = book.get()] { self->run(); }, io::StackSize::large);
  return book;
}

OrderBook::OrderBook(io::Environment& environment, ClusterId cluster, Database& database, sql::Seal& seal,
                     std::vector<memory::Member> memory_nodes)
    : environment_(environment),
      cluster_(cluster),
      database_(database),
      seal_(seal),
      known_memory_nodes_(memory_nodes),
      used_memory_nodes_(std::move(memory_nodes)),
      task_(environment) {}

Result<Order> OrderBook::give(Order order) {
  const std::lock_guard guard(changing_);
  RETURN_IF_ERROR(load_if_in_doubt());
  for (const auto& [seat, id] : database_.storage_membership().ids) {
    if (id == order.node.id) order.node.address = seat;
  }
  for (const Order& earlier : orders_) {
    if (!earlier.asks_the_same_as(order) || !answers_a_repetition(earlier)) continue;
    if (order.kind == OrderKind::dismiss_newcomer && earlier.node.id != order.node.id) continue;
    return earlier.is_about_storage() && !earlier.is_outstanding() ? confirm_removal(earlier) : earlier;
  }
  RETURN_IF_ERROR(check(order));
  order.id = orders_.empty() ? 1 : orders_.back().id + 1;
  order.state = order.kind == OrderKind::dismiss_newcomer ? OrderState::done : OrderState::running;
  order.progress = order.is_outstanding() ? "about to begin" : "";
  order.overtaken_by = 0;
  order.listed_ids.clear();
  order.listed_names.clear();
  list_directories(order);
  RETURN_IF_ERROR(save(order));
  return order;
}

Result<Order> OrderBook::abort(uint64_t id) {
  ASSIGN_OR_RETURN(Order order, begin_abort(id));
  RETURN_IF_ERROR(seal_.await_witnesses());
  return order;
}

Result<Order> OrderBook::begin_abort(uint64_t id) {
  const std::lock_guard guard(changing_);
  RETURN_IF_ERROR(load_if_in_doubt());
  ASSIGN_OR_RETURN(Order order, find(id));
  if (order.state == OrderState::done) {
    return error(Code::not_permitted, "order {} ({}) has been carried out already", id, order.command());
  }
  if (order.state != OrderState::running) return order;
  RETURN_IF_ERROR(check_storage_abort(database_, order, outstanding_among(orders_)));
  order.state = OrderState::aborting;
  RETURN_IF_ERROR(save(order));
  return order;
}

Result<Order> OrderBook::find(uint64_t id) const {
  const auto found = std::ranges::find(orders_, id, &Order::id);
  if (found == orders_.end())
    return error(Code::not_found, "there is no order {}; see `spillway status`", id);
  Order order = *found;
  order.overtaken_by = overtaker_of(order);
  return order;
}

// OB5. Zero if there is none. An order that brings a node back removes one too, so it is never forgotten.
uint64_t OrderBook::overtaker_of(const Order& order) const {
  if (order.is_outstanding()) return 0;
  const auto found = std::ranges::find_if(orders_, [&](const Order& other) {
    return other.id > order.id && (other.shares_a_node_with(order) || other.shares_an_address_with(order));
  });
  return found == orders_.end() ? 0 : found->id;
}

// Example: D replaces A, A replaces D, and D is to replace A again. Were the first order the answer, the
// operator would delete the directory of a voter. A page store comes to an address without any order.
bool OrderBook::answers_a_repetition(const Order& order) const {
  if (order.state == OrderState::running) return true;
  const std::optional<OrderedNode> removed = order.removed_node();
  return order.state == OrderState::done && removed && overtaker_of(order) == 0 &&
         !has_another_node_at(removed->address);
}

// A storage node with a directory that no order has removed.
bool OrderBook::has_another_node_at(const io::Address& address) const {
  std::map<std::string, Intent> wanted = intents();
  return has_page_store_at(address) || std::ranges::any_of(known_storage_nodes_, [&](const NodeRecord& node) {
           if (node.address != address) return false;
           return node.keeps_log ? wanted[node.name] != Intent::remove : !has_removed_directory(node);
         });
}

// OB6. Also when the order is given, since the primary that ends it may find the store gone already.
void OrderBook::list_directories(Order& order) const {
  if (!order.is_about_page_store()) return;
  const io::Deadline deadline = order.removed_node() ? io::after(longest_wait_for_ids) : io::now();
  if (const std::optional<NodeId> id = database_.page_store_id(order.node.address, deadline))
    add_once(order.listed_ids, *id);
  for (const NodeRecord& node : known_storage_nodes_) {
    if (!node.is_page_store() || node.address != order.node.address) continue;
    add_once(order.listed_ids, node.id);
    if (order.node.is_nameless()) add_once(order.listed_names, node.name);
  }
}

// The operator is about to hear again that the directory may be deleted. It may be another by now, which has
// not registered, so that one is removed as well (OB6).
Result<Order> OrderBook::confirm_removal(Order order) {
  RETURN_IF_ERROR(check_name_is_unambiguous(order.node));
  if (order.node.keeps_log) return order;
  list_directories(order);
  std::vector<Order> orders = orders_;
  *std::ranges::find(orders, order.id, &Order::id) = order;
  RETURN_IF_ERROR(write(std::move(orders)));
  return order;
}

// Example: a removed node boots, and its record takes the place of its successor's, which has the same name.
// The operator means the successor, and must not be told that its directory may be deleted.
Status OrderBook::check_name_is_unambiguous(const OrderedNode& removed) const {
  if (!database_.knows_page_stores()) return {Code::unavailable, learning_placement};
  std::vector<io::Address> members = database_.storage_nodes();
  for (const storage::StoreStatus& store : database_.page_stores()) members.push_back(store.identity.address);
  for (const io::Address& member : members) {
    std::vector<std::string> names;
    for (const NodeRecord& node : known_storage_nodes_) {
      if (node.address == member) names.push_back(node.name);
    }
    if (!names.empty() && std::ranges::count(names, removed.name) == 0) continue;
    return error(
        Code::not_permitted,
        "{} at {} has left the cluster, but the storage node at {} may have the same name, and is in use. If "
        "you mean that one, give its address",
        removed.name, removed.address, member);
  }
  return {};
}

// One without a log, in the placement.
bool OrderBook::has_page_store_at(const io::Address& address) const {
  return std::ranges::any_of(database_.page_stores(), [&](const storage::StoreStatus& store) {
    return store.identity.address == address && store.identity.role == storage::StoreRole::pages_only;
  });
}

Status OrderBook::check(const Order& order) {
  if (order.node.name.empty() || order.successor.name.empty() == (order.kind == OrderKind::replace_storage)) {
    return error(Code::invalid_argument, "the order names the wrong number of nodes");
  }
  const std::vector<Order> outstanding = outstanding_among(orders_);
  for (const Order& other : outstanding) {
    const bool are_about_storage = order.is_about_storage() && other.is_about_storage();
    if (!other.shares_a_node_with(order) && !(are_about_storage && other.shares_an_address_with(order)))
      continue;
    return error(Code::not_permitted,
                 "order {0} ({1}) has not ended; wait for it, or run `spillway abort {0}`", other.id,
                 other.command());
  }
  const auto has_dismissed_successor = [&](const Order& earlier) {
    return earlier.kind == OrderKind::dismiss_newcomer && earlier.node.id == order.successor.id &&
           (earlier.node.id != no_node || earlier.node.is_same_as(order.successor));
  };
  if (std::ranges::any_of(orders_, has_dismissed_successor)) {
    return error(Code::not_permitted, "{} has left the cluster; start it on an empty directory",
                 order.successor.name);
  }
  if (order.kind != OrderKind::dismiss_newcomer && !order.node.is_nameless() &&
      intents()[order.node.name] == Intent::remove) {
    return error(Code::not_found, "{} has been removed from the cluster", order.node.name);
  }
  if (order.is_about_storage() && !database_.knows_page_stores())
    return {Code::unavailable, learning_placement};

  switch (order.kind) {
    case OrderKind::replace_storage:
      return check_replacement(environment_, cluster_, database_, order, outstanding);
    case OrderKind::add_storage:
      return check_storage_addition(database_, order);
    case OrderKind::drain_storage:
      return check_storage_drain(database_, order, outstanding);
    case OrderKind::add_memory:
      return {};
    case OrderKind::drain_memory:
      return check_memory_drain(pools(), order);
    case OrderKind::dismiss_newcomer:
      return check_dismissal(database_, order);
    case OrderKind::unknown:
      break;
  }
  return error(Code::invalid_argument, "this version does not know that order");
}

void OrderBook::run() {
  io::LogThrottle complaints(complaint_interval);
  const auto has_work = [this] {
    return is_in_doubt_ || are_hidden_ || row_is_of_another_cluster_ ||
           std::ranges::any_of(orders_, &Order::is_outstanding);
  };
  // Unbounded: it waits for work.
  while (changed_.wait_until(io::no_deadline, has_work).ok()) {
    if (const Status status = advance(); !status.ok() && !io::is_cancelled() && complaints.allows()) {
      spdlog::warn("cannot record the state of an order yet: {}", status);
    }
    if (!io::sleep_for(step_interval).ok()) return;
  }
}

Status OrderBook::advance() {
  const std::lock_guard guard(changing_);
  RETURN_IF_ERROR(load_if_in_doubt());
  if (row_is_of_another_cluster_) return write({});
  std::vector<Order> changed;
  for (Order& order : orders_) {
    if (!order.is_outstanding()) continue;
    StepOutcome outcome = step(order);
    if (outcome.state == order.state) {
      order.progress = std::move(outcome.progress);
      continue;
    }
    Order& next = changed.emplace_back(order);
    next.state = outcome.state;
    next.progress = std::move(outcome.progress);
    list_directories(next);
    order.progress = "waiting for the log to record its end";
  }
  for (const Order& order : changed) RETURN_IF_ERROR(save(order));
  return {};
}

StepOutcome OrderBook::step(const Order& order) {
  CHECK(order.is_outstanding());  // OB4.
  if (order.is_about_storage() && !database_.knows_page_stores()) return {order.state, learning_placement};
  switch (order.kind) {
    case OrderKind::replace_storage:
      return step_replacement(database_, order);
    case OrderKind::add_storage:
      return step_storage_addition(database_, order);
    case OrderKind::drain_storage:
      return step_storage_drain(database_, order);
    case OrderKind::add_memory:
      return step_memory_addition(pools(), order);
    case OrderKind::drain_memory:
      return step_memory_drain(pools(), order);
    case OrderKind::dismiss_newcomer:
    case OrderKind::unknown:
      break;
  }
  if (order.state == OrderState::aborting) return {OrderState::aborted};
  return {order.state, "this version does not know that order"};
}

// An order may be aborted so soon that its first step does not show yet. The primary takes that step back
// once it does. If that primary dies first, only the step is left, and we would carry on from it.
void OrderBook::repeat_aborts() {
  for (const Order& order : orders_) {
    if (order.state != OrderState::aborted || overtaker_of(order) != 0) continue;
    if (order.kind == OrderKind::replace_storage)
      database_.cancel_storage_replacement(order.successor.address);
    if (order.kind == OrderKind::drain_storage) database_.cancel_page_store_drain(order.node.address);
  }
}

std::map<std::string, Intent> OrderBook::intents() const {
  std::map<std::string, Intent> intents;
  for (const Order& order : orders_) {
    // The newcomer of a replacement that was aborted may be given another try.
    if (order.kind == OrderKind::replace_storage) intents[order.successor.name] = Intent::serve;
    if (const std::optional<OrderedNode> node = order.removed_node()) intents[node->name] = Intent::remove;
    // A newcomer may have borne the name of a keeper, or leave its own to the next one.
    const auto is_namesake = [&](const NodeRecord& node) {
      return node.name == order.node.name && node.id != order.node.id;
    };
    const auto is_next_one = [&](const NodeRecord& node) {
      return is_namesake(node) && !has_sent_away(node.id);
    };
    if (order.kind == OrderKind::dismiss_newcomer &&
        (std::ranges::any_of(known_storage_nodes_, is_namesake) ||
         std::ranges::any_of(removed_keepers_, is_next_one))) {
      intents[order.node.name] = Intent::serve;
    }
  }
  for (const NodeRecord& node : known_storage_nodes_) {
    if (node.keeps_log) continue;
    if (has_left(node)) {
      intents[node.name] = Intent::remove;
    } else if (intents.contains(node.name)) {
      intents[node.name] = Intent::serve;
    }
  }
  return intents;
}

bool OrderBook::has_sent_away(NodeId keeper) const {
  return database_.storage_membership().is_retired(keeper) ||
         std::ranges::any_of(orders_, [&](const Order& order) {
           return order.kind == OrderKind::dismiss_newcomer && order.node.id == keeper;
         });
}

// What holds shards is shown, so that it can be drained: a successor may have been given the removed name
// later.
bool OrderBook::has_left(const NodeRecord& store) const {
  return has_removed_directory(store) || (has_removed_name(store) && !has_page_store_at(store.address));
}

// One with the name of a removed node and another address is a new node, which must be shown, and can be
// drained.
bool OrderBook::has_removed_name(const NodeRecord& store) const {
  return std::ranges::any_of(orders_, [&](const Order& order) {
    const std::optional<OrderedNode> removed = order.removed_node();
    return removed && removed->address == store.address &&
           (removed->name == store.name || std::ranges::count(order.listed_names, store.name) > 0);
  });
}

// OB6. A record has no id if its node has not run since the upgrade. Nor has its place then, if it has one.
bool OrderBook::has_removed_directory(const NodeRecord& store) const {
  const auto lists_it = [&](const Order& order) {
    return has_removed_page_store(order) && order.node.address == store.address &&
           (std::ranges::count(order.listed_ids, store.id) > 0 ||
            (storage::is_upgraded(store.id) && database_.knows_page_stores() &&
             !has_page_store_at(store.address) && std::ranges::count(order.listed_ids, no_node) > 0));
  };
  const auto is_its_place = [&](const storage::StoreStatus& place) {
    return place.identity.address == store.address && place.id == store.id;
  };
  return std::ranges::any_of(orders_, lists_it) &&
         std::ranges::none_of(database_.page_stores(), is_its_place);
}

void OrderBook::set_memory_nodes(std::vector<memory::Member> known) {
  if (known == known_memory_nodes_) return;
  known_memory_nodes_ = std::move(known);
  apply_memory_nodes();
}

void OrderBook::set_storage_nodes(std::vector<NodeRecord> known, std::vector<NodeRecord> removed_keepers) {
  known_storage_nodes_ = std::move(known);
  removed_keepers_ = std::move(removed_keepers);
}

// A drain ends at once if its store has not joined yet, so that one must not join meanwhile either.
void OrderBook::bar_stores() {
  if (are_hidden_) return;  // So all stay barred, as they are at first.
  std::vector<storage::RemovedStore> barred;
  for (const Order& order : orders_) {
    if (drains_page_store(order)) barred.push_back({.address = order.node.address, .is_under_way = true});
    if (!has_removed_page_store(order)) continue;
    barred.push_back({order.node.address, order.listed_ids, order.listed_names});
    barred.back().names.push_back(order.node.name);
  }
  database_.bar_page_stores(std::move(barred));
}

std::vector<PoolReport> OrderBook::pools() const {
  std::vector<PoolReport> pools = other_pools_;
  pools.insert(pools.begin(), {database_.memory_nodes(), database_.statistics()});
  return pools;
}

std::vector<memory::Member> OrderBook::as_ordered(std::vector<memory::Member> known) const {
  std::map<std::string, Intent> wanted = intents();
  std::erase_if(known, [&](const memory::Member& member) { return wanted[member.name] == Intent::remove; });
  for (memory::Member& member : known) {
    member.draining = std::ranges::any_of(
        orders_, [&](const Order& order) { return drains_memory_node(order, member.name); });
  }
  return known;
}

void OrderBook::apply_memory_nodes() {
  const std::vector<memory::Member> members = as_ordered(known_memory_nodes_);
  if (std::exchange(used_memory_nodes_, members) != members) database_.set_memory_nodes(members);
}

Status OrderBook::load_if_in_doubt() {
  const bool are_hidden = seal_.is_in_doubt(orders_key);
  if (!is_in_doubt_ && are_hidden == are_hidden_) return {};
  Transaction transaction(database_);
  RETURN_IF_ERROR(begin(transaction));
  ASSIGN_OR_RETURN(const std::optional<std::string> text, seal_.get_latest(transaction, orders_key));
  ASSIGN_OR_RETURN(OrdersRow row, parse_json<OrdersRow>(text.value_or("{}"), "row of orders"));
  RETURN_IF_ERROR(upgrade(row));
  are_hidden_ = are_hidden;
  row_is_of_another_cluster_ = row.cluster != cluster_ && !row.orders.empty();
  orders_ = row.cluster == cluster_ ? std::move(row.orders) : std::vector<Order>();
  is_in_doubt_ = false;
  apply_memory_nodes();
  bar_stores();
  return {};
}

// Adds the order, or changes the one with its id.
Status OrderBook::save(const Order& order) {
  CHECK(!is_in_doubt_);
  std::vector<Order> orders = orders_;
  if (const auto old = std::ranges::find(orders, order.id, &Order::id); old != orders.end()) {
    CHECK(old->is_outstanding() && old->asks_the_same_as(order));  // OB4.
    *old = order;
  } else {
    std::erase_if(orders, [&](const Order& other) {
      CHECK(!other.is_outstanding() || !other.shares_a_node_with(order));  // OB3.
      return !other.is_outstanding() && !other.removed_node() && other.id + orders_remembered < order.id;
    });
    orders.push_back(order);
  }
  RETURN_IF_ERROR(write(std::move(orders)));
  spdlog::info("order {} ({}) is {}", order.id, order.command(), Json(order.state).get<std::string>());
  return {};
}

Status OrderBook::write(std::vector<Order> orders) {
  OrdersRow row{cluster_, std::move(orders), OrdersRow::present_version};
  Transaction transaction(database_);
  RETURN_IF_ERROR(begin(transaction));
  sql::SealedChanges changes;
  RETURN_IF_ERROR(seal_.write(transaction, changes, orders_key, to_text(row), sql::Revokes::no));
  ASSIGN_OR_RETURN(const std::function<void(LogPosition)> publish, seal_.sign(transaction, changes));
  const Status committed = transaction.commit_version(publish);
  is_in_doubt_ = committed.is(Code::outcome_unknown);
  changed_.notify();
  RETURN_IF_ERROR(committed);
  orders_ = std::move(row.orders);
  row_is_of_another_cluster_ = are_hidden_ = false;
  apply_memory_nodes();
  bar_stores();
  return {};
}

}  // namespace spillway::cluster
