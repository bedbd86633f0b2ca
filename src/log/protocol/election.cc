#include "log/protocol/election.h"

#include <fmt/format.h>

#include "base/check.h"

namespace spillway::log {
namespace {

LogTip tip_of(const Ballot& ballot) { return ballot.history.tip_at(ballot.report.synced); }

}  // namespace

void Election::on_ballot(const io::Address& node, Ballot ballot, io::Instant now) {
  if (mandate_ || is_lost_) return;
  if (ballot.membership.is_newer_than(membership_)) membership_ = ballot.membership;
  const Report& report = ballot.report;
  if (!membership_.has_vote(node) || roll_.is_alias(node, report)) return;

  if (!is_surveying()) {
    if (report.promised < epoch_) return;  // It answers the survey.
    is_lost_ = report.promised > epoch_ || ballot.promised_to != writer_;
    if (is_lost_ || ballot.history.last_epoch() >= epoch_) return;  // Nobody can have adopted it yet.
  }
  roll_.note(node, report);
  ballots_[node] = {std::move(ballot), now};
  if (!roll_.is_proof(membership_)) return;
  if (is_surveying()) {
    ask_for_promises();
  } else {
    decide();
  }
}

void Election::on_disconnect(const io::Address& node) {
  roll_.forget(node);
  ballots_.erase(node);
}

void Election::ask_for_promises() {
  CHECK(is_surveying() && roll_.is_proof(membership_));  // EL1.
  for (const auto& [node, received] : ballots_) epoch_ = std::max(epoch_, received.ballot.report.promised);
  epoch_ = next(epoch_);
  roll_.forget_all();
  ballots_.clear();
}

void Election::decide() {
  CHECK(!is_surveying() && !is_lost_ && roll_.is_proof(membership_));  // EL2.
  const Ballot* best = nullptr;
  Mandate mandate{.writer = writer_, .membership = membership_};
  for (const auto& [node, received] : ballots_) {
    if (!roll_.counts(node)) continue;
    const Ballot& ballot = received.ballot;
    CHECK(ballot.report.promised == epoch_ && ballot.promised_to == writer_);  // EL2.
    if (best == nullptr || tip_of(ballot) > tip_of(*best)) best = &ballot;
    mandate.durable = std::max(mandate.durable, ballot.report.durable);
    mandate.earlier_leases_end = std::max(mandate.earlier_leases_end, received.at + ballot.lease_remaining);
  }
  CHECK(best != nullptr);
  contradiction_ = find_contradiction(*best, mandate.durable);
  if (!contradiction_.empty()) return;
  // Keepers that have just started assume a lease, but before the first epoch there was nobody to hold one.
  if (epoch_ == Epoch{1}) mandate.earlier_leases_end = {};
  mandate.history = best->history.continued(epoch_, best->report.synced, mandate.durable);
  mandate.membership.epoch = epoch_;
  CHECK(mandate.epoch() == epoch_ && mandate.durable <= mandate.inherited_end());  // EL3.
  mandate_ = std::move(mandate);
}

std::string Election::find_contradiction(const Ballot& best, Lsn durable) const {
  if (best.report.synced < durable) {
    return fmt::format(
        "the log was durable up to {}, but the latest copy ends at {}: more than a "
        "minority of the storage nodes have lost data",
        durable, best.report.synced);
  }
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

std::string Election::obstacle() const {
  if (!contradiction_.empty()) return contradiction_;
  if (!membership_.voters.empty()) return roll_.explain(membership_);
  return fmt::format("waiting for a storage node that holds the database, among {}", fmt::join(seeds_, ", "));
}

}  // namespace spillway::log
