#include "log/protocol/recollection.h"

#include <fmt/format.h>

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

}  // namespace spillway::log
