#include "log/protocol/recollection.h"

#include <fmt/format.h>

#include <ranges>

#include "log/protocol/keeper_id.h"
#include "log/protocol/messages.h"

namespace spillway::log {
namespace {

// The step that retires a keeper may have reached nobody, but the joint one before it was committed (MB2).
// The addresses alone do not tell, since a later newcomer may have that of a former keeper.
bool has_missed_a_replacement(const Membership& shown, const Membership& known) {
  if (!known.is_newer_than(shown)) return false;
  if (known.voters == shown.incoming) return false;
  const auto is_retired = [&](const io::Address& seat) { return known.is_retired(shown.id_at(seat)); };
  return known.voters != shown.voters || std::ranges::any_of(shown.voters, is_retired);
}

bool has_lost_log(const Ballot* ballot) { return ballot->report.standing == Standing::incomplete; }

bool has_a_voter_among(const Membership& membership, std::span<const NodeId> ids) {
  return std::ranges::any_of(membership.voters, [&](const io::Address& seat) {
    return std::ranges::count(ids, membership.id_at(seat)) > 0;
  });
}

// The latest retirement may have reached no majority, and a later writer may then have undone it (AC6). A
// further step is taken only once it is committed (MB2).
std::span<const NodeId> retired_for_good(const Membership& membership) {
  const std::span<const NodeId> retired = membership.retired;
  return retired.empty() || membership.is_changing() ? retired : retired.first(retired.size() - 1);
}

// A log that is created or restored anew shares no directory with the one before.
bool share_a_directory(const Membership& known, const Membership& members) {
  const auto is_a_member = [&](NodeId id) {
    return std::ranges::any_of(members.ids | std::views::values,
                               [&](NodeId own) { return own == id || are_of_one_creation(own, id); });
  };
  return std::ranges::any_of(known.ids | std::views::values, is_a_member) ||
         std::ranges::any_of(known.retired, is_a_member);
}

}  // namespace

Membership newest_with_a_log(std::span<const Ballot* const> ballots) {
  Membership newest;
  for (const Ballot* one : ballots) {
    if (!has_lost_log(one) && one->membership.is_newer_than(newest)) newest = one->membership;
  }
  return newest;
}

std::string Recollection::find_what_they_lack(const Membership& shown,
                                              std::span<const Ballot* const> ballots) const {
  if (std::ranges::any_of(ballots, has_lost_log)) {  // RL4.
    std::vector<const Ballot*> others(ballots.begin(), ballots.end());
    std::erase_if(others, has_lost_log);
    return find_what_they_lack(newest_with_a_log(others), others);
  }
  // RL3. A later epoch alone gives nothing up: old copies adopt that of a running writer, without its log.
  const auto continues_it = [&](const Ballot* one) {
    return one->membership.epoch == shown.epoch && one->lineage.includes(durable);
  };
  if (keepers.epoch < shown.epoch && std::ranges::none_of(ballots, continues_it)) return {};
  if (has_missed_a_replacement(shown, keepers))
    return fmt::format("the log has moved to {}", fmt::join(keepers.voting_members(), ", "));
  const auto has_reached_epoch = [&](const Ballot* one) {
    return keepers.epoch <= (has_committed ? one->tip().epoch : one->report.promised);
  };
  if ((has_committed || keepers.epoch > shown.epoch) && std::ranges::none_of(ballots, has_reached_epoch))
    return fmt::format("the log has reached epoch {}", keepers.epoch);
  if (std::ranges::none_of(ballots, [&](const Ballot* one) { return one->holds(durable); }))
    return fmt::format("the log has reached position {}", durable.position);
  return {};
}

bool Recollection::is_overridden_by(std::span<const TimelineId> its_overrides) const {
  return !its_overrides.empty() && std::ranges::count(overrides, its_overrides.back()) == 0;
}

bool Recollection::is_of_history(const Membership& members, TimelineId history) const {
  return (durable.history != TimelineId{} && durable.history == history) ||
         share_a_directory(keepers, members);
}

bool Recollection::concerns(const Membership& members, const Lineage& lineage) const {
  // If the log of keepers that this one has retired has parted from it, that is the fork.
  return !is_overridden_by(lineage.overrides()) && !has_a_voter_among(keepers, members.retired) &&
         is_of_history(members, lineage.history);
}

std::string Recollection::find_fork(const Membership& members, const Lineage& lineage) const {
  if (is_overridden_by(lineage.overrides())) return {};
  if (has_a_voter_among(members, retired_for_good(keepers)))
    return fmt::format("the log has moved to {}", fmt::join(keepers.voting_members(), ", "));
  // A point on a timeline that has been forgotten was not abandoned.
  if (!concerns(members, lineage) || durable.position <= lineage.timelines.front().start ||
      lineage.includes(durable))
    return {};
  return fmt::format("the log has reached position {} at {}", durable.position,
                     fmt::join(keepers.voting_members(), ", "));
}

}  // namespace spillway::log
