#include "cluster/node/crawl_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>

namespace spillway::cluster {
namespace {

constexpr io::Duration trial_time_limit = std::chrono::seconds(3);
constexpr io::Duration time_to_take_over = std::chrono::seconds(10);

}  // namespace

CrawlGuard::CrawlGuard(io::Environment& environment, ClusterId cluster,
                       std::function<double()> simulated_share)
    : environment_(environment),
      cluster_(cluster),
      processor_(environment, std::move(simulated_share)),
      tasks_(environment) {
  tasks_.spawn_on(
      io::reserved_worker_index,
      [this] {
        while (!io::is_cancelled()) watch();
      },
      io::StackSize::large);
}

void CrawlGuard::set_standbys(std::vector<NodeRecord> standbys) {
  const std::lock_guard lock(latch_);
  standbys_.swap(standbys);
}

std::vector<NodeRecord> CrawlGuard::standbys() const {
  const std::lock_guard lock(latch_);
  return standbys_;
}

Result<std::string> CrawlGuard::stand_trial() {
  if (const std::lock_guard lock(latch_); policy_.is_resting(io::now()))
    return error(Code::unavailable, "it has lately crawled as the primary");
  return fmt::format("{:.3f}", processor_.hold_trial());
}

void CrawlGuard::watch() {
  const std::optional<double> own = processor_.watch();
  if (!own) challenger_ = {};
  const double challengers = own ? find_challenger(*own) : 0;
  {
    const std::lock_guard lock(latch_);
    policy_.note_leading_well(!own && !standbys_.empty(), io::now());
    if (!policy_.should_hand_over(own, challengers)) return;
  }
  spdlog::warn(
      "handing over to {}, which gets {:.0f}% of the processor time that it asks for; this node gets {:.0f}%",
      challenger_.name, 100 * challengers, 100 * own.value_or(0));
  const Status appointed = appoint_challenger();
  if (!appointed.ok()) spdlog::warn("could not hand over: {}", appointed);
  const std::lock_guard lock(latch_);
  if (appointed.ok() || standbys_.empty()) policy_.note_handover(io::now());
}

// Returns its share, or zero if there is none. They stand trial one at a time, since they may share a
// machine.
double CrawlGuard::find_challenger(double own_share) {
  std::vector<NodeRecord> nodes = standbys();
  std::ranges::partition(nodes, [&](const NodeRecord& node) { return node.name == challenger_.name; });
  for (const NodeRecord& node : nodes) {
    const Result<std::string> answer = ask(node, ControlKind::trial, trial_time_limit);
    const double share = answer.ok() ? std::strtod(answer->c_str(), nullptr) : 0;
    if (!CrawlPolicy::outdoes(share, own_share) || !ask(node, ControlKind::probe, trial_time_limit).ok())
      continue;
    challenger_ = node;
    return share;
  }
  return 0;
}

Status CrawlGuard::appoint_challenger() {
  if (standbys().empty()) return error(Code::fenced, "this node no longer leads");
  return ask(challenger_, ControlKind::take_over, time_to_take_over).status();
}

Result<std::string> CrawlGuard::ask(const NodeRecord& standby, ControlKind kind, io::Duration limit) {
  ASSIGN_OR_RETURN(const auto channel, open_control(environment_, cluster_, standby.address));
  return send_request(*channel, {.kind = kind, .successor = standby.name}, io::after(limit));
}

}  // namespace spillway::cluster
