#include "cluster/monitor/survey.h"

#include <algorithm>
#include <set>

#include "cluster/http/http.h"
#include "cluster/monitor/outlook.h"
#include "io/channel/channel.h"

namespace spillway::cluster {
namespace {

// Bulk work alone never takes a keeper that far behind (BW1). deploy/alerts.yml has the same two limits.
constexpr uint64_t worrying_log_lag_bytes = 64 * MiB;
// Stores report ten times a second, and a load may write 100 MiB in between.
constexpr uint64_t worrying_store_lag_bytes = 256 * MiB;
// Anybody on the network may answer in a node's place. A primary needs about ten values for each other node.
constexpr size_t max_status_bytes = 512 * KiB;
constexpr size_t max_status_values = 20'000;
// Of any other node, of which there may be a thousand.
constexpr size_t max_plain_status_bytes = 8 * KiB;
constexpr size_t max_plain_status_values = 200;

constexpr std::string_view left_out =
    "is slow, or keeps coming and going, and is left out until it is steady";

size_t max_bytes_from(const NodeRecord& node) {
  return node.kind == NodeKind::database ? max_status_bytes : max_plain_status_bytes;
}

Result<NodeStatus> parse_status(const NodeRecord& node, std::string_view text) {
  const bool may_lead = node.kind == NodeKind::database;
  ASSIGN_OR_RETURN(
      NodeStatus status,
      parse_json<NodeStatus>(text, "status", may_lead ? max_status_values : max_plain_status_values));
  if (status.name != node.name) return error(Code::not_found, "another node answers for {}", node.name);
  return status;
}

Result<NodeStatus> ask_over_http(io::Environment& environment, std::optional<ClusterId> cluster,
                                 const NodeRecord& node, io::Deadline deadline) {
  if (node.kind == NodeKind::etcd) {
    const std::optional<io::TlsContext>& tls = environment.credentials().tls;
    RETURN_IF_ERROR(fetch(environment,
                          {.server = node.monitor,
                           .target = "/health",
                           .tls = tls ? &*tls : nullptr,
                           .max_answer_bytes = max_status_bytes},
                          deadline)
                        .status());
    return NodeStatus{.name = node.name, .state = NodeState::up};
  }
  const HttpRequest request{
      .server = node.monitor, .target = "/status", .max_answer_bytes = max_bytes_from(node)};
  ASSIGN_OR_RETURN(const std::string text, fetch(environment, request, deadline));
  ASSIGN_OR_RETURN(NodeStatus status, parse_status(node, text));
  if (cluster && status.cluster != ClusterId{} && status.cluster != *cluster)
    return error(Code::not_found, "a node of another cluster answers for {}", node.name);
  return status;
}

Result<NodeStatus> ask_over_channel(io::Environment& environment, ClusterId cluster, const NodeRecord& node,
                                    io::Deadline deadline) {
  ASSIGN_OR_RETURN(const auto channel,
                   io::Channel::connect(environment, node.address, cluster, status_service_of(node.kind),
                                        deadline, {.message_bytes = max_bytes_from(node)}));
  ASSIGN_OR_RETURN(const io::Message answer, channel->receive(deadline));
  return parse_status(node, answer.payload);
}

// Without a secret the first answer counts. The channel is tried once HTTP has failed, or has had a quarter of the time.
// It is also asked for the names that HTTP leaves out.
void ask(io::Environment& environment, std::optional<ClusterId> cluster, Finding& node,
         io::Deadline deadline) {
  // Anybody on the network can answer HTTP in a node's place.
  if (cluster && environment.credentials().keyring && node.record.kind != NodeKind::etcd) {
    Result<NodeStatus> status = ask_over_channel(environment, *cluster, node.record, deadline);
    if (status.ok()) {
      node.status = *std::move(status);
    } else if (status.status().is(Code::not_permitted) || status.status().is(Code::invalid_argument)) {
      node.status.trouble = fmt::format("cannot be asked: {}", status.status().message());
    }
    return;
  }
  io::Wakeup http_has_ended;
  io::TaskGroup over_http(environment);
  io::TaskGroup over_channel(environment);
  over_http.spawn([&] {
    if (Result<NodeStatus> status = ask_over_http(environment, cluster, node.record, deadline); status.ok()) {
      node.status = *std::move(status);
      if (!node.status.is_abridged) over_channel.cancel();
    }
    http_has_ended.wake();
  });
  if (cluster && node.record.kind != NodeKind::etcd) {
    over_channel.spawn([&] {
      http_has_ended.wait(io::after((deadline - io::now()) / 4)).ignore();
      if (io::is_cancelled()) return;
      if (Result<NodeStatus> status = ask_over_channel(environment, *cluster, node.record, deadline);
          status.ok()) {
        node.status = *std::move(status);
        over_http.cancel();
      }
    });
  }
  over_http.join();
  over_channel.join();
}

// A deposed primary may not know it yet. The newest epoch settles who leads.
void mark_primary(std::vector<Finding>& nodes) {
  const auto epoch_of = [](const Finding& node) {
    return node.record.kind == NodeKind::database ? node.status.epoch : Epoch{};  // Any other would be lying.
  };
  const auto newest = std::ranges::max_element(nodes, {}, epoch_of);
  if (newest != nodes.end() && epoch_of(*newest) != Epoch{}) newest->is_primary = true;
}

// A standby may have missed the news, so the primary's word counts if there is one.
void drop_removed_nodes(Survey& survey) {
  std::vector<std::string> removed;
  for (const Finding& node : survey.nodes) {
    if (node.record.kind != NodeKind::database || (survey.primary() != nullptr && !node.is_primary)) continue;
    removed.insert(removed.end(), node.status.removed_nodes.begin(), node.status.removed_nodes.end());
    for (const Finding& other : survey.nodes) {
      if (other.status.state == NodeState::down && node.status.forgotten_nodes.contains(other.record.name))
        removed.push_back(other.record.name);
    }
  }
  std::erase_if(survey.nodes,
                [&](const Finding& node) { return std::ranges::count(removed, node.record.name) > 0; });
}

bool is_learner(const NodeStatus& primary, const NodeRecord& node) {
  return std::ranges::any_of(primary.orders,
                             [&](const Order& order) { return order.successor.name == node.name; });
}

std::string trouble_of(const StoreLink& store) {
  if (!store.answers) return "is not in touch with the keepers";
  if (!store.is_reached) return "is not in touch with the primary";
  if (store.lag_bytes > worrying_store_lag_bytes || store.is_overdue) {
    return fmt::format("has {} of log to apply before its pages are up to date",
                       format_size(store.lag_bytes));
  }
  if (store.unsound_shards > 0)
    return fmt::format("has not yet reported {} of its shards as whole", store.unsound_shards);
  return "";
}

// A node with the wrong secret, or behind a firewall, feels perfectly well.
std::string trouble_seen_by(const NodeStatus& primary, const Finding& finding) {
  const NodeRecord& node = finding.record;
  if (node.kind == NodeKind::memory) {
    const auto link = std::ranges::find(primary.memory_links, node.name, &MemoryLink::name);
    if (link == primary.memory_links.end() || !link->answers) return "is not in touch with the primary";
    if (link->is_left_out) return std::string(left_out);
  } else if (node.is_keeper()) {
    const auto link =
        std::ranges::find_if(primary.log_links, [&](const LogLink& each) { return each.leads_to(node); });
    if (link == primary.log_links.end()) {
      return is_learner(primary, node) ? "has no vote yet" : "is not among those that keep the log";
    }
    if (!link->votes) return "is not in touch with the primary";
    if (link->lag_bytes > worrying_log_lag_bytes) {
      return fmt::format("lags the log by {}, so the latest commits are on one disk fewer",
                         format_size(link->lag_bytes));
    }
    // A keeper whose disk hangs goes on answering. If a majority hang, so do all commits.
    if (link->is_overdue) return "has not synced the log of some seconds ago; look at its disk";
  }
  const auto store = std::ranges::find(primary.store_links, node.address, &StoreLink::address);
  if (store == primary.store_links.end()) return "";
  if (std::string trouble = trouble_of(*store); !trouble.empty()) return trouble;
  // That report may be from before a restart, and those from the time of catching up would then yet arrive.
  return store->age_s > static_cast<double>(finding.status.uptime_s) ? "has only just started" : "";
}

// Nothing if the node is the primary's, or if no standby has it either.
std::optional<std::string> trouble_seen_by_a_standby(const Survey& survey, const NodeRecord& node) {
  const auto link_of = [&](const Finding& owner) {
    const auto link = std::ranges::find(owner.status.memory_links, node.name, &MemoryLink::name);
    return link == owner.status.memory_links.end() ? nullptr : &*link;
  };
  if (node.kind != NodeKind::memory || link_of(*survey.primary()) != nullptr) return std::nullopt;
  for (const Finding& owner : survey.nodes) {
    if (const MemoryLink* link = link_of(owner); link != nullptr && owner.record.kind == NodeKind::database) {
      if (link->is_left_out) return std::string(left_out);
      return link->answers ? "" : fmt::format("is not in touch with {}", owner.record.name);
    }
  }
  const std::string& zone = survey.primary()->record.zone;
  if (zone.empty() || node.zone == zone) return std::nullopt;
  return "is not used: no database node works in its zone";
}

void add_what_the_primary_sees(Survey& survey) {
  const Finding* const primary = survey.primary();
  if (primary == nullptr) return;
  for (Finding& node : survey.nodes) {
    if (node.status.state == NodeState::catching_up &&
        primary->status.recollection.keepers.is_retired(node.record.id))
      node.status.trouble = "has the directory of a keeper that was replaced; empty it";
    if (!node.is_well()) continue;
    node.status.trouble =
        trouble_seen_by_a_standby(survey, node.record).value_or(trouble_seen_by(primary->status, node));
  }
}

// The list of nodes comes from etcd, which may have lost or hidden the very node that is missing.
// The primary's word for one is some moments old, so it will not do for a node that ought to be in etcd.
std::set<std::string> unlisted_absentees(const Survey& survey, const NodeStatus& primary) {
  std::set<std::string> absent;
  const auto note_if_unlisted = [&](const io::Address& address) {
    const auto is_there = [&](const Finding& node) { return node.record.address == address; };
    if (std::ranges::none_of(survey.nodes, is_there)) absent.insert(fmt::format("Storage node {}", address));
  };
  for (const LogLink& link : primary.log_links) {
    if (std::ranges::any_of(survey.nodes, [&](const Finding& node) { return link.leads_to(node.record); }))
      continue;
    if (survey.is_listed_by_etcd || !link.votes || link.is_overdue) note_if_unlisted(link.address);
  }
  for (const StoreLink& link : primary.store_links) {
    if (link.shards > 0 && (survey.is_listed_by_etcd || !trouble_of(link).empty()))
      note_if_unlisted(link.address);
  }
  for (const MemoryLink& link : primary.memory_links) {
    if (!link.answers && survey.find(link.name) == nullptr) absent.insert("Memory node " + link.name);
  }
  return absent;
}

std::string describe_refill(const Statistics& counters) {
  if (counters.pages_to_refill > 0) {
    return fmt::format("{} pages have yet to reach their memory nodes, which will take about {}",
                       counters.pages_to_refill, format_seconds(counters.refill_seconds_left));
  }
  return counters.is_balanced ? "" : "The primary is finding out which pages the memory nodes hold";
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
    // Its former names are listed there too, as down.
    const auto is_there = [&](const Finding& node) { return node.record.address == link.address; };
    const auto is_up_there = [&](const Finding& node) {
      return is_there(node) && node.record.kind == NodeKind::storage && node.status.state == NodeState::up;
    };
    return link.votes && (std::ranges::none_of(nodes, is_there) || std::ranges::any_of(nodes, is_up_there));
  };
  return 2 * std::ranges::count_if(keepers, is_at_work) > std::ssize(keepers);
}

const Finding* Survey::find(const std::string& name) const {
  const auto found = std::ranges::find(nodes, name, [](const Finding& node) { return node.record.name; });
  return found == nodes.end() ? nullptr : &*found;
}

std::vector<Order> Survey::orders() const {
  return primary() != nullptr ? primary()->status.orders : std::vector<Order>();
}

std::vector<std::string> Survey::outstanding_work() const {
  std::vector<std::string> work;
  if (primary() == nullptr) return work;
  const NodeStatus& status = primary()->status;
  if (!status.backlog.empty()) work.push_back(status.backlog);
  for (const Order& order : status.orders) {
    work.push_back(fmt::format("Order {} ({}) is {}: {}", order.id, order.command(),
                               order.state == OrderState::aborting ? "being aborted" : "running",
                               order.progress));
  }
  for (const std::string& node : unlisted_absentees(*this, status)) {
    work.push_back(node + " is not listed, although the primary counts on it");
  }
  const auto listed = static_cast<size_t>(std::ranges::count_if(
      nodes, [](const Finding& node) { return node.record.kind != NodeKind::gateway; }));
  if (is_listed_by_etcd && listed < status.roster_size) {
    work.push_back(
        fmt::format("etcd lists only {} of the {} nodes that the primary knows, so the others were not asked",
                    listed, status.roster_size));
  }
  size_t moving = 0;
  for (const StoreLink& store : status.store_links) moving += store.incoming_shards;
  if (moving > 0) work.push_back(fmt::format("{} copies of shards are being made", moving));
  if (std::string refill = describe_refill(status.counters); !refill.empty())
    work.push_back(std::move(refill));
  return work;
}

std::vector<std::string> Survey::blockages() const {
  std::vector<std::string> lines;
  if (primary() == nullptr) return lines;
  for (const sql::Blocker& blocker : primary()->status.locks.blockers)
    lines.push_back(sql::describe(blocker));
  return lines;
}

ClusterHealth Survey::health() const {
  if (!is_serving()) return ClusterHealth::not_serving;
  if (!blockages().empty()) return ClusterHealth::degraded;
  const bool is_well = std::ranges::all_of(nodes, &Finding::is_well) && outstanding_work().empty();
  return is_well ? ClusterHealth::healthy : ClusterHealth::degraded;
}

Survey survey_of(std::vector<Finding> answers) {
  Survey survey{std::move(answers)};
  mark_primary(survey.nodes);
  drop_removed_nodes(survey);
  add_what_the_primary_sees(survey);
  return survey;
}

bool is_running(io::Environment& environment, ClusterId cluster, const NodeRecord& node,
                io::Deadline deadline) {
  return ask_over_channel(environment, cluster, node, deadline).ok();
}

std::vector<Finding> ask_over_channels(io::Environment& environment, ClusterId cluster,
                                       const std::vector<NodeRecord>& nodes, io::Deadline deadline) {
  std::vector<Finding> answers;
  io::TaskGroup questions(environment);
  for (const NodeRecord& node : nodes) {
    questions.spawn([&] {
      Result<NodeStatus> status = ask_over_channel(environment, cluster, node, deadline);
      if (status.ok()) answers.push_back({.record = node, .status = *std::move(status)});
    });
  }
  questions.join();
  return answers;
}

Survey take_survey(io::Environment& environment, const std::vector<NodeRecord>& nodes, io::Deadline deadline,
                   std::optional<ClusterId> cluster) {
  std::vector<Finding> answers;
  for (const NodeKind kind :
       {NodeKind::database, NodeKind::gateway, NodeKind::storage, NodeKind::memory, NodeKind::etcd}) {
    for (const NodeRecord& node : nodes) {
      if (node.kind == kind) answers.push_back({.record = node});
    }
  }
  io::TaskGroup questions(environment);
  for (Finding& node : answers) questions.spawn([&] { ask(environment, cluster, node, deadline); });
  questions.join();
  return survey_of(std::move(answers));
}

io::Service status_service_of(NodeKind kind) {
  if (kind == NodeKind::database) return io::Service::status_of_database;
  if (kind == NodeKind::gateway) return io::Service::status_of_gateway;
  return kind == NodeKind::storage ? io::Service::status_of_storage : io::Service::status_of_memory;
}

Json describe(const Survey& survey) {
  Json nodes = Json::array();
  for (const Finding& node : survey.nodes) {
    const bool has_pid = node.status.pid != 0;
    nodes.push_back({{"name", node.record.name},
                     {"role", node.role()},
                     {"zone", node.record.zone},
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
    if (node.record.kind == NodeKind::database || node.record.kind == NodeKind::gateway)
      nodes.back()["client_address"] = node.record.address_for_clients();
    if (node.record.kind == NodeKind::gateway) nodes.back()["clients"] = node.status.clients;
    if (node.record.kind == NodeKind::database) {
      if (node.record.readers.port != 0)
        nodes.back()["read_address"] = node.record.reachable(node.record.readers);
      if (!node.is_primary) nodes.back()["warm"] = node.status.is_warm;
    }
  }
  const NodeStatus primary = survey.primary() != nullptr ? survey.primary()->status : NodeStatus{};
  return {{"serving", survey.is_serving()},
          {"health", survey.health()},
          {"outstanding", survey.outstanding_work()},
          {"blockages", survey.blockages()},
          {"locks", primary.locks},
          {"orders", primary.orders},
          {"nodes", nodes},
          {"counters", primary.counters},
          {"outlook", survey.primary() != nullptr ? Outlook(survey).to_json() : Json()},
          {"epoch", primary.epoch},
          {"handover", primary.handover},
          {"notes", primary.notes},
          {"commit_p99_ms", primary.commit_p99_ms}};
}

}  // namespace spillway::cluster
