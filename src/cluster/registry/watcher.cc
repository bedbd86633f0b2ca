#include "cluster/registry/watcher.h"

#include <spdlog/spdlog.h>

#include <mutex>

namespace spillway::cluster {
namespace {

constexpr io::Duration interval = std::chrono::milliseconds(300);

Roster load_roster(io::Disk& disk, const std::string& path) {
  const Result<std::string> text = disk.read_file(path);
  const Result<Roster> roster = parse_json<Roster>(text.ok() ? *text : "", path);
  return roster.ok() ? *roster : Roster{};
}

}  // namespace

Watcher::Watcher(io::Environment& environment, Registry& registry, std::string roster_path)
    : environment_(environment),
      registry_(registry),
      roster_path_(std::move(roster_path)),
      roster_(load_roster(environment.disk(), roster_path_)),
      tasks_(environment) {
  look();
  tasks_.spawn([this] {
    while (io::sleep_for(interval).ok()) look();
  });
}

void Watcher::look() {
  if (!refresh_claim().ok() || !refresh_roster().ok()) claim_.reset();
}

Status Watcher::refresh_claim() {
  ASSIGN_OR_RETURN(const Claim claim, registry_.read_claim());
  claim_ = claim;
  if (claim.epoch >= own_claim_.epoch) return {};
  return registry_.replace_claim(claim, own_claim_.holder, own_claim_.epoch).status();
}

Status Watcher::note_removal(const std::string& name) {
  const std::lock_guard guard(changing_roster_);
  roster_.intents[name] = Intent::remove;
  return save_roster();
}

Status Watcher::save_roster() { return environment_.disk().replace_file(roster_path_, to_text(roster_, 2)); }

Status Watcher::refresh_roster() {
  const std::lock_guard guard(changing_roster_);
  ASSIGN_OR_RETURN(const Roster news, registry_.read_roster());
  const Roster before = roster_;
  roster_.merge(news);
  if (roster_ != before) {
    const Status saved = save_roster();
    if (!saved.ok()) spdlog::warn("cannot save the roster, so a restart will need etcd: {}", saved);
  }
  for (const auto& [name, intent] : before.intents) {
    if (news.intent_for(name) < intent) RETURN_IF_ERROR(registry_.set_intent(name, intent));
  }
  // A node that is down cannot put its own record back, and the operator needs its name to replace it.
  for (const NodeRecord& node : before.nodes()) {
    if (!news.records.contains(node.name)) RETURN_IF_ERROR(registry_.remember(node));
  }
  return {};
}

}  // namespace spillway::cluster
