// The part of CommitTracker that replaces a member (CT4, CT5, MB4).
#include "base/check.h"
#include "base/units.h"
#include "log/protocol/commit_tracker.h"

namespace spillway::log {
namespace {

// A keeper that lacks no more than this takes the log as fast as it can, and so is there in moments.
constexpr uint64_t max_newcomer_lag_bytes = 8 * MiB;

}  // namespace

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
  CHECK(Membership{.voters = wanted}.is_valid());
  wanted_ = std::move(wanted);
  return {};
}

bool CommitTracker::is_membership_committed() const {
  return membership_.majority([&](const io::Address& node) {
    const Report& report = report_of(node);
    return keeper(node).votes() && report.membership_version == membership_.version &&
           report.synced >= released_before_membership_;
  });
}

// Admission alone is not enough: a newcomer may have been admitted an hour ago, and have frozen since,
// or have fallen so far behind that it is copying its pages again.
bool CommitTracker::is_fit_to_vote(const io::Address& node, io::Instant now) const {
  const Report& report = report_of(node);
  return is_voting(node) && now < keeper(node).lease_end && report.checkpoint >= report.start &&
         report.synced + max_newcomer_lag_bytes >= durable_;
}

// It changes no quorum, so it need not wait until the last step is committed (MB2).
void CommitTracker::give_seat(const io::Address& seat, NodeId id) {
  if (membership_.id_at(seat) == id) return;
  membership_.ids[seat] = id;
  ++membership_.version;
}

bool CommitTracker::are_newcomers_fit(io::Instant now) const {
  return std::ranges::all_of(wanted_, [&](const io::Address& node) {
    return includes(membership_.voters, node) || is_fit_to_vote(node, now);
  });
}

bool CommitTracker::may_become_joint(io::Instant now) const {
  if (wanted_.empty() || membership_.proposed != wanted_) return false;
  const auto may_go = [&](const io::Address& node) { return includes(wanted_, node) || node == removable_; };
  return are_newcomers_fit(now) && std::ranges::all_of(membership_.voters, may_go);
}

Membership CommitTracker::next_membership(Members voters, Members proposed, Members incoming) const {
  Membership next{epoch_, membership_.version + 1, std::move(voters), std::move(proposed),
                  std::move(incoming)};
  next.retired = membership_.retired;
  for (const auto& [seat, id] : membership_.ids) {
    if (next.contains(seat)) {
      next.ids[seat] = id;
    } else if (includes(membership_.voters, seat)) {
      next.retired.push_back(id);  // MB5. A newcomer that is sent away may have another try.
    }
  }
  return next;
}

Membership CommitTracker::record_due(io::Instant now) const {
  return may_become_joint(now) ? next_membership(membership_.voters, {}, wanted_) : membership_;
}

void CommitTracker::set_recorded(Membership recorded) {
  recorded_ = std::move(recorded);
  has_been_recorded_ |= recorded_.epoch == epoch_;
}

bool CommitTracker::is_any_word_unchecked() const {
  return std::ranges::any_of(keepers_, [](const auto& entry) { return entry.second.has_unchecked_word; });
}

bool CommitTracker::needs_record() const {
  return has_been_recorded_ && !roll_.is_recent(record_asked_in_) &&
         !roll_.has_admitted_majority(membership_) &&
         (roll_.is_proof(membership_) || is_any_word_unchecked());
}

// Until we have written it, it may be left over from a history that the operator has given up.
void CommitTracker::on_record(const Membership& recorded, Round asked_in) {
  record_asked_in_ = asked_in;
  if (!recorded.voters.empty()) has_successor_on_record_ = has_been_recorded_ && recorded.epoch > epoch_;
}

void CommitTracker::step_membership(io::Instant now) {
  if ((wanted_.empty() && !membership_.is_changing()) || !is_membership_committed()) return;
  const auto is_recorded = [&] { return !has_record_ || recorded_ == record_due(now); };  // MR1.
  if (membership_.is_joint() && membership_.incoming == wanted_ && are_newcomers_fit(now)) {
    if (is_recorded()) set_membership(next_membership(std::exchange(wanted_, {}), {}, {}));
  } else if (membership_.is_joint() || membership_.proposed != wanted_) {
    // Going back is one step, like any other. So a newcomer that fails is soon a learner again.
    set_membership(next_membership(membership_.voters, wanted_, {}));
  } else if (may_become_joint(now) && is_recorded()) {
    set_membership(record_due(now));
  }
}

void CommitTracker::set_membership(Membership next) {
  CHECK(next.is_valid() && !next.voters.empty());
  CHECK(is_membership_committed());                                                 // MB2.
  CHECK(next.voters == membership_.voters || next.voters == membership_.incoming);  // MB1.
  CHECK(!next.is_joint() || next.incoming == membership_.proposed);                 // CT5.
  const Members before = std::exchange(membership_, std::move(next)).everyone();
  released_before_membership_ = released_;
  for (const io::Address& node : before) {
    if (membership_.contains(node)) continue;
    keepers_.erase(node);
    roll_.forget(node);
  }
}

}  // namespace spillway::log
