#include "cli/admin/status.h"

#include <fmt/color.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <map>

#include "cli/local/process.h"
#include "cluster/monitor/outlook.h"

namespace spillway::cli {
namespace {

using cluster::Finding;
using cluster::Json;
using cluster::NodeKind;
using cluster::NodeState;
using cluster::Survey;

std::string paint(std::string_view text, NodeState state, bool in_colour) {
  using fmt::terminal_color;
  if (!in_colour) return std::string(text);
  if (state == NodeState::up) return fmt::format(fg(terminal_color::green), "{}", text);
  return fmt::format(fg(state == NodeState::down ? terminal_color::red : terminal_color::yellow), "{}", text);
}

std::string format_holding(const Finding& node) {
  if (node.is_primary) return format_size(node.status.counters.local_cache_bytes) + " cached";
  if (node.record.kind == NodeKind::gateway) return fmt::format("{} clients", node.status.clients);
  if (node.record.kind == NodeKind::storage) {
    return format_size(node.status.held_bytes) + (node.record.keeps_log ? " on disk" : " on disk, no log");
  }
  if (node.record.kind != NodeKind::memory || node.record.capacity_bytes == 0) return "";
  constexpr size_t width = 10;
  const size_t filled = std::min(
      width, (node.status.held_bytes * width + node.record.capacity_bytes / 2) / node.record.capacity_bytes);
  return fmt::format("[{:#<{}}{:.<{}}] {} of {}", "", filled, "", width - filled,
                     format_size(node.status.held_bytes), format_size(node.record.capacity_bytes));
}

std::string format_verdict(const Survey& survey, bool in_colour) {
  if (!survey.is_serving()) {
    return fmt::format("{}: {}.\n", paint("Not serving", NodeState::down, in_colour),
                       survey.primary() == nullptr ? "no database node leads"
                                                   : "the primary has no majority of the storage nodes");
  }
  const std::string leader =
      fmt::format("{} leads in epoch {}", survey.primary()->record.name, survey.primary()->status.epoch);
  const auto troubled = std::ranges::count_if(survey.nodes, std::not_fn(&Finding::is_well));
  if (survey.health() == cluster::ClusterHealth::healthy) {
    return fmt::format("{}: {}.\n", paint("Healthy", NodeState::up, in_colour), leader);
  }
  if (!survey.blockages().empty()) {
    return fmt::format("{}: {}, and transactions are blocked.\n",
                       paint("Degraded", NodeState::catching_up, in_colour), leader);
  }
  if (troubled == 0) {
    return fmt::format("{}: {}, and work is outstanding.\n",
                       paint("Degraded", NodeState::catching_up, in_colour), leader);
  }
  return fmt::format("{}: {}, and {} of {} nodes {} not well.\n",
                     paint("Degraded", NodeState::catching_up, in_colour), leader, troubled,
                     survey.nodes.size(), troubled == 1 ? "is" : "are");
}

std::string format_troubles(const Survey& survey, bool in_colour) {
  std::string lines;
  for (const std::string& blockage : survey.blockages()) lines += fmt::format("  {}.\n", blockage);
  for (const Finding& node : survey.nodes) {
    if (node.status.trouble.empty()) continue;
    lines += fmt::format("  {} {}.\n", paint(node.record.name, NodeState::catching_up, in_colour),
                         node.status.trouble);
  }
  for (const std::string& work : survey.outstanding_work()) lines += fmt::format("  {}.\n", work);
  return lines;
}

// During an upgrade, it names the nodes that are behind or ahead of the primary.
std::string format_versions(const Survey& survey) {
  const std::string& leading = survey.primary()->status.version;
  std::map<std::string, std::vector<std::string>> others;
  for (const Finding& node : survey.nodes) {
    if (!node.status.version.empty() && node.status.version != leading) {
      others[node.status.version].push_back(node.record.name);
    }
  }
  std::string line = "Version  " + leading;
  for (const auto& [version, names] : others) {
    line += fmt::format("; {} on {}", version, fmt::join(names, ", "));
  }
  return line + "\n";
}

std::string format_counters(const cluster::NodeStatus& primary) {
  const Statistics& counters = primary.counters;
  const uint64_t reads =
      std::max<uint64_t>(1, counters.local_hits + counters.remote_reads + counters.storage_reads);
  const auto percent = [&](uint64_t part) {
    return 100.0 * static_cast<double>(part) / static_cast<double>(reads);
  };
  const std::string recent = primary.commit_p99_ms == 0
                                 ? "none in the last second"
                                 : fmt::format("p99 {:.2f} ms in the last second", primary.commit_p99_ms);
  return fmt::format("\nData     {}\n", format_size(counters.data_bytes)) +
         fmt::format(
             "Reads    {:.1f}% local cache, {:.1f}% memory nodes, {:.1f}% storage; {} stale copies refused\n",
             percent(counters.local_hits), percent(counters.remote_reads), percent(counters.storage_reads),
             counters.remote_copies_rejected) +
         fmt::format("Commits  {}; {}\n", counters.commits, recent) +
         fmt::format("Log      {} kept, {} past the checkpoint\n", format_size(counters.log_bytes),
                     format_size(counters.checkpoint_lag_bytes));
}

// A frozen node cannot tell its pid, and etcd never does.
Result<Survey> survey_with_pids(Target& target) {
  ASSIGN_OR_RETURN(Survey survey, target.survey(io::Duration::zero()));
  if (target.local() == nullptr) return survey;
  for (Finding& node : survey.nodes) {
    node.status.pid = Process(target.local()->directory(), node.record.name).pid().value_or(0);
  }
  return survey;
}

}  // namespace

std::string format_table(const Survey& survey, bool in_colour) {
  size_t name_width = 4;
  for (const Finding& node : survey.nodes) name_width = std::max(name_width, node.record.name.size());
  size_t zone_width = 0;
  for (const Finding& node : survey.nodes) zone_width = std::max(zone_width, node.record.zone.size());
  const auto zone_cell = [&](std::string_view zone) {
    return zone_width == 0 ? "" : fmt::format("{:{}}  ", zone, std::max<size_t>(zone_width, 4));
  };
  std::string table = format_verdict(survey, in_colour) + format_troubles(survey, in_colour) + "\n";
  const auto add_row = [&](const auto&... cells) {
    table += fmt::format("{1:{0}}  {2:7}  {3}  {4}{5:21}  {6:>7}  {7:>7}  {8}", name_width, cells...);
    table.erase(table.find_last_not_of(' ') + 1) += '\n';
  };
  add_row("NODE", "ROLE", "STATE      ", zone_cell("ZONE"), "ADDRESS", "PID", "UPTIME", "HOLDS");
  for (const Finding& node : survey.nodes) {
    const bool tells = node.status.state != NodeState::down && node.record.kind != NodeKind::etcd;
    const io::Address address = node.record.clients.port != 0        ? node.record.address_for_clients()
                                : node.record.kind == NodeKind::etcd ? node.record.monitor
                                                                     : node.record.address;
    add_row(node.record.name, node.role(),
            paint(fmt::format("{:11}", to_string(node.status.state)), node.status.state, in_colour),
            zone_cell(node.record.zone), address, node.status.pid != 0 ? std::to_string(node.status.pid) : "",
            tells ? format_seconds(node.status.uptime_s) : "", tells ? format_holding(node) : "");
  }
  if (survey.primary() == nullptr) return table;
  const cluster::Outlook outlook(survey);
  table += format_counters(survey.primary()->status) +
           fmt::format("Hot set  {}\nGrowth   {}\n", outlook.describe_hot_set(), outlook.describe_growth());
  for (const std::string& slot : outlook.describe_slots()) table += fmt::format("Slot     {}\n", slot);
  if (const std::string& why = survey.primary()->status.handover; !why.empty())
    table += fmt::format("Handover {}\n", why);
  for (const std::string& note : survey.primary()->status.notes)
    table += fmt::format("Note     The {}.\n", note);
  return table + format_versions(survey);
}

Status print_status(Target& target) {
  ASSIGN_OR_RETURN(const Survey survey, survey_with_pids(target));
  fmt::print("{}", format_table(survey, isatty(STDOUT_FILENO) != 0));
  if (survey.primary() != nullptr) fmt::print("Watch    http://{}/\n", survey.primary()->record.monitor);
  return {};
}

Status print_status_as_json(Target& target) {
  ASSIGN_OR_RETURN(const Survey survey, survey_with_pids(target));
  Json json = describe(survey);
  if (const Manifest* manifest = target.local()) {
    ASSIGN_OR_RETURN(json["dsn"], manifest->connection_string());
    ASSIGN_OR_RETURN(json["read_dsn"], manifest->read_connection_string());
    ASSIGN_OR_RETURN(json["gateway_dsn"], manifest->gateway_connection_string());
    for (Json& node : json["nodes"]) {
      if (node["role"] == "storage" || node["role"] == "etcd") {
        node["data_dir"] = manifest->path(node["name"].get<std::string>());
      }
    }
  } else {
    std::vector<cluster::NodeRecord> databases;
    std::vector<cluster::NodeRecord> gateways;
    for (const Finding& node : survey.nodes) {
      if (node.record.kind == NodeKind::database) databases.push_back(node.record);
      if (node.record.kind == NodeKind::gateway) gateways.push_back(node.record);
    }
    json["dsn"] = cluster::connection_string(databases);
    json["read_dsn"] = cluster::read_connection_string(databases);
    json["gateway_dsn"] = cluster::gateway_connection_string(gateways);
  }
  if (json["gateway_dsn"] == "") json["gateway_dsn"] = nullptr;
  fmt::print("{}\n", cluster::to_text(json, 2));
  return {};
}

}  // namespace spillway::cli
