#include "cli/admin/storage_operations.h"

#include <algorithm>

#include "cli/admin/progress.h"

namespace spillway::cli {
namespace {

using cluster::NodeKind;
using cluster::NodeRecord;
using cluster::StoreLink;

// Nothing while there is no primary, or it has not heard of the node.
std::optional<StoreLink> link_to(Target& target, const NodeRecord& node) {
  const Result<cluster::Survey> survey = target.survey();
  if (!survey.ok() || survey->primary() == nullptr) return std::nullopt;
  const std::vector<StoreLink>& links = survey->primary()->status.store_links;
  const auto link = std::ranges::find(links, node.address, &StoreLink::address);
  return link == links.end() ? std::nullopt : std::optional(*link);
}

std::string describe(const NodeRecord& node, const std::optional<StoreLink>& link) {
  if (!link) return "waiting for the primary";
  return fmt::format("{} holds {} of {} shards; {} on their way in, {} on their way out", node.name,
                     link->shards, storage::shard_count, link->incoming_shards, link->outgoing_shards);
}

}  // namespace

Status add_storage_node(Target& target, const std::string& zone) {
  if (target.local() == nullptr) {
    return error(Code::invalid_argument,
                 "expected --dir. On a machine of its own, just start `spillway storage --keepers`");
  }
  ASSIGN_OR_RETURN(const NodeRecord node,
                   target.add_local_node({.kind = NodeKind::storage, .keeps_log = false, .zone = zone}));
  for (Progress progress;;) {
    RETURN_IF_ERROR(io::sleep_for(progress_interval));
    const std::optional<StoreLink> link = link_to(target, node);
    if (link && link->incoming_shards == 0) {
      fmt::print("{} has joined, and holds {} of {} shards.\n", node.name, link->shards,
                 storage::shard_count);
      return {};
    }
    progress.show(describe(node, link));
  }
}

Status drain_storage_node(Target& target, const std::string& name) {
  ASSIGN_OR_RETURN(const NodeRecord node, target.find(name, NodeKind::storage));
  io::TaskGroup display(target.environment());
  display.spawn(
      [&] {
        for (Progress progress; io::sleep_for(progress_interval).ok();) {
          const std::optional<StoreLink> link = link_to(target, node);
          if (!io::is_cancelled()) progress.show(describe(node, link));
        }
      },
      io::StackSize::large);
  RETURN_IF_ERROR(
      target.order_primary({.kind = cluster::OrderKind::drain_storage, .leaving = node.address}).status());
  display.cancel_and_join();

  if (node.keeps_log) {
    fmt::print("{} holds no pages any more, and goes on keeping the log.\n", name);
    return {};
  }
  RETURN_IF_ERROR(target.remove_node(node));
  fmt::print("{} has left the cluster, and its directory may be deleted.\n", name);
  return {};
}

}  // namespace spillway::cli
