#include "log/protocol/roll_call.h"

#include <fmt/format.h>

#include "base/check.h"

namespace spillway::log {

bool RollCall::note(const io::Address& node, const Report& report) {
  CHECK(!is_alias(node, report));  // One keeper would count twice.
  const auto [entry, is_first] = answers_.try_emplace(node);
  const bool is_new = is_first || entry->second.incarnation != report.incarnation;
  entry->second = {report.incarnation, report.standing, std::min(report.round, round_)};
  if (is_new) {
    begin_round();
    counts_from_ = round_;
  }
  CHECK(!is_new || !counts(node));  // RC2.
  return is_new;
}

bool RollCall::is_alias(const io::Address& node, const Report& report) const {
  return std::ranges::any_of(answers_, [&](const auto& entry) {
    return entry.second.incarnation == report.incarnation && entry.first != node;
  });
}

const RollCall::Answer* RollCall::find(const io::Address& node) const {
  const auto entry = answers_.find(node);
  return entry != answers_.end() && entry->second.round >= counts_from_ ? &entry->second : nullptr;
}

size_t RollCall::count(const Members& members, Standing standing) const {
  return std::ranges::count_if(members, [&](const io::Address& node) {
    const Answer* answer = find(node);
    return answer != nullptr && answer->standing == standing;
  });
}

bool RollCall::is_proof_among(const Members& members) const {
  const size_t admitted = count(members, Standing::admitted);
  if (2 * admitted > members.size()) return true;
  const size_t incomplete = count(members, Standing::incomplete);
  CHECK(admitted + incomplete <= members.size());
  const bool everyone = admitted + count(members, Standing::restarted) + incomplete == members.size();
  return everyone && 2 * incomplete < members.size();
}

bool RollCall::is_proof(const Membership& membership) const {
  return is_proof_among(membership.voters) && (!membership.is_joint() || is_proof_among(membership.incoming));
}

std::string RollCall::explain(const Membership& membership) const {
  Members silent;
  Members restarted;
  Members incomplete;
  for (const io::Address& node : membership.voting_members()) {
    const Answer* answer = find(node);
    if (answer == nullptr) {
      silent.push_back(node);
    } else if (answer->standing != Standing::admitted) {
      (answer->standing == Standing::restarted ? restarted : incomplete).push_back(node);
    }
  }
  if (silent.empty()) {
    return fmt::format(
        "storage nodes {} have lost their data, and the others cannot prove that they hold "
        "every commit: bring back one of those disks, or restore a backup",
        fmt::join(incomplete, " and "));
  }
  const std::string needed = fmt::format("waiting for storage node {}", fmt::join(silent, " and "));
  restarted.insert(restarted.end(), incomplete.begin(), incomplete.end());
  if (restarted.empty()) return needed;
  return fmt::format("{}, which may hold commits that {} cannot vouch for after restarting", needed,
                     fmt::join(restarted, " and "));
}

}  // namespace spillway::log
