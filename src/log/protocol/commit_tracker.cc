#include "log/protocol/commit_tracker.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/units.h"

namespace spillway::log {
namespace {

// An answer to an older round gives a lease that has ended anyway.
constexpr size_t rounds_remembered = 256;

// The writer trusts a lease for only this much of its length, since clocks run at different rates.
constexpr int lease_percent = 90;

// A keeper that has synced nothing for this long is frozen, or its disk is full or stuck.
constexpr io::Duration longest_pause_at_work = std::chrono::seconds(1);

// Between two rounds. A busy machine does not pause for so long, and nobody replaces two keepers and starts
// them again on other disks in less.
constexpr io::Duration longest_standstill = std::chrono::seconds(5);

}  // namespace

CommitTracker::CommitTracker(const Mandate& mandate, Lsn marker_end, io::Instant now, bool has_record)
    : epoch_(mandate.epoch()),
      inherited_end_(mandate.inherited_end()),
      marker_end_(marker_end),
      elected_at_(now),
      waiting_since_(now),
      released_(marker_end),
      durable_(mandate.durable),
      round_starts_{now},
      membership_(mandate.membership),
      released_before_membership_(marker_end),
      wanted_(membership_.is_joint() ? membership_.incoming : membership_.proposed),
      has_record_(has_record) {
  CHECK(durable_ <= inherited_end_ && inherited_end_ < marker_end_);
  CHECK(membership_.is_valid() && !membership_.voters.empty());
  CHECK(membership_.epoch == epoch_);  // MB2.
}

const CommitTracker::Keeper& CommitTracker::keeper(const io::Address& node) const {
  static const Keeper unknown;
  const auto entry = keepers_.find(node);
  return entry == keepers_.end() ? unknown : entry->second;
}

void CommitTracker::begin_round(io::Instant now) {
  CHECK(now >= round_starts_.back());  // CT2.
  note_standstill(now);
  roll_.begin_round();
  round_starts_.push_back(now);
  while (round_starts_.size() > rounds_remembered) round_starts_.pop_front();
}

void CommitTracker::on_release(Lsn end, io::Instant now) {
  CHECK(end >= released_);
  if (durable_ == released_) waiting_since_ = now;
  released_ = end;
}

Status CommitTracker::on_report(const io::Address& node, Report report, io::Instant now) {
  if (!membership_.contains(node)) return error(Code::not_found, "it is no longer a member");
  if (report.promised > epoch_) fenced_by_ = std::max(fenced_by_, report.promised);
  if (fenced_by_ != Epoch{}) {
    return error(Code::fenced, "epoch {} has been superseded by {}", epoch_, fenced_by_);
  }
  if (roll_.is_alias(node, report)) return error(Code::invalid_argument, "it is a member at another address");
  if (membership_.is_retired(report.id))  // MB5.
    return error(Code::not_permitted, "it has the directory of a keeper that was replaced; empty it");
  const bool in_order = report.synced <= report.received && report.received <= released_ &&
                        report.start <= report.durable && report.durable <= report.synced;
  if (report.adopted != epoch_ || !in_order) {
    return error(Code::invalid_argument, "it reports a log that is not ours");
  }

  note_standstill(now);
  Keeper& keeper = keepers_[node];
  const bool is_unchecked = has_unchecked_word(keeper, report, now);
  if (is_unchecked) report.standing = Standing::restarted;
  if (roll_.note(node, report)) {
    round_starts_.push_back(now);
    keeper = {.may_have_acknowledged = released_};
  }
  if (report.synced > keeper.report.synced) keeper.at_work_until = now + longest_pause_at_work;
  keeper.report = report;
  keeper.has_unchecked_word = is_unchecked;
  if (!report.has_hung_disk()) keeper.heard_at = now;
  keeper.contact = Contact::connected;
  note_round(keeper, report);
  RETURN_IF_ERROR(check_not_left_behind());
  const Lsn durable_before = durable_;
  // Nobody frees log, or calls it durable, unless some writer has said so. But a marker that we have reused
  // may be durable as an earlier writer's, which shuts out nothing that that writer sent after it (CT1).
  durable_ = std::max(durable_, std::min(report.durable, inherited_end_));
  checkpoint_ = std::max(checkpoint_, std::min(report.start, durable_));
  draw_conclusions();
  if (durable_ > durable_before) waiting_since_ = now;
  CHECK(checkpoint_ <= durable_ && durable_ <= released_);                      // R9.
  if (keeper.votes() || keeper.knows_latest_epoch) give_seat(node, report.id);  // MB4.
  step_membership(now);
  return {};
}

void CommitTracker::on_disconnect(const io::Address& node) { keepers_[node].contact = Contact::lost; }

std::optional<io::Instant> CommitTracker::start_of(Round round) const {
  if (round > roll_.round() || round == Round{}) return std::nullopt;
  const uint64_t age = raw(roll_.round()) - raw(round);
  if (age >= round_starts_.size()) return std::nullopt;
  return round_starts_[round_starts_.size() - 1 - age];
}

void CommitTracker::note_round(Keeper& keeper, const Report& report) {
  const std::optional<io::Instant> asked_at = start_of(report.round);
  if (!asked_at || !keeper.votes()) return;
  CHECK(report.adopted == epoch_);  // A lease for another writer is none for us.
  keeper.lease_end = std::max(keeper.lease_end, *asked_at + report.lease * lease_percent / 100);
}

void CommitTracker::note_standstill(io::Instant now) {
  has_stood_still_ =
      (has_stood_still_ || now - round_starts_.back() > longest_standstill) && lease_end() <= now;
}

// CT8.
bool CommitTracker::has_unchecked_word(const Keeper& keeper, const Report& report, io::Instant now) const {
  const bool is_known = keeper.report.incarnation == report.incarnation;
  if (report.standing != Standing::admitted || (is_known && (keeper.votes() || keeper.knows_latest_epoch)))
    return false;
  if (has_stood_still_ || has_successor_on_record_) return now >= lease_end();
  return has_been_recorded_ && now >= lease_end() && !(is_known && roll_.is_recent(record_asked_in_));
}

// CT6. Example: while we are frozen, A, B and C become A, D and E. Then A and B come back with old disks, and
// C with its own. All three answer, and none knows of our successor. A candidate would also ask D and E.
Status CommitTracker::check_not_left_behind() {
  if (!has_stood_still_ && !has_successor_on_record_) return {};
  const bool do_most_vote =
      membership_.majority([&](const io::Address& node) { return keeper(node).votes(); });
  if (!is_any_word_unchecked() && (do_most_vote || !roll_.is_proof(membership_))) return {};
  fenced_by_ = next(epoch_);
  return error(Code::fenced, "this one has {}, and most storage nodes have restarted since",
               has_stood_still_ ? "stood still" : "had a successor");
}

void CommitTracker::draw_conclusions() {
  CHECK(fenced_by_ == Epoch{});  // R6.
  const Lsn synced = membership_.majority(
      [&](const io::Address& node) { return keeper(node).votes() ? report_of(node).synced : Lsn{}; });
  if (synced >= marker_end_) durable_ = std::max(durable_, synced);

  const Lsn checkpoint =
      membership_.majority([&](const io::Address& node) { return report_of(node).checkpoint; });
  if (checkpoint <= durable_) checkpoint_ = std::max(checkpoint_, checkpoint);

  if (needs_record()) return;  // CT7.
  for (auto& [node, keeper] : keepers_) {
    if (keeper.votes() || keeper.knows_latest_epoch || keeper.report.incarnation == Incarnation{}) continue;
    keeper.knows_latest_epoch = roll_.is_proof(membership_);
  }
}

std::optional<Incarnation> CommitTracker::admission_due(const io::Address& node) const {
  const Keeper& candidate = keeper(node);
  const Report& report = candidate.report;
  if (candidate.votes() || !candidate.knows_latest_epoch) return std::nullopt;
  if (report.membership_version != membership_.version || report.id != membership_.id_at(node))
    return std::nullopt;
  if (report.synced < candidate.may_have_acknowledged || report.checkpoint < report.start) {
    return std::nullopt;
  }
  return report.incarnation;
}

Lsn CommitTracker::slowest() const {
  Lsn slowest = max_lsn;
  for (const Members* members : {&membership_.voters, &membership_.proposed, &membership_.incoming}) {
    for (const io::Address& node : *members) slowest = std::min(slowest, report_of(node).synced);
  }
  return slowest;
}

Lsn CommitTracker::slowest_at_work(io::Instant now) const {
  Lsn slowest = max_lsn;
  for (const auto& [node, keeper] : keepers_) {
    if (keeper.contact == Contact::connected && now < keeper.at_work_until) {
      slowest = std::min(slowest, keeper.report.synced);
    }
  }
  return slowest;
}

io::Instant CommitTracker::lease_end() const {
  return membership_.majority([&](const io::Address& node) { return keeper(node).lease_end; });
}

// Example: A is admitted, B has restarted, and C is beyond our reach. We hear a majority, but can never admit
// B.
io::Instant CommitTracker::proof_heard_at() const {
  const io::Instant admitted_majority = membership_.majority(
      [&](const io::Address& node) { return keeper(node).votes() ? keeper(node).heard_at : io::Instant(); });
  io::Instant everyone = io::no_deadline;
  for (const io::Address& node : membership_.voting_members())
    everyone = std::min(everyone, keeper(node).heard_at);
  return std::max({elected_at_, admitted_majority, everyone});
}

std::optional<io::Instant> CommitTracker::waiting_since() const {
  return durable_ < released_ ? std::optional(waiting_since_) : std::nullopt;
}

// Example: A has room, B's disk is full, and C is dead or hangs. Were C's last report to count, commits would
// go on, to A alone. None would become durable, and no successor could bring B up to the end of A's log.
CommitTracker::Space CommitTracker::space(io::Instant now) const {
  const auto answers = [&](const io::Address& node) {
    return is_voting(node) && now < keeper(node).lease_end && !report_of(node).has_hung_disk();
  };
  // Without a majority that answers, the end of the lease will refuse commits, and give the true reason.
  const bool has_majority = membership_.majority(answers);
  const auto is_there = [&](const io::Address& node) {
    return has_majority ? answers(node) : keeper(node).votes();
  };
  // No file backs the room of one that is far behind, so it must not outvote one whose disk is full.
  const auto keeps_up = [&](const io::Address& node) {
    return is_there(node) && report_of(node).prepared >= durable_;
  };
  const bool do_enough_keep_up = membership_.majority(keeps_up);
  const auto counts = [&](const io::Address& node) {
    return do_enough_keep_up ? keeps_up(node) : is_there(node);
  };
  const auto [refuse_from, shortage] = membership_.majority([&](const io::Address& node) {
    const Report& report = report_of(node);
    return std::pair(counts(node) ? report.refuse_from : Lsn{}, report.shortage);
  });
  const Lsn room = membership_.majority(
      [&](const io::Address& node) { return counts(node) ? report_of(node).room : Lsn{}; });
  // One that is far behind has files only for its next steps. If commits need it, they wait for it as it is.
  // But a full disk may be why it is behind, and then its room ends with its files.
  const Lsn prepared = membership_.majority([&](const io::Address& node) {
    const Report& report = report_of(node);
    return !counts(node) ? Lsn{} : report.prepared < durable_ ? report.room : report.prepared;
  });
  return {refuse_from, shortage, back_from(room, room_kept_for_markers),
          back_from(prepared, room_kept_for_markers)};
}

bool CommitTracker::has_lost_inheritance() const {
  return std::ranges::none_of(membership_.voting_members(), [&](const io::Address& node) {
    const Keeper& holder = keeper(node);
    return holder.contact == Contact::not_yet ||
           (holder.contact == Contact::connected && holder.report.synced >= inherited_end_);
  });
}

bool CommitTracker::has_lost_log_before(Lsn oldest) const {
  return std::ranges::all_of(membership_.voting_members(), [&](const io::Address& node) {
    const Lsn end = report_of(node).received;  // The writer can always send its own marker.
    return is_connected(node) && end < std::min(oldest, durable_) && end != inherited_end_;
  });
}

std::string CommitTracker::obstacle(Lsn needed_room) const {
  if (roll_.is_proof_by_address(membership_) && !roll_.is_proof(membership_))
    return "no majority of the storage nodes: " + roll_.explain(membership_);
  std::vector<std::string> reasons;
  for (const io::Address& node : membership_.voting_members()) {
    const Keeper& member = keeper(node);
    if (!is_connected(node) || (member.votes() && member.report.round < Round{raw(round()) - 1})) {
      reasons.push_back(fmt::format("waiting for storage node {}", node));
    } else if (member.report.shortage == Shortage::log_limit && member.report.room < needed_room) {
      reasons.push_back(fmt::format("{} lacks room for {} of the log: look at its pages and its archive",
                                    node, format_size(needed_room - member.report.room)));
    } else if (!member.votes()) {
      reasons.push_back(
          fmt::format("{} {} and {}", node,
                      member.report.standing == Standing::restarted ? "has restarted" : "has lost its data",
                      member.knows_latest_epoch ? "is catching up" : "cannot vouch for itself"));
    }
  }
  if (reasons.empty()) reasons.emplace_back("this primary has not asked them in time");
  return fmt::format("no majority of the storage nodes: {}", fmt::join(reasons, "; "));
}

}  // namespace spillway::log
