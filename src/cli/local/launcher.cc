#include "cli/local/launcher.h"

#include <algorithm>
#include <csignal>

#include "cli/local/command_line.h"
#include "cli/local/process.h"
#include "cli/node/run_node.h"

namespace spillway::cli {
namespace {

using namespace std::chrono_literals;
using cluster::NodeKind;
using cluster::NodeRecord;
using cluster::NodeState;
using cluster::Survey;

constexpr io::Duration poll_interval = 20ms;
constexpr io::Duration survey_time_limit = 1s;
constexpr io::Duration start_time_limit = 60s;
constexpr io::Duration settle_time_limit = 3s;
constexpr io::Duration stop_time_limit = 20s;
// A process that exits lets go of its locks one after another, and closing other files may come between.
constexpr io::Duration exit_time_limit = 10s;

Process process_of(const Manifest& manifest, const NodeRecord& node) {
  return {manifest.directory(), node.name};
}

bool is_any_running(const Manifest& manifest, const std::vector<NodeRecord>& nodes) {
  return std::ranges::any_of(nodes,
                             [&](const NodeRecord& node) { return process_of(manifest, node).is_running(); });
}

Status check_service(const Survey& survey) {
  if (survey.is_serving()) return {};
  return error(Code::unavailable, "the database takes no transactions, for want of {}; see `spillway status`",
               survey.primary() == nullptr ? "a primary" : "storage nodes");
}

bool signal_and_wait(const Manifest& manifest, const std::vector<NodeRecord>& nodes, int signal) {
  for (const NodeRecord& node : nodes) process_of(manifest, node).send(signal);
  const io::Deadline deadline = io::after(stop_time_limit);
  while (is_any_running(manifest, nodes)) {
    if (io::now() > deadline || !io::sleep_for(poll_interval).ok()) return false;
  }
  return true;
}

}  // namespace

Status Launcher::start(const std::vector<NodeRecord>& nodes) {
  RETURN_IF_ERROR(environment_.disk().create_directories(manifest_.path("run")));
  RETURN_IF_ERROR(environment_.disk().create_directories(manifest_.path("logs")));
  RETURN_IF_ERROR(write_settings_file(environment_.disk(), manifest_));
  RETURN_IF_ERROR(start_missing(nodes));
  RETURN_IF_ERROR(poll(nodes, start_time_limit, [&](const Survey& survey) -> Status {
    // A node that was killed a moment ago may have seemed to be running.
    RETURN_IF_ERROR(start_missing(nodes));
    for (const auto& [record, status, is_primary] : survey.nodes) {
      if (status.state == NodeState::down && started_.contains(record.name) && check_started(record).ok()) {
        return error(Code::unavailable, "{} does not answer; see {}", record.name,
                     process_of(manifest_, record).log_path());
      }
    }
    return {};
  }));
  for (const NodeRecord& node : nodes) RETURN_IF_ERROR(check_started(node));
  return {};
}

Status Launcher::wait_for_service(io::Duration time_limit) {
  return poll(manifest_.nodes(), time_limit, [&](const Survey& survey) -> Status {
    RETURN_IF_ERROR(start_missing(manifest_.nodes()));
    return check_service(survey);
  });
}

void Launcher::let_settle() {
  poll(manifest_.nodes(), settle_time_limit, [&](const Survey& survey) -> Status {
    RETURN_IF_ERROR(check_service(survey));
    const auto& links = survey.primary()->status.memory_links;
    for (const auto& [record, status, is_primary] : survey.nodes) {
      const auto is_in_use = [&](const cluster::MemoryLink& link) {
        return link.name == record.name && link.answers;
      };
      // If etcd died now, a standby that had not heard of the memory nodes would take over without them.
      const bool knows_all =
          record.kind != NodeKind::database || status.roster_size >= survey.primary()->status.roster_size;
      const bool is_settled = record.kind == NodeKind::memory
                                  ? std::ranges::any_of(links, is_in_use)
                                  : status.state == NodeState::up && status.trouble.empty() && knows_all;
      if (!is_settled && started_.contains(record.name)) return {Code::unavailable, record.name};
    }
    return {};
  }).ignore();
}

Status Launcher::start_missing(const std::vector<NodeRecord>& nodes) {
  for (const NodeRecord& node : nodes) {
    if (started_.contains(node.name)) continue;
    std::vector<std::string> words = command_line_for(manifest_, node);
    if (trusts_disks_ && node.is_keeper()) words.emplace_back("--trust-disk");
    ASSIGN_OR_RETURN(const bool started, process_of(manifest_, node).start(words));
    if (started) started_.insert(node.name);
  }
  return {};
}

Status Launcher::check_started(const NodeRecord& node) const {
  const Process process = process_of(manifest_, node);
  if (!started_.contains(node.name) || process.is_running()) return {};
  return error(Code::unavailable, "{} has exited. The last line of {}:\n  {}", node.name, process.log_path(),
               process.last_log_line());
}

Status Launcher::poll(const std::vector<NodeRecord>& nodes, io::Duration time_limit,
                      const std::function<Status(const Survey&)>& check) {
  const io::Deadline deadline = io::after(time_limit);
  while (true) {
    Status status = check(
        cluster::take_survey(environment_, nodes, io::after(survey_time_limit), manifest_.access().cluster));
    if (status.ok() || io::now() > deadline) return status;
    RETURN_IF_ERROR(io::sleep_for(poll_interval));
  }
}

Status check_no_other_cluster_answers(io::Environment& environment, const Manifest& manifest) {
  const auto is_up = [&] {
    return is_any_running(manifest, manifest.nodes()) || has_running_process(manifest.directory());
  };
  if (is_up()) return {};
  const Survey survey =
      cluster::take_survey(environment, manifest.nodes(NodeKind::database), io::after(survey_time_limit));
  // Another command may have started this cluster meanwhile.
  if (is_up()) return {};
  for (const cluster::Finding& node : survey.nodes) {
    if (node.status.state == NodeState::down) continue;
    return error(Code::unavailable,
                 "{} is down, and another cluster has its ports (see http://{}/); stop that one first",
                 manifest.directory(), node.record.monitor);
  }
  return {};
}

// SIGINT, so that a primary does not hand over to a standby that is stopping too.
Status stop_nodes(const Manifest& manifest, const std::vector<NodeRecord>& nodes) {
  for (const NodeRecord& node : nodes) {
    if (const Process process = process_of(manifest, node);
        process.is_running() && !process.is_in_this_namespace()) {
      return error(Code::unavailable,
                   "{} runs in another container or on another machine; stop it from there", node.name);
    }
  }
  if (!signal_and_wait(manifest, nodes, SIGINT) && !signal_and_wait(manifest, nodes, SIGKILL))
    return error(Code::timed_out, "some processes of {} survive even SIGKILL", manifest.directory());
  if (!manifest.settings().keeps_memory) return {};
  for (const NodeRecord& node : nodes) {
    if (const Status freed = free_kept_memory(manifest.access().cluster, node.name); !freed.ok())
      fmt::print(stderr, "spillway: the pages of {} were not freed: {}\n", node.name, freed.message());
  }
  return {};
}

Status check_nothing_runs(const Manifest& manifest) {
  const io::Deadline deadline = io::after(exit_time_limit);
  while (has_running_process(manifest.directory())) {
    if (io::now() > deadline) {
      return error(
          Code::unavailable,
          "nodes of {0} are still running, and their pid files are gone from {1}. `spillway status` or "
          "`fuser -v {0}` lists them; stop them with `kill -INT`",
          manifest.directory(), manifest.path("run"));
    }
    RETURN_IF_ERROR(io::sleep_for(poll_interval));
  }
  return {};
}

}  // namespace spillway::cli
