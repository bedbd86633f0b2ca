// The part of CommitTracker that replaces a member (K4).
#include "log/protocol/commit_tracker.h"

namespace spillway::log {

Status CommitTracker::begin_replacement(const io::Address& leaving, const io::Address& joining) {
  Members wanted = membership_.voters;
  if (includes(wanted, joining) && !includes(wanted, leaving)) return {};  // A repeated call.
  if (!includes(wanted, leaving)) {
    return error(Code::not_found, "{} is not a storage node of this cluster", leaving);
  }
  if (includes(wanted, joining)) {
    return error(Code::already_exists, "{} is a member already; with an empty directory it refills by itself",
                 joining);
  }
  std::ranges::replace(wanted, leaving, joining);
  const bool others_suffice =
      Membership{.voters = wanted}.majority([&](const io::Address& node) { return is_voting(node); });
  if (!others_suffice) {
    return error(Code::unavailable, "without {}, too few storage nodes are up to go on while {} catches up",
                 leaving, joining);
  }
  wanted_ = std::move(wanted);
  step_membership();
  return {};
}

bool CommitTracker::is_membership_committed() const {
  return membership_.majority([&](const io::Address& node) {
    const Report& report = report_of(node);
    return keeper(node).votes() && report.membership_version == membership_.version &&
           report.synced >= released_before_membership_;
  });
}

void CommitTracker::step_membership() {
  if ((!wanted_ && !membership_.is_joint()) || !is_membership_committed()) return;
  if (!membership_.is_joint()) {
    set_membership(membership_.voters, *wanted_);
  } else if (wanted_ && *wanted_ != membership_.incoming) {
    // An earlier newcomer never arrived. Going back is one step, like any other.
    set_membership(membership_.voters, {});
  } else if (std::ranges::all_of(membership_.incoming, [&](const io::Address& node) {
               return includes(membership_.voters, node) || keeper(node).votes();
             })) {
    wanted_.reset();
    set_membership(membership_.incoming, {});
  }
}

void CommitTracker::set_membership(Members voters, Members incoming) {
  const Members before = membership_.everyone();
  membership_ = {epoch_, membership_.version + 1, std::move(voters), std::move(incoming)};
  released_before_membership_ = released_;
  for (const io::Address& node : before) {
    if (membership_.contains(node)) continue;
    keepers_.erase(node);
    roll_.forget(node);
  }
}

}  // namespace spillway::log
