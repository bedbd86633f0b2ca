#include "cluster/monitor/survey.h"

#include <algorithm>

#include "cluster/http/http.h"

namespace spillway::cluster {
namespace {

Result<NodeStatus> ask(io::Environment& environment, const NodeRecord& node, io::Deadline deadline) {
  if (node.kind == NodeKind::etcd) {
    const std::optional<io::TlsContext>& tls = environment.credentials().tls;
    RETURN_IF_ERROR(fetch(environment,
                          {.server = node.monitor, .target = "/health", .tls = tls ? &*tls : nullptr},
                          deadline)
                        .status());
    return NodeStatus{.name = node.name, .state = NodeState::up};
  }
  ASSIGN_OR_RETURN(const std::string text,
                   fetch(environment, {.server = node.monitor, .target = "/status"}, deadline));
  return parse_json<NodeStatus>(text, "status");
}

// A deposed primary may not know it yet. The newest epoch settles who leads.
void mark_primary(std::vector<Finding>& nodes) {
  const auto newest =
      std::ranges::max_element(nodes, {}, [](const Finding& node) { return node.status.epoch; });
  if (newest != nodes.end() && newest->status.epoch != Epoch{}) newest->is_primary = true;
}

// A node with the wrong secret, or behind a firewall, feels perfectly well.
std::string trouble_seen_by(const NodeStatus& primary, const NodeRecord& node) {
  if (node.kind == NodeKind::memory) {
    const auto link = std::ranges::find(primary.memory_links, node.name, &MemoryLink::name);
    if (link == primary.memory_links.end() || !link->answers) return "is not in touch with the primary";
  } else if (node.is_keeper()) {
    const auto link = std::ranges::find(primary.log_links, node.address, &LogLink::address);
    if (link == primary.log_links.end()) return "is not among those that keep the log";
    if (!link->votes) return "is not in touch with the primary";
  }
  return "";
}

void add_what_the_primary_sees(Survey& survey) {
  const Finding* const primary = survey.primary();
  if (primary == nullptr) return;
  for (Finding& node : survey.nodes) {
    if (node.is_well()) node.status.trouble = trouble_seen_by(primary->status, node.record);
  }
}

}  // namespace

std::string Finding::role() const {
  if (record.kind != NodeKind::database) return to_string(record.kind);
  return is_primary ? "primary" : "standby";
}

const Finding* Survey::primary() const {
  const auto found = std::ranges::find_if(nodes, &Finding::is_primary);
  return found == nodes.end() ? nullptr : &*found;
}

bool Survey::is_serving() const {
  if (primary() == nullptr) return false;
  const std::vector<LogLink>& keepers = primary()->status.log_links;
  const auto is_at_work = [&](const LogLink& link) {
    const auto node =
        std::ranges::find(nodes, link.address, [](const Finding& each) { return each.record.address; });
    return link.votes && (node == nodes.end() || node->status.state == NodeState::up);
  };
  return 2 * std::ranges::count_if(keepers, is_at_work) > std::ssize(keepers);
}

Survey take_survey(io::Environment& environment, const std::vector<NodeRecord>& nodes,
                   io::Deadline deadline) {
  Survey survey;
  for (const NodeKind kind : {NodeKind::database, NodeKind::storage, NodeKind::memory, NodeKind::etcd}) {
    for (const NodeRecord& node : nodes) {
      if (node.kind == kind) survey.nodes.push_back({.record = node});
    }
  }
  io::TaskGroup questions(environment);
  for (Finding& node : survey.nodes) {
    questions.spawn([&] {
      const Result<NodeStatus> status = ask(environment, node.record, deadline);
      if (status.ok() && status->name == node.record.name) node.status = *status;
    });
  }
  questions.join();
  mark_primary(survey.nodes);
  add_what_the_primary_sees(survey);
  return survey;
}

Json describe(const Survey& survey) {
  Json nodes = Json::array();
  for (const Finding& node : survey.nodes) {
    const bool has_pid = node.status.pid != 0;
    nodes.push_back({{"name", node.record.name},
                     {"role", node.role()},
                     {"state", node.status.state},
                     {"trouble", node.status.trouble},
                     {"version", node.status.version},
                     {"pid", has_pid ? Json(node.status.pid) : Json()},
                     {"data_dir", nullptr},
                     {"metrics_url", fmt::format("http://{}/metrics", node.record.monitor)},
                     {"address", node.record.address},
                     {"uptime_s", node.status.uptime_s},
                     {"resident_bytes", node.status.resident_bytes},
                     {"held_bytes", node.status.held_bytes},
                     {"capacity_bytes", node.record.capacity_bytes}});
    if (node.record.kind == NodeKind::database) {
      nodes.back()["client_address"] = node.record.address_for_clients();
    }
  }
  const NodeStatus primary = survey.primary() != nullptr ? survey.primary()->status : NodeStatus{};
  return {{"serving", survey.is_serving()},
          {"nodes", nodes},
          {"counters", primary.counters},
          {"epoch", primary.epoch},
          {"commit_p99_ms", primary.commit_p99_ms}};
}

}  // namespace spillway::cluster
