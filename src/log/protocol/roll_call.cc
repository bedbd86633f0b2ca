#include "log/protocol/roll_call.h"

#include <fmt/format.h>

#include "base/check.h"
#include "log/protocol/keeper_id.h"

namespace spillway::log {
namespace {

// MB1.
bool holds_for_each_set(const Membership& membership, const auto& holds_for) {
  return holds_for(membership.voters) && (!membership.is_joint() || holds_for(membership.incoming));
}

}  // namespace

bool RollCall::note(const io::Address& node, const Report& report) {
  CHECK(!is_alias(node, report));  // One keeper would count twice.
  const auto [entry, is_first] = answers_.try_emplace(node);
  const bool is_new = is_first || entry->second.incarnation != report.incarnation;
  entry->second = {report.incarnation, report.standing, report.id, std::min(report.round, round_),
                   report.adopted == Epoch{} && report.standing != Standing::incomplete};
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

bool RollCall::are_most_admitted(const Members& members) const {
  return 2 * count(members, Standing::admitted) > members.size();
}

bool RollCall::has_everyone(const Members& members) const {
  return std::ranges::all_of(members, [&](const io::Address& node) { return counts(node); }) &&
         2 * count(members, Standing::incomplete) < members.size();
}

// Example: A, B and C have become A, D and E, and C has missed it all. B is emptied, as retired keepers are,
// and A comes back with an old disk. All three addresses answer, and none knows better. But B's id is new.
bool RollCall::is_member_itself(const io::Address& seat, const Membership& membership) const {
  const Answer& answer = *find(seat);
  const NodeId id = membership.id_at(seat);
  if (id == no_node) return answer.standing != Standing::incomplete;
  // A copy from before its first start has drawn the second half of its id again.
  return answer.id == id || (answer.is_as_created && are_of_one_creation(answer.id, id));
}

bool RollCall::is_proof(const Membership& membership) const {
  const auto is_itself = [&](const io::Address& seat) { return is_member_itself(seat, membership); };
  return holds_for_each_set(membership, [&](const Members& members) {
    return are_most_admitted(members) || (has_everyone(members) && std::ranges::all_of(members, is_itself));
  });
}

bool RollCall::has_admitted_majority(const Membership& membership) const {
  return holds_for_each_set(membership, [&](const Members& members) { return are_most_admitted(members); });
}

bool RollCall::is_proof_by_address(const Membership& membership) const {
  return holds_for_each_set(membership, [&](const Members& members) {
    return are_most_admitted(members) || has_everyone(members);
  });
}

std::string RollCall::explain(const Membership& membership) const {
  if (is_proof_by_address(membership) && !is_proof(membership)) {
    Members others = membership.voting_members();
    std::erase_if(
        others, [&](const io::Address& seat) { return !counts(seat) || is_member_itself(seat, membership); });
    const bool do_the_rest_suffice =
        membership.majority([&](const io::Address& seat) { return !includes(others, seat); });
    return fmt::format(
        "storage node {} has another directory than it had, or its file log/control was damaged, and too few "
        "others have kept running, so these may be former keepers, or old copies. If its disk is missing, "
        "bring it back. Or, if you are sure that the others have their latest disks, start {} with "
        "--trust-disk, and then remove the file remove-to-trust-disk from their directories",
        fmt::join(others, " and "), do_the_rest_suffice ? "them" : "all keepers");
  }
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
  return fmt::format(
      "{}, which may hold commits that {} cannot vouch for after restarting. If it is gone for good, and you "
      "are sure that "
      "the others have their latest disks, start them with --trust-disk, and then remove the file "
      "remove-to-trust-disk from their directories",
      needed, fmt::join(restarted, " and "));
}

}  // namespace spillway::log
