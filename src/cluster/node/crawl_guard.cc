#include "cluster/node/crawl_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "cluster/node/control.h"

namespace spillway::cluster {
namespace {

constexpr io::Duration trial_time_limit = std::chrono::seconds(3);

struct Rival {
  NodeRecord node;
  std::unique_ptr<io::Channel> channel;  // Null if it has not answered.
};

// Zero if it does not say.
double share_of(io::Channel& standby) {
  const Result<std::string> answer =
      send_request(standby, {.kind = ControlKind::trial}, io::after(trial_time_limit));
  return answer.ok() ? std::strtod(answer->c_str(), nullptr) : 0;
}

}  // namespace

CrawlGuard::CrawlGuard(io::Environment& environment, ClusterId cluster, Node node)
    : environment_(environment),
      cluster_(cluster),
      node_(std::move(node)),
      processor_(environment),
      tasks_(environment) {
  tasks_.spawn(
      [this] {
        while (!io::is_cancelled()) watch();
      },
      io::StackSize::large);
}

Result<std::string> CrawlGuard::stand_trial() {
  if (policy_.is_resting(io::now())) return error(Code::unavailable, "it has lately crawled as the primary");
  return fmt::format("{:.3f}", processor_.hold_trial());
}

void CrawlGuard::watch() {
  std::vector<Rival> rivals;
  io::TaskGroup calls(environment_);
  const std::optional<double> own = processor_.watch([&] {
    for (const NodeRecord& standby : node_.standbys()) rivals.push_back({standby, nullptr});
    for (Rival& rival : rivals) {
      calls.spawn(
          [this, &rival] {
            auto channel = open_control(environment_, cluster_, rival.node.address);
            if (channel.ok()) rival.channel = std::move(*channel);
          },
          io::StackSize::large);
    }
  });
  if (!own) calls.cancel();
  calls.join();

  double best_share = 0;
  NodeRecord best;
  for (const Rival& rival : rivals) {  // One at a time, since they may share a machine.
    const double share = own && rival.channel ? share_of(*rival.channel) : 0;
    if (share <= best_share) continue;
    best_share = share;
    best = rival.node;
  }
  if (!policy_.should_hand_over(own, best_share) || node_.standbys().empty()) return;
  spdlog::warn(
      "handing over to {}, which gets {:.0f}% of the processor time that it asks for; this node gets {:.0f}%",
      best.name, 100 * best_share, 100 * own.value_or(0));
  const Result<std::string> outcome = node_.hand_over(best);
  if (node_.standbys().empty()) policy_.note_handover(io::now());
  if (!outcome.ok()) spdlog::warn("could not hand over: {}", outcome.status());
}

}  // namespace spillway::cluster
