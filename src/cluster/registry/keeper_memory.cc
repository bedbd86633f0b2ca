#include "cluster/registry/keeper_memory.h"

#include <algorithm>

#include "io/tasks/clock.h"

namespace spillway::cluster {

// Epochs will not do for a stamp, since a restore uses them again. The time only serves to outdo a stamp that
// this node has not heard of. If it fails to, the primary hears of that one and speaks again.
void KeeperMemory::set(const log::Members& voters, const std::optional<io::Address>& learner) {
  std::set<io::Address> present(voters.begin(), voters.end());
  if (learner) present.insert(*learner);
  if (present == members && voters.size() == voter_count) return;
  const auto now = static_cast<uint64_t>(io::wall_time().time_since_epoch().count());
  *this = {std::max(stamp + 1, now), voters.size(), std::move(present)};
}

bool KeeperMemory::agrees_with(const log::Members& voters) const {
  return voters.size() == voter_count &&
         std::ranges::all_of(voters, [&](const io::Address& node) { return members.contains(node); });
}

void KeeperMemory::merge(const KeeperMemory& news) {
  if (std::pair(news.stamp, news.voter_count) > std::pair(stamp, voter_count)) *this = news;
  if (news.stamp == stamp && news.voter_count == voter_count)
    members.insert(news.members.begin(), news.members.end());
}

}  // namespace spillway::cluster
