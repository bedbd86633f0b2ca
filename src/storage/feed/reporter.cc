#include "storage/feed/reporter.h"

#include <algorithm>
#include <ranges>

namespace spillway::storage {
namespace {

constexpr io::Duration longest_call = std::chrono::seconds(1);
constexpr io::Duration late = std::chrono::milliseconds(100);

}  // namespace

void Reporter::set_seeds(std::vector<io::Address> seeds) {
  if (std::exchange(seeds_, std::move(seeds)) != seeds_) start_reporting();
}

std::vector<io::Address> Reporter::keepers() const {
  std::set<io::Address> keepers(seeds_.begin(), seeds_.end());
  for (const auto& [keeper, contact] : contacts_) keepers.insert(contact.named.begin(), contact.named.end());
  keepers.erase(options_.self.address);
  return {keepers.begin(), keepers.end()};
}

std::vector<io::Address> Reporter::responsive_keepers() const {
  std::vector<io::Address> responsive;
  for (const auto& [keeper, contact] : contacts_) {
    if (io::now() - contact.answered_at < options_.report_interval + late) responsive.push_back(keeper);
  }
  return responsive.empty() ? keepers() : responsive;
}

bool Reporter::has_heard_majority_within(io::Duration time) const {
  const auto is_heard = [&](const io::Address& keeper) {
    const auto contact = contacts_.find(keeper);
    return contact != contacts_.end() && contact->second.has_answered &&
           io::now() - contact->second.answered_at < time;
  };
  return std::ranges::any_of(contacts_, [&](const auto& entry) {
    const std::vector<io::Address>& peers = entry.second.named;
    const bool is_member = !peers.empty() || contacts_.size() == 1;  // One with an empty disk names nobody.
    return is_member && is_heard(entry.first) &&
           2 * (1 + std::ranges::count_if(peers, is_heard)) > 1 + std::ssize(peers);
  });
}

std::string Reporter::zone_of(const io::Address& keeper) const {
  const auto contact = contacts_.find(keeper);
  return contact == contacts_.end() ? "" : contact->second.zone;
}

Lsn Reporter::foremost_position() const {
  Lsn foremost{};
  for (const auto& [keeper, contact] : contacts_) foremost = std::max(foremost, contact.applied);
  return foremost;
}

std::optional<uint64_t> Reporter::least_log_limit_bytes() const {
  if (log_limits_.empty()) return std::nullopt;
  return std::ranges::min(log_limits_ | std::views::values);
}

void Reporter::start_reporting() {
  for (const io::Address& keeper : keepers()) {
    if (!contacts_.try_emplace(keeper).second) continue;
    tasks_.spawn_on(options_.first_worker, [this, keeper] { keep_reporting(keeper); });
  }
}

void Reporter::keep_reporting(const io::Address& keeper) {
  KeeperLink link(environment_, options_.cluster, keeper);
  while (std::ranges::count(keepers(), keeper) > 0) {
    // A keeper that is silent keeps its say, so that the others are not forgotten with it.
    if (Result<KeeperList> named = link.report(report_, io::after(longest_call)); named.ok()) {
      contacts_[keeper] = {.named = std::move(named->keepers),
                           .zone = std::move(named->zone),
                           .applied = named->applied,
                           .has_answered = true};
      start_reporting();
      if (options_.self.role == StoreRole::pages_only) log_limits_[keeper] = named->log_limit_bytes;
    }
    if (!io::sleep_for(options_.report_interval).ok()) return;
  }
  contacts_.erase(keeper);
  log_limits_.erase(keeper);
}

}  // namespace spillway::storage
