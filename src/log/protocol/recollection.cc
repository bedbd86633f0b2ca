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

}  // namespace

std::string Recollection::find_what_they_lack(const Membership& shown,
                                              std::span<const Ballot* const> ballots) const {
  // One that has only its seat left shows an epoch of which it has no log.
  const auto has_only_a_seat = [](const Ballot* one) {
    return one->report.standing == Standing::incomplete && one->report.adopted < one->membership.epoch;
  };
  if (std::ranges::any_of(ballots, has_only_a_seat)) {
    std::vector<const Ballot*> others(ballots.begin(), ballots.end());
    std::erase_if(others, has_only_a_seat);
    Membership theirs;
    for (const Ballot* one : others) {
      if (one->membership.is_newer_than(theirs)) theirs = one->membership;
    }
    return find_what_they_lack(theirs, others);
  }
  // RL3. A later epoch alone gives nothing up: old copies adopt that of a running writer, without its log.
  const auto continues_it = [&](const Ballot* one) {
    return one->membership.epoch == shown.epoch && one->lineage.includes(durable);
  };
  if (keepers.epoch < shown.epoch && std::ranges::none_of(ballots, continues_it)) return {};
  if (has_missed_a_replacement(shown, keepers))
    return fmt::format("the log has moved to {}", fmt::join(keepers.voting_members(), ", "));
  if (keepers.epoch > shown.epoch &&
      std::ranges::none_of(ballots, [&](const Ballot* one) { return one->report.promised >= keepers.epoch; }))
    return fmt::format("the log has reached epoch {}", keepers.epoch);
  if (std::ranges::none_of(ballots, [&](const Ballot* one) { return one->holds(durable); }))
    return fmt::format("the log has reached position {}", durable.position);
  return {};
}

}  // namespace spillway::log
