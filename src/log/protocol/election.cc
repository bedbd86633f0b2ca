#include "log/protocol/election.h"

#include <fmt/format.h>

#include <ranges>

#include "base/check.h"
#include "io/epoch_ceiling.h"
#include "log/protocol/keeper_id.h"

namespace spillway::log {
namespace {

// Of two durable logs of one history, one is a prefix of the other. And they are the same as far as their
// epochs are (EH1), which tells even if a keeper has not yet saved how far its log is durable.
bool are_of_one_history(const Ballot& one, const Ballot& other) {
  const Lsn shared = std::min(
      {one.report.synced, other.report.synced, one.history.agreement_with(other.history).value_or(no_lsn)});
  if (!one.lineage.includes(other.lineage.point_at(shared)) &&
      !other.lineage.includes(one.lineage.point_at(shared)))
    return false;
  return one.lineage.includes(other.durable_point()) || other.lineage.includes(one.durable_point());
}

// EL6. It may have forgotten the oldest timelines.
bool tells_past_of(const Lineage& lineage, const Ballot& witness) {
  Lsn end = std::min(witness.report.durable, witness.report.synced);
  for (const Lineage::Timeline& timeline : witness.lineage.timelines | std::views::reverse) {
    if (timeline.start >= end) continue;
    if (end <= lineage.timelines.front().start) break;
    if (lineage.point_at(end).timeline != timeline.id) return false;
    end = timeline.start;
  }
  return true;
}

// Admitted by a writer, and not on the operator's word, which may be given for a copy.
bool has_stayed(const Ballot& ballot) {
  return ballot.vouches && ballot.report.standing == Standing::admitted;
}

// EL8. It holds that point itself, or it has been in good standing on that timeline ever since.
bool stands_by(const Ballot& ballot, const TimelinePoint& point) {
  return (has_stayed(ballot) || ballot.report.synced >= point.position) && ballot.lineage.includes(point);
}

bool has_had_no_writer(const Membership& membership) { return membership.epoch == Epoch{}; }

// EL6. Nobody could check what it says of the time before.
void forget_before(Lineage& lineage, Lsn start) {
  std::vector<Lineage::Timeline>& timelines = lineage.timelines;
  if (start <= timelines.front().start) return;
  timelines.erase(timelines.begin(), timelines.begin() + static_cast<ptrdiff_t>(lineage.index_at(start)));
  timelines.front().start = start;
}

}  // namespace

Election::Election(WriterId writer, Members seeds, MembershipCheck check, std::vector<WriterId> earlier_ids)
    : writer_(writer),
      seeds_(std::move(seeds)),
      check_(std::move(check)),
      earlier_ids_(std::move(earlier_ids)),
      recollections_{{.keepers = check_.known().remembered},
                     {.keepers = check_.known().recorded, .has_committed = true}},
      whole_recollections_(check_.known().recollections),
      has_asked_others_(check_.known().record == nullptr) {}

Members Election::nodes() const {
  Members nodes = membership_.voters.empty() ? seeds_ : membership_.voting_members();
  if (!needs_recollections()) return nodes;
  for (const Recollection& known : recollections_) {
    if (!is_about_this_log(known) || !known.keepers.is_newer_than(membership_)) continue;
    for (const io::Address& node : known.keepers.voting_members()) {
      if (!includes(nodes, node)) nodes.push_back(node);
    }
  }
  return nodes;
}

bool Election::needs_recollections() const { return !membership_.voters.empty() && !is_vouched_for(); }

void Election::on_recollections(const std::vector<Recollection>& recollections) {
  has_asked_others_ = true;
  for (const Recollection& known : recollections) note(known);
}

void Election::note(const Recollection& known) {
  if (std::ranges::count(recollections_, known) == 0) recollections_.push_back(known);
  if (std::ranges::count(whole_recollections_, known) == 0) whole_recollections_.push_back(known);
}

// A replacement that was recorded before these keepers started would be missed by an earlier look (RC2). One
// after that needs them to have been admitted, so a look during the survey serves the vote too.
bool Election::has_heard_record() const {
  return recorded_ && (!is_surveying() || roll_.is_recent(record_asked_in_));
}

// MR1. The steps on either side of a joint one are not recorded first.
bool Election::does_record_name_them() const {
  const Ballot* const best = best_ballot();
  if (best == nullptr || !recorded_ || recorded_->keepers.voters.empty()) return false;
  const Membership& named = recorded_->keepers;
  const bool has_their_seats = named.voters == membership_.voters || named.incoming == membership_.voters ||
                               named.voters == membership_.incoming;
  return has_their_seats && recorded_->is_of_history(membership_, best->lineage.history);
}

bool Election::awaits_record() const {
  if (check_.known().record == nullptr || !needs_recollections() || has_had_no_writer(membership_) ||
      roll_.has_admitted_majority(membership_))
    return false;
  const Ballot* const best = best_ballot();
  if (best == nullptr || !has_heard_record()) return true;
  return !does_record_name_them() && best->lineage.has_been_recorded(best->report.synced);
}

void Election::on_record(const MembershipRecord::Entry& entry, Round asked_in) {
  recorded_ =
      entry.membership.voters.empty() ? Recollection{.keepers = entry.unproven} : entry.recollection();
  record_asked_in_ = asked_in;
  note(entry.recollection());
}

bool Election::knows_an_unused_voter(const Membership& known) const {
  return std::ranges::any_of(ballots_, [&](const auto& entry) {
    const Report& report = entry.second.ballot.report;
    const auto is_it = [&](NodeId id) {
      return are_of_one_creation(id, report.id) || is_of_unknown_creation(report.id);
    };
    return report.adopted == Epoch{} && (std::ranges::any_of(known.ids | std::views::values, is_it) ||
                                         std::ranges::any_of(known.retired, is_it));
  });
}

bool Election::is_about_this_log(const Recollection& known) const {
  return !has_had_no_writer(membership_) || knows_an_unused_voter(known.keepers);
}

// False if it is newer, and cannot be believed.
bool Election::learn_membership(const io::Address& node, const Membership& shown) {
  if (!shown.is_newer_than(membership_)) return true;
  Result<Membership> believed = check_.believe(node, shown);
  if (!believed.ok()) {
    suspicion_ = believed.status().message();
    return false;
  }
  membership_ = *std::move(believed);
  for (const io::Address& voter : membership_.voting_members()) {
    if (!ballots_.contains(voter)) roll_.forget(voter);  // It may have answered for a recollection only.
  }
  return true;
}

void Election::on_ballot(const io::Address& node, Ballot ballot, io::Instant now) {
  if (mandate_ || is_lost_ || gives_way_) return;
  if (is_stranger(ballot) || !learn_membership(node, ballot.membership)) return on_disconnect(node);
  Report& report = ballot.report;
  // EL1. It answers questions, but could not store a promise. The others' promises would depose a writer in
  // vain.
  if (is_surveying() && report.has_hung_disk()) return on_disconnect(node);
  // EL7. What the candidate remembers may be of a history that was given up for a copy.
  const Membership& remembered = check_.known().remembered;
  const bool was_retired = remembered.is_newer_than(membership_) && remembered.is_retired(report.id) &&
                           check_.known().recorded.id_at(node) != report.id;
  if (membership_.has_vote(node) && (was_retired || membership_.is_retired(report.id))) {
    suspicion_ = fmt::format("storage node {} has the directory of a keeper that was replaced", node);
    if (membership_.is_retired(report.id)) return on_disconnect(node);
    report.standing = std::min(report.standing, Standing::restarted);
  }
  if (roll_.is_alias(node, report)) return;
  if (!membership_.has_vote(node)) {
    ballots_.erase(node);
    if (!membership_.voters.empty() && includes(nodes(), node)) roll_.note(node, report);
    return;
  }
  if (ballot.vouches) vouchers_[node] = ballot;
  trusted_.erase(node);
  if (ballot.is_trusted) trusted_.insert(node);

  if (!is_surveying()) {
    if (report.promised < epoch_) return;  // It answers the survey.
    is_lost_ = report.promised > epoch_ || ballot.promised_to != writer_;
    if (is_lost_ || ballot.history.last_epoch() >= epoch_) return;  // Nobody can have adopted it yet.
  }
  roll_.note(node, report);
  ballots_[node] = {std::move(ballot), now};
  gives_way_ = is_surveying() && is_rival_ahead();
  if (gives_way_ || !has_proof()) return;
  contradiction_ = find_other_history();
  if (!contradiction_.empty() || !find_objection().empty()) return;
  if (is_surveying()) {
    ask_for_promises();
  } else {
    decide();
  }
}

void Election::on_disconnect(const io::Address& node) {
  roll_.forget(node);
  ballots_.erase(node);
  trusted_.erase(node);
}

bool Election::has_proof() const {
  const auto counts = [&](const io::Address& node) { return roll_.counts(node); };
  return roll_.is_proof(membership_) &&
         (!check_.needs_everyone(membership_) || std::ranges::all_of(membership_.voters, counts));
}

// EL10. After a split vote each has some promises, and only the one that has fewer may give way.
bool Election::is_rival_ahead() const {
  const std::optional<Epoch> vacant_epoch = check_.known().vacant_epoch;
  const auto hears_a_rival = [&](const io::Address& node) {
    if (!vacant_epoch || !ballots_.contains(node)) return false;
    const Ballot& ballot = ballots_.at(node).ballot;
    return ballot.has_writer && ballot.report.promised > *vacant_epoch &&
           std::ranges::count(earlier_ids_, ballot.promised_to) == 0;
  };
  // One that has won need not be heard by a majority of those that we reach.
  const auto follows_a_rival = [&](const io::Address& node) {
    return hears_a_rival(node) &&
           ballots_.at(node).ballot.report.adopted == ballots_.at(node).ballot.report.promised;
  };
  if (earlier_ids_.empty()) return std::ranges::any_of(membership_.voters, hears_a_rival);
  return membership_.majority(hears_a_rival) || std::ranges::any_of(membership_.voters, follows_a_rival);
}

std::vector<Testimony> Election::hearsay() const {
  std::vector<Testimony> all;
  const Ballot* const best = best_ballot();
  for (const auto& [node, received] : ballots_) {
    if (best == nullptr || is_stranger(received.ballot)) continue;
    for (const Testimony& testimony : received.ballot.hearsay) {
      if (testimony.known.concerns(membership_, best->lineage)) all.push_back(testimony);
    }
  }
  return all;
}

std::vector<Recollection> Election::evidence() const {
  std::vector<Recollection> all = recollections_;
  all.push_back({.keepers = membership_});
  for (const auto& [node, received] : ballots_) {
    const Ballot& ballot = received.ballot;
    if (!is_stranger(ballot))
      all.push_back({ballot.membership, ballot.lineage.point_at(ballot.told_durable)});
  }
  for (const Testimony& testimony : hearsay()) all.push_back(testimony.known);
  return all;
}

// The word for a bare majority is what an operator gives when a keeper is gone, in the belief that nothing
// is lost. So it does not overrule a proof to the contrary.
std::string Election::find_proof_of_age() const {
  if (!needs_recollections() || !roll_.is_proof_by_address(membership_)) return {};
  std::vector<const Ballot*> ballots;
  bool is_overruled = true;
  for (const io::Address& node : membership_.voting_members()) {
    if (roll_.counts(node)) ballots.push_back(&ballots_.at(node).ballot);
    is_overruled = is_overruled && roll_.counts(node) && ballots_.at(node).ballot.is_trusted;
  }
  if (is_overruled) return {};
  for (const Recollection& known : evidence()) {
    if (!is_about_this_log(known)) continue;
    const std::string lacking = known.find_what_they_lack(membership_, ballots);
    if (lacking.empty()) continue;
    return fmt::format(
        "{}, and the storage nodes that answer do not know that, so these are former keepers, or old copies. "
        "Start the keepers on their latest disks. Or, to give up all later commits, start every one of {} "
        "with "
        "--trust-disk, and then remove the file remove-to-trust-disk from their directories",
        lacking, fmt::join(membership_.voting_members(), ", "));
  }
  return {};
}

const Ballot* Election::best_ballot() const {
  const Ballot* best = nullptr;
  for (const auto& [node, received] : ballots_) {
    const Ballot& ballot = received.ballot;
    if (roll_.counts(node) && !is_stranger(ballot) && (best == nullptr || ballot.tip() > best->tip()))
      best = &ballot;
  }
  return best;
}

std::string Election::find_fork() const {
  const Ballot* best = best_ballot();
  if (best == nullptr || has_had_no_writer(membership_)) return {};
  for (const Recollection& known : whole_recollections_) {
    if (std::string proof = known.find_fork(membership_, best->lineage); !proof.empty()) return proof;
  }
  for (const Testimony& testimony : hearsay()) {
    std::string proof = testimony.known.find_fork(membership_, best->lineage);
    if (!proof.empty() && check_.can_stop_a_writer(testimony, membership_)) return proof;
  }
  return {};
}

bool Election::has_word_for_every_disk() const {
  return std::ranges::all_of(membership_.voting_members(),
                             [&](const io::Address& node) { return trusted_.contains(node); });
}

std::string Election::find_objection() const {
  if (std::string proof = find_proof_of_age(); !proof.empty()) return proof;
  if (membership_.voters.empty() || !has_proof()) return {};
  if (const std::string fork = find_fork(); !fork.empty() && !has_word_for_every_disk()) {
    return fmt::format(
        "{}, and {} have gone on without that, so these are former keepers, or old copies. Each of the two "
        "logs may have commits that the other lacks. To choose one, see docs/guide/operating.md#two-logs",
        fork, fmt::join(membership_.voting_members(), ", "));
  }
  if (!needs_recollections()) return {};
  if (!has_asked_others_) return "waiting to hear what etcd and the database nodes remember of the log";
  if (has_had_no_writer(membership_) || roll_.has_admitted_majority(membership_)) return {};
  // A joint step that none of them shows may never have been sent. If it was, the newcomer knows.
  for (const Recollection& known : recollections_) {
    const Membership& next = known.keepers;
    const bool follows = next.voters == membership_.voters || next.voters == membership_.incoming;
    if (follows && next.is_newer_than(membership_) && !roll_.is_proof_by_address(next))
      return roll_.explain(next);
  }
  if (!awaits_record()) return {};
  return fmt::format(
      "most storage nodes have restarted, and etcd {} that {} are still the keepers, so these may be former "
      "keepers, or old copies. {} Or, if you are sure that they are the present keepers on their latest "
      "disks, "
      "start most of them with --trust-disk, and then remove the file remove-to-trust-disk from their "
      "directories",
      recorded_ ? "has no record" : "does not answer to confirm",
      fmt::join(membership_.voting_members(), ", "),
      recorded_ ? "Start etcd on its latest disk." : "Start etcd.");
}

void Election::ask_for_promises() {
  CHECK(is_surveying() && has_proof());  // EL1.
  for (const auto& [node, received] : ballots_) epoch_ = std::max(epoch_, received.ballot.report.promised);
  for (const Recollection& known : recollections_) {
    if (!is_vouched_for() && known.keepers.epoch < io::lowest_epoch_ceiling)
      epoch_ = std::max(epoch_, known.keepers.epoch);  // RL3.
  }
  epoch_ = next(epoch_);
  roll_.forget_all();
  ballots_.clear();
}

void Election::decide() {
  CHECK(!is_surveying() && !is_lost_ && has_proof());  // EL2.
  CHECK(find_objection().empty());                     // EL9.
  const Ballot* const best = best_ballot();
  Lsn remembered_from{};
  Mandate mandate{.writer = writer_, .membership = membership_};
  for (const auto& [node, received] : ballots_) {
    const Ballot& ballot = received.ballot;
    if (!roll_.counts(node) || is_stranger(ballot)) continue;
    CHECK(ballot.report.promised == epoch_ && ballot.promised_to == writer_);  // EL2.
    remembered_from = std::max(remembered_from, ballot.lineage.timelines.front().start);
    mandate.durable = std::max(mandate.durable, ballot.report.durable);
    mandate.time = std::max(mandate.time, ballot.time);
    mandate.earlier_leases_end = std::max(mandate.earlier_leases_end, received.at + ballot.lease_remaining);
  }
  CHECK(best != nullptr);
  contradiction_ = find_contradiction(*best, mandate.durable);
  if (!contradiction_.empty()) return;
  // Keepers that have just started assume a lease, but before the first epoch there was nobody to hold one.
  if (epoch_ == Epoch{1}) mandate.earlier_leases_end = {};
  mandate.history = best->history.continued(epoch_, best->report.synced, mandate.durable);
  mandate.lineage =
      best->lineage.continued(best->report.synced, next_timeline(), is_vouched_for() && find_fork().empty());
  forget_before(mandate.lineage, std::min(remembered_from, best->report.synced));
  mandate.lacks_record =
      check_.known().record != nullptr && needs_recollections() && !does_record_name_them();
  mandate.membership.epoch = epoch_;
  mandate.membership.signature.clear();
  for (const io::Address& seat : membership_.voting_members()) {
    if (roll_.counts(seat)) mandate.membership.ids[seat] = ballots_.at(seat).ballot.report.id;  // MB4.
  }
  CHECK(mandate.epoch() == epoch_ && mandate.durable <= mandate.inherited_end());  // EL3.
  mandate_ = std::move(mandate);
}

TimelineId Election::next_timeline() const {
  if (has_gone_back() || !find_fork().empty()) return new_timeline(raw(writer_), /*has_gone_back=*/true);
  if (has_word_for_every_disk()) return new_trusted_timeline(raw(writer_));
  return check_.known().record != nullptr ? new_recorded_timeline(raw(writer_))
                                          : new_timeline(raw(writer_), /*has_gone_back=*/false);
}

bool Election::is_vouched_for() const {
  return !membership_.voters.empty() && membership_.majority([&](const io::Address& node) {
    return roll_.counts(node) && ballots_.at(node).ballot.vouches;
  });
}

bool Election::is_stranger(const Ballot& ballot) const {
  const auto disowns_it = [&](const io::Address& node) {
    return vouchers_.contains(node) && !are_of_one_history(vouchers_.at(node), ballot);
  };
  return !membership_.voters.empty() && membership_.majority(disowns_it);
}

std::string Election::find_other_history() const {
  // A first writer needs every keeper's promise. So a log that has had one, beside a majority that have never
  // been asked, is left over from an earlier restore, even if that was to the very same position. But if
  // it knows their directories, they are old copies, and it alone has the commits.
  const bool is_new_log = membership_.majority([&](const io::Address& node) {
    if (!roll_.counts(node)) return false;
    const Report& report = ballots_.at(node).ballot.report;
    return report.promised == Epoch{} && report.standing != Standing::incomplete;
  });
  const io::Address* odd_one = nullptr;
  size_t most_differing = 0;
  for (const auto& [node, received] : ballots_) {
    const Ballot& ballot = received.ballot;
    if (is_stranger(ballot)) continue;
    if (is_new_log && ballot.report.adopted != Epoch{} && !knows_an_unused_voter(ballot.membership)) {
      return fmt::format(
          "storage node {} has a log from before the others were created or restored: empty it, and do the "
          "same to it as to them",
          node);
    }
    const size_t differing = std::ranges::count_if(ballots_, [&](const auto& other) {
      return !is_stranger(other.second.ballot) && !are_of_one_history(ballot, other.second.ballot);
    });
    if (differing > most_differing) std::tie(odd_one, most_differing) = std::pair(&node, differing);
  }
  if (odd_one == nullptr) return {};
  return fmt::format(
      "storage node {} is of another history than the others, at position {}: restore all of them from the "
      "same backup, to the same time, and with the same --stores and --zones",
      *odd_one, ballots_.at(*odd_one).ballot.report.synced);
}

std::string Election::find_contradiction(const Ballot& best, Lsn durable) const {
  if (best.report.synced < durable) {
    return fmt::format(
        "the log was durable up to {}, but the latest copy ends at {}: more than a "
        "minority of the storage nodes have lost data",
        durable, best.report.synced);
  }
  for (const auto& [node, received] : ballots_) {
    if (roll_.counts(node) && !is_stranger(received.ballot) && !tells_past_of(best.lineage, received.ballot))
      return fmt::format("storage node {} and the one with the latest log differ on its earlier timelines",
                         node);
  }
  if (std::string lost = find_lost_point(best); !lost.empty()) return lost;
  if (!best.history.entries.empty()) return {};
  for (const auto& [node, received] : ballots_) {
    const Report& report = received.ballot.report;
    if (roll_.counts(node) && report.standing != Standing::incomplete &&
        report.synced != best.report.synced) {
      return fmt::format(
          "storage node {} begins at position {}, and another at {}: restore all of them from the same "
          "backup, to the same time",
          node, report.synced, best.report.synced);
    }
  }
  return {};
}

// Example: A and B hold a DROP USER, and C lags. A denies having it, and is quicker than B. The log would
// seem to have gone back, as when a copy is put back. But then C would have restarted.
std::string Election::find_lost_point(const Ballot& best) const {
  for (const TimelinePoint& point : check_.known().durable_points) {
    if (best.holds(point)) continue;
    for (const auto& [node, received] : ballots_) {
      if (!stands_by(received.ballot, point) || is_stranger(received.ballot)) continue;
      return fmt::format(
          "users or orders were changed at position {}, which the latest log lacks, although storage node {} "
          "has not gone back in time. Waiting for a keeper that has it; one that has answered has lost it, "
          "or "
          "is lying: see docs/guide/security.md",
          point.position, node);
    }
  }
  return {};
}

std::string Election::obstacle() const {
  if (!contradiction_.empty()) return contradiction_;
  if (std::string objection = find_objection(); !objection.empty()) return objection;
  if (!membership_.voters.empty())
    return roll_.explain(membership_) + (suspicion_.empty() ? "" : "; " + suspicion_);
  if (!suspicion_.empty()) return suspicion_;
  return fmt::format("waiting for a storage node that holds the database, among {}", fmt::join(seeds_, ", "));
}

bool Election::has_gone_back() const {
  if (!needs_recollections() || has_had_no_writer(membership_)) return false;
  std::vector<const Ballot*> ballots;
  for (const io::Address& node : membership_.voting_members()) {
    if (roll_.counts(node)) ballots.push_back(&ballots_.at(node).ballot);
  }
  // Their promises to us say nothing of which epochs they had seen before.
  const bool has_word = std::ranges::all_of(ballots, &Ballot::is_trusted);
  const Epoch held = newest_with_a_log(ballots).epoch;
  return std::ranges::any_of(evidence(), [&](const Recollection& known) {
    return (has_word && known.keepers.epoch > held) ||
           !known.find_what_they_lack(membership_, ballots).empty();
  });
}

}  // namespace spillway::log
