#include "cluster/registry/watcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace spillway::cluster {
namespace {

constexpr io::Duration interval = std::chrono::milliseconds(300);
constexpr io::Duration longest_save = std::chrono::seconds(3);
constexpr io::Duration time_between_saves_of_durable = std::chrono::seconds(1);
// A node's start waits for one look, and a takeover for a fresh claim.
constexpr size_t most_put_back_at_once = 32;

Roster load_roster(io::Disk& disk, const std::string& path) {
  const Result<std::string> text = disk.read_file(path);
  const Result<Roster> roster = read_json(text.ok() ? *text : "", path, [](const Json& json) {
    return json.contains("version") ? json.get<Roster>() : upgrade_roster(json);
  });
  return roster.ok() ? *roster : Roster{};
}

std::string to_file(const Roster& roster) {
  Json json = roster;
  json["version"] = roster_version;
  return to_text(json, 2);
}

}  // namespace

Status Watcher::check_format(io::Disk& disk, const std::string& roster_path) {
  const Result<std::string> text = disk.read_file(roster_path);
  const Result<int> version = read_json(text.ok() ? *text : "", roster_path,
                                        [](const Json& json) { return json.value("version", 1); });
  if (!version.ok() || *version <= roster_version) return {};
  return error(Code::invalid_argument, "{} has format version {}, and this program reads only up to {}",
               roster_path, *version, roster_version);
}

Watcher::Watcher(io::Environment& environment, Registry& registry, std::string roster_path, ClusterId cluster)
    : environment_(environment),
      registry_(registry),
      roster_path_(std::move(roster_path)),
      roster_(load_roster(environment.disk(), roster_path_)),
      saved_roster_(roster_),
      tasks_(environment) {
  roster_.move_to(cluster);
  durable_ = roster_.durable;
  tasks_.spawn([this] { keep_saving(); });
  look();
  save_within(longest_save).ignore();
  tasks_.spawn([this] {
    while (io::sleep_for(interval).ok()) look();
  });
}

void Watcher::look() {
  if (!refresh_claim().ok() || !refresh_roster().ok()) claim_.reset();
  if (claim_) refresh_keepers().ignore();
  if (roster_ != saved_roster_) save_soon();
  if (claim_) post_notices().ignore();
}

Status Watcher::refresh_claim() {
  ASSIGN_OR_RETURN(const Claim claim, registry_.read_claim());
  claim_ = claim;
  if (claim.epoch >= own_claim_.epoch) return {};
  return registry_.replace_claim(claim, own_claim_.holder, own_claim_.epoch).status();
}

Status Watcher::refresh_keepers() {
  ASSIGN_OR_RETURN(const log::MembershipRecord::Entry entry, registry_.read_membership());
  if (!entry.membership.voters.empty()) recorded_ = entry.recollection();
  return {};
}

// Whoever had the proof may fall silent again. From now on this node has it, across restarts too.
Status Watcher::check_against(const log::Recollection& known, const log::Membership& keepers,
                              const log::Lineage& lineage) {
  const std::string fork = known.find_fork(keepers, lineage);
  if (fork.empty()) return {};
  noted_log_.reset();
  if (recollection().find_fork(keepers, lineage).empty()) {
    roster_.keepers = known.keepers;
    roster_.keepers.signature.clear();
    roster_.durable = durable_ = known.durable;
    roster_.overrides = known.overrides;
    save_soon();
  }
  return error(Code::fenced, "{}, and the log that this node has been using lacks that", fork);
}

Status Watcher::note_log(log::Membership keepers, const log::Lineage& lineage) {
  RETURN_IF_ERROR(check_against(recollection(), keepers, lineage));
  RETURN_IF_ERROR(check_against(recorded_, keepers, lineage));
  noted_log_ = {.history = lineage.history, .timeline = lineage.current()};
  keepers.signature.clear();
  std::vector<log::TimelineId> overrides = lineage.overrides();
  // The new writer may be of another history (RL3).
  const bool is_point_void = keepers.epoch != roster_.keepers.epoch || !lineage.includes(durable_);
  if (!is_point_void && keepers == roster_.keepers && overrides == roster_.overrides) return {};
  if (is_point_void) roster_.durable = durable_ = {};
  roster_.keepers = std::move(keepers);
  roster_.overrides = std::move(overrides);
  roster_.seeds.clear();
  save_soon();
  return {};
}

void Watcher::note_durable(log::TimelinePoint point) {
  if (!noted_log_ || point.timeline != noted_log_->timeline) return;
  point.history = noted_log_->history;
  durable_ = point;
  if (point.timeline == roster_.durable.timeline && io::now() < next_save_of_durable_) return;
  next_save_of_durable_ = io::after(time_between_saves_of_durable);
  roster_.durable = point;
  save_soon();
}

void Watcher::note_intents(const std::map<std::string, Intent>& intents) {
  for (const auto& [name, intent] : intents) {
    if (roster_.intent_for(name) != intent) roster_.intents[name] = intent;
  }
}

Status Watcher::note_removal(const std::string& name) {
  roster_.intents[name] = Intent::remove;
  Status saved = save_within(longest_save);
  post_notices().ignore();
  return saved;
}

void Watcher::let_lapse(const std::string& name) {
  uint64_t& forgotten_at = roster_.forgotten[name];
  forgotten_at = std::max(forgotten_at, announcement_time());
  if (const auto record = roster_.records.extract(name))  // That node's clock may have been ahead.
    forgotten_at = std::max(forgotten_at, record.mapped().announced_at);
  save_soon();
}

void Watcher::note_return(const NodeRecord& node) {
  if (roster_.forgotten.erase(node.name) > 0) roster_.merge({.records = {{node.name, node}}});
  std::erase(doubted_records_, node);
}

void Watcher::save_soon() {
  ++saves_asked_for_;
  saving_.notify();
}

Status Watcher::save_within(io::Duration patience) {
  save_soon();
  const uint64_t asked = saves_asked_for_;
  if (saving_.wait_until(io::after(patience), [&] { return saves_done_ >= asked; }).ok()) return last_save_;
  return error(Code::timed_out, "the disk of {} does not answer", roster_path_);
}

void Watcher::keep_saving() {
  // Unbounded: it waits for work.
  while (saving_.wait_until(io::no_deadline, [this] { return saves_done_ < saves_asked_for_; }).ok()) {
    const uint64_t asked = saves_asked_for_;
    Roster saving = roster_;
    last_save_ =
        saving == saved_roster_ ? Status() : environment_.disk().replace_file(roster_path_, to_file(saving));
    if (last_save_.ok()) {
      saved_roster_ = std::move(saving);
    } else if (!io::is_cancelled() && complaints_.allows()) {
      spdlog::warn("cannot save the roster, so a restart will need etcd: {}", last_save_);
    }
    saves_done_ = asked;
    saving_.notify();
  }
}

Status Watcher::post_notices() {
  for (const auto& [name, intent] : std::map(roster_.intents)) {
    const auto posted = posted_notices_.find(name);
    if (posted != posted_notices_.end() && posted->second == intent) continue;
    RETURN_IF_ERROR(registry_.post_notice(name, intent));
    // Nobody signs a removed node's record anew, so after a change of the secret it would pass for a forgery.
    if (intent == Intent::remove) RETURN_IF_ERROR(registry_.withdraw_if_void(name));
    posted_notices_[name] = intent;
  }
  return {};
}

Status Watcher::refresh_roster() {
  ASSIGN_OR_RETURN(Roster news, registry_.read_roster());
  doubted_records_.clear();
  std::erase_if(roster_.forgotten, [&](const auto& entry) {
    return news.records.contains(entry.first) && news.records.at(entry.first).announced_at > entry.second;
  });
  for (const auto& [name, forgotten_at] : roster_.forgotten) {
    if (auto record = news.records.extract(name)) doubted_records_.push_back(std::move(record.mapped()));
  }
  const Roster before = roster_;
  roster_.merge(news);
  // A node that is down cannot put its own record back, and the operator needs its name to replace it.
  std::vector<NodeRecord> missing = before.nodes();
  std::erase_if(missing, [&](const NodeRecord& node) { return news.records.contains(node.name); });
  std::ranges::partition(missing, [](const NodeRecord& node) { return node.kind != NodeKind::memory; });
  missing.resize(std::min(missing.size(), most_put_back_at_once));
  for (const NodeRecord& node : missing) {
    if (!roster_.forgotten.contains(node.name)) RETURN_IF_ERROR(registry_.remember(node));
  }
  return {};
}

}  // namespace spillway::cluster
