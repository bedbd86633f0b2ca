#include "cluster/node/presence.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "cluster/monitor/prometheus.h"
#include "cluster/monitor/survey.h"
#include "cluster/node/version.h"
#include "io/certificate_expiry.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view status_page =
#include "status_page.inc"
    ;

constexpr io::Duration min_registration_interval = 50ms;
constexpr io::Duration max_registration_interval = 3s;
constexpr io::Duration survey_time_limit = 600ms;
// With a secret, each costs a handshake with every node.
constexpr io::Duration time_between_surveys = 100ms;

HttpResponse json_response(const Json& json) {
  return {.content_type = "application/json", .body = to_text(json)};
}

// The monitoring port may be plain HTTP, and have no login. A trouble quotes the names of tables and users, and an error that follows
// one may show a value.
NodeStatus for_strangers(NodeStatus status) {
  const size_t first_name = status.trouble.find('"');
  status.is_abridged =
      first_name != std::string::npos || !status.locks.blockers.empty() || !status.slots.empty();
  if (first_name != std::string::npos) status.trouble.erase(first_name).append("... (see `spillway status`)");
  sql::hide_names(status.locks);
  for (sql::SlotOutlook& slot : status.slots) slot.name.clear();
  return status;
}

}  // namespace

Presence::Presence(io::Environment& environment, const NodeSettings& settings, const Role& role,
                   std::unique_ptr<io::Listener> listener)
    : environment_(environment),
      cluster_(settings.cluster),
      self_(settings.self),
      role_(role),
      registry_(environment, settings.etcd, settings.cluster),
      last_backup_(environment, settings.etcd, settings.cluster),
      server_(environment, std::move(listener), [this](std::string_view path) { return answer(path); },
              {settings.monitor_token, {"/health", "/primary", "/replica"}}),
      tasks_(environment) {
  self_.id = role.id();
  offer_status();
  if (settings.etcd.empty()) return;
  tasks_.spawn([this] { stay_registered(); });
  if (self_.kind == NodeKind::database) tasks_.spawn([this] { follow_backups(); });
}

void Presence::withdraw() {
  tasks_.cancel_and_join();
  if (registered_) registry_.withdraw(self_).ignore();  // Otherwise it lapses.
}

void Presence::offer_status() {
  const auto tell = [handle = std::weak_ptr(handle_)](io::Channel& channel) {
    const auto presence = handle.lock();
    if (!presence) return;
    const NodeStatus status = (*presence)->status();
    const bool may_see_names = channel.require(io::Right::read_log).ok();  // They are in the log too.
    channel.try_send({.payload = to_text(may_see_names ? status : for_strangers(status))});
  };
  role_.server().serve_on(io::worker_index(), status_service_of(self_.kind), tell);
}

// Eagerly at first, since etcd is often starting at the same moment.
void Presence::stay_registered() {
  bool warned = false;
  io::Duration interval = min_registration_interval;
  do {
    const Status status = announce();
    // Whether a store was removed may depend on its record, so the primary must have seen that first.
    if (status.ok() && (self_.is_page_store() ? registered_ : !registered_)) warn_if_removed();
    registered_ = status.ok();
    is_refused_by_etcd_ = is_refusal_by_etcd(status);
    if (self_.kind == NodeKind::database) {
      const Result<bool> is_full = registered_ ? registry_.is_full() : false;
      is_etcd_full_ = is_full.ok() && *is_full;
    }
    interval = registered_ && !leaves_name_to_another_
                   ? max_registration_interval
                   : std::min(interval * 5 / 4, max_registration_interval);
    if (registered_ && std::exchange(warned, false)) spdlog::info("etcd answers again");
    if (!registered_ && interval > 1s && !io::is_cancelled() && !std::exchange(warned, true)) {
      spdlog::warn("{}. Transactions go on, but no node can join until etcd is back", status.message());
    }
  } while (io::sleep_for(interval).ok());
}

// Standbys too, so that a failover changes nothing.
void Presence::follow_backups() {
  do {
    last_backup_.refresh().ignore();  // stay_registered() warns if etcd is away.
  } while (io::sleep_for(max_registration_interval).ok());
}

// Example: a store is drained, a new machine gets its settings, and then the old machine boots once more. If
// that took its name back, the store that holds the shards would vanish from the list.
Status Presence::announce() {
  std::optional<NodeRecord> other;
  if (!role_.is_in_use()) {
    ASSIGN_OR_RETURN(other, registry_.read_record(self_.name));
  }
  const bool is_taken = other && other->address != self_.address;
  if (!std::exchange(leaves_name_to_another_, is_taken) && is_taken) {
    spdlog::warn("the name {} has gone to {}, and this node is not listed while it holds no shards",
                 self_.name, other->address);
  }
  return is_taken ? Status() : registry_.announce(self_);
}

// The others ignore such a node, and its operator would look for the reason in vain.
void Presence::warn_if_removed() {
  const Result<bool> is_removed = registry_.has_removal_notice(self_.name);
  if (!is_removed.ok() || !*is_removed) return;
  if (std::exchange(has_warned_of_removal_, true)) return;
  spdlog::warn("{} was removed from the cluster, and is not used{}. To join again, give it another --name{}",
               self_.name, self_.is_page_store() ? " at the address that it had" : "",
               self_.is_keeper()       ? ", or name it in replace-storage"
               : self_.is_page_store() ? " and an empty directory"
                                       : "");
}

// A survey has a task for each node, and anybody may ask for one. So one runs at a time, and it answers all
// who had asked before it began.
HttpResponse Presence::survey(std::vector<NodeRecord> nodes) {
  const uint64_t begun_before = surveys_begun_;
  const std::lock_guard turn(surveying_);
  if (surveys_begun_ == begun_before) {
    io::sleep_until(next_survey_at_).ignore();
    next_survey_at_ = io::after(time_between_surveys);
    ++surveys_begun_;
    if (registered_) {
      if (Result<std::vector<NodeRecord>> listed = registry_.read_gateways(); listed.ok())
        gateways_ = *std::move(listed);
    }
    nodes.insert(nodes.end(), gateways_.begin(), gateways_.end());
    Survey found = take_survey(environment_, nodes, io::after(survey_time_limit), cluster_);
    for (Finding& node : found.nodes) node.status = for_strangers(std::move(node.status));
    last_survey_ = json_response(describe(found));
  }
  return last_survey_;
}

HttpResponse Presence::answer(std::string_view path) {
  if (path == "/metrics") return {.content_type = "text/plain; version=0.0.4", .body = metrics()};
  if (path == "/status") return json_response(for_strangers(status()));
  if (path == "/health") {
    const NodeStatus status = role_.status();
    // A keeper is up as soon as it votes, which may be long before its node has all its pages.
    if (self_.kind == NodeKind::storage && status.state == NodeState::up && !status.trouble.empty()) {
      return {.status = 503, .body = status.trouble + "\n"};
    }
    return {.status = status.state == NodeState::up ? 200U : 503U, .body = to_string(status.state) + "\n"};
  }
  if (path == "/primary" || path == "/replica") {
    const NodeStatus status = role_.status();
    const bool leads = status.epoch != Epoch{};
    const bool has_role =
        self_.kind == NodeKind::database && (path == "/primary" ? leads : !leads && status.trouble.empty());
    return {.status = has_role ? 200U : 503U, .body = has_role ? "yes\n" : "no\n"};
  }
  if (const std::vector<NodeRecord> nodes = role_.known_nodes(); !nodes.empty()) {
    if (path == "/") return {.content_type = "text/html; charset=utf-8", .body = std::string(status_page)};
    if (path == "/cluster") return survey(nodes);
  }
  return {.status = 404, .body = "try /metrics, /health or /status\n"};
}

NodeStatus Presence::status() const {
  NodeStatus status = role_.status();
  const auto add_trouble = [&](const std::string& more) {
    if (!more.empty()) status.trouble += (status.trouble.empty() ? "" : "; and it ") + more;
  };
  add_trouble(environment_.network().trouble_with_names());
  if (is_refused_by_etcd_)
    add_trouble(
        "is refused by etcd, so no node can join; turn etcd's authentication off and its JSON gateway on");
  if (is_etcd_full_)
    add_trouble("finds etcd full, so no node can join; compact and defragment etcd, and disarm its alarm");
  status.name = self_.name;
  status.cluster = cluster_;
  status.version = version;
  const io::ProcessFigures process = environment_.process();
  status.pid = process.id;
  status.uptime_s = static_cast<uint64_t>(io::to_seconds(io::now() - started_));
  status.resident_bytes = process.resident_bytes;
  return status;
}

std::string Presence::metrics() const {
  PrometheusText text;
  MetricsVisitor& visitor = text;
  const std::string kind = to_string(self_.kind);
  visitor.gauge("node_ready", "1 if the node is up, 0 while it catches up",
                role_.status().state == NodeState::up, {{"node", self_.name}, {"kind", kind}});
  visitor.gauge("node_info", "Always 1", 1, {{"version", version}});
  visitor.gauge("node_uptime_seconds", "Since the process started", io::to_seconds(io::now() - started_));
  visitor.gauge("node_resident_bytes", "Memory that the process holds",
                static_cast<double>(environment_.process().resident_bytes));
  visitor.gauge("etcd_reachable", "1 if the last attempt to register succeeded, and etcd is not full",
                registered_ && !is_etcd_full_);
  for (const auto& [file, expiry] : io::certificate_expiries()) {
    visitor.gauge("certificate_expiry_timestamp_seconds",
                  "When the first certificate in this file expires, as the node last read it, in Unix time",
                  static_cast<double>(expiry.time_since_epoch().count()), {{"file", file}});
  }
  if (self_.kind == NodeKind::database) {
    visitor.gauge("last_backup_timestamp_seconds",
                  "The Unix time as of which the newest backup holds the database, or 0 if none is known",
                  static_cast<double>(last_backup_.time().time_since_epoch().count()));
  }
  role_.report(visitor);
  return text.text();
}

}  // namespace spillway::cluster
