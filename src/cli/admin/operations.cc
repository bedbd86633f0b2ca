#include "cli/admin/operations.h"

#include <filesystem>

#include "cli/admin/orders.h"
#include "cli/node/bucket_check.h"
#include "cli/node/run_node.h"
#include "storage/common/location.h"

namespace spillway::cli {

using cluster::NodeKind;
using cluster::NodeRecord;
using cluster::Order;
using cluster::OrderKind;

namespace {

// Like a memory node it holds nothing but copies. No order could keep it from leading if it came back.
Status forget_database_node(Target& target, const NodeRecord& node) {
  ASSIGN_OR_RETURN(const cluster::Survey survey, target.survey());
  const cluster::Finding* const found = survey.find(node.name);
  if (found != nullptr && found->status.state != cluster::NodeState::down)
    return error(Code::invalid_argument, "{} is a database node, and runs; stop it first", node.name);
  return target.strike_off(node);
}

}  // namespace

Status switch_over(Target& target, const std::string& successor) {
  // Unbounded: the primary limits each step of it, and one that falls silent is given up.
  ASSIGN_OR_RETURN(
      const std::string outcome,
      target.ask_primary({.kind = cluster::ControlKind::hand_over, .successor = successor}, io::no_deadline));
  fmt::print("{}.\n", outcome);
  return {};
}

Status configure(Target& target, cluster::ControlRequest request) {
  if (!request.archive.empty() && !storage::Location::is_remote(request.archive))
    request.archive = std::filesystem::absolute(request.archive);
  // The keepers use their own settings, so the operator's machine need not have any.
  if (has_bucket_settings()) RETURN_IF_ERROR(check_bucket_answers(target.environment(), request.archive));
  ASSIGN_OR_RETURN(const std::string settings, deliver_to_primary(target, request));
  fmt::print("{}\n", settings);
  return {};
}

Status add_memory_node(Target& target, uint64_t capacity_bytes) {
  if (target.local() == nullptr) {
    return error(Code::invalid_argument,
                 "expected --dir. On a machine of its own, just start `spillway memory`");
  }
  if (capacity_bytes == 0) capacity_bytes = target.local()->memory_node_bytes();
  RETURN_IF_ERROR(check_fits_in_memory("--capacity", capacity_bytes));
  ASSIGN_OR_RETURN(const Order order,
                   add_and_await(target, OrderKind::add_memory,
                                 {.kind = NodeKind::memory, .capacity_bytes = capacity_bytes}));
  fmt::print("{} has joined, with {}.\n", order.node.name, format_size(capacity_bytes));
  return {};
}

Status drain_memory_node(Target& target, const std::string& name) {
  const Result<NodeRecord> found = target.find(name, NodeKind::memory);
  if (found.status().is(Code::not_found) && target.local() == nullptr) {
    if (const Result<NodeRecord> database = target.find(name, NodeKind::database); database.ok())
      return forget_database_node(target, *database);
  }
  ASSIGN_OR_RETURN(const NodeRecord node, found);
  ASSIGN_OR_RETURN(const Order order,
                   give_order(target, {.kind = OrderKind::drain_memory, .node = as_ordered(node)}));
  RETURN_IF_ERROR(await_order(target, order).status());
  fmt::print("{} has left the cluster.\n", name);
  return {};
}

}  // namespace spillway::cli
