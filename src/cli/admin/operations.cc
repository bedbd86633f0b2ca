#include "cli/admin/operations.h"

#include <algorithm>

#include "cli/admin/progress.h"

namespace spillway::cli {
namespace {

using namespace std::chrono_literals;
using cluster::MemoryLink;
using cluster::NodeKind;
using cluster::NodeRecord;
using cluster::OrderKind;

// Until the primary has heard of the change, and has moved the pages that it displaces.
Status wait_for_balance(Target& target, const std::string& name, bool draining) {
  for (Progress progress;;) {
    RETURN_IF_ERROR(io::sleep_for(progress_interval));
    ASSIGN_OR_RETURN(const cluster::Survey survey, target.survey());
    const cluster::NodeStatus primary =
        survey.primary() != nullptr ? survey.primary()->status : cluster::NodeStatus{};
    const auto link = std::ranges::find(primary.memory_links, name, &MemoryLink::name);
    if (link == primary.memory_links.end() || link->draining != draining) {
      progress.show("waiting for the primary");
      continue;
    }
    if (primary.counters.is_balanced && (draining || link->answers)) return {};
    progress.show(fmt::format("{} pages left to move", primary.counters.pages_to_refill));
  }
}

Status order_and_print(Target& target, const cluster::Order& order) {
  ASSIGN_OR_RETURN(const std::string outcome, target.order_primary(order));
  fmt::print("{}.\n", outcome);
  return {};
}

Result<NodeRecord> find_or_start_replacement(Target& target, const std::string& joining) {
  if (!joining.empty()) return target.find(joining, NodeKind::storage);
  if (target.local() != nullptr) return target.add_local_node({.kind = NodeKind::storage});
  return error(Code::invalid_argument,
               "expected --with, the name of a running storage node with an empty directory");
}

}  // namespace

Status switch_over(Target& target, const std::string& successor) {
  return order_and_print(target, {.kind = OrderKind::hand_over, .successor = successor});
}

Status add_memory_node(Target& target, uint64_t capacity_bytes) {
  if (target.local() == nullptr) {
    return error(Code::invalid_argument,
                 "expected --dir. On a machine of its own, just start `spillway memory`");
  }
  ASSIGN_OR_RETURN(
      const NodeRecord node,
      target.add_local_node(
          {.kind = NodeKind::memory,
           .capacity_bytes = capacity_bytes != 0 ? capacity_bytes : target.local()->memory_node_bytes()}));
  RETURN_IF_ERROR(wait_for_balance(target, node.name, false));
  fmt::print("{} has joined, with {}.\n", node.name, format_size(node.capacity_bytes));
  return {};
}

Status drain_memory_node(Target& target, const std::string& name) {
  ASSIGN_OR_RETURN(const NodeRecord node, target.find(name, NodeKind::memory));
  RETURN_IF_ERROR(target.registry().set_intent(name, cluster::Intent::drain));
  RETURN_IF_ERROR(wait_for_balance(target, name, true));
  RETURN_IF_ERROR(target.remove_node(node));
  fmt::print("{} has left the cluster.\n", name);
  return {};
}

Status replace_storage_node(Target& target, const std::string& leaving, const std::string& joining) {
  ASSIGN_OR_RETURN(const NodeRecord old_node, target.find(leaving, NodeKind::storage));
  if (!old_node.keeps_log) {
    return error(Code::invalid_argument, "{} keeps no log; use add-storage and drain-storage", leaving);
  }
  ASSIGN_OR_RETURN(const NodeRecord new_node, find_or_start_replacement(target, joining));

  io::TaskGroup display(target.environment());
  display.spawn([&] {
    for (Progress progress; io::sleep_for(progress_interval).ok();) {
      const cluster::Survey survey = take_survey(target.environment(), std::vector{new_node}, io::after(1s));
      if (!io::is_cancelled()) {
        progress.show(
            fmt::format("{} holds {}", new_node.name, format_size(survey.nodes.front().status.held_bytes)));
      }
    }
  });
  const Result<std::string> outcome = target.order_primary(
      {.kind = OrderKind::replace_storage, .leaving = old_node.address, .joining = new_node.address});
  display.cancel_and_join();
  if (!outcome.ok()) {
    return error(outcome.status().code(), "{}. To go on, repeat the command with --with {}",
                 outcome.status().message(), new_node.name);
  }
  RETURN_IF_ERROR(target.remove_node(old_node));
  fmt::print("{} has replaced {}, whose directory may be deleted.\n", new_node.name, leaving);
  return {};
}

}  // namespace spillway::cli
