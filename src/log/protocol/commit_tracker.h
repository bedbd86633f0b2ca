// CommitTracker draws an elected writer's conclusions from the keepers' reports. It does no I/O.
//   CT1. A position is durable when a majority of admitted keepers have synced it in this epoch, and
//       it lies beyond this epoch's marker. Inherited log becomes durable only with the marker.
//   CT2. The lease ends before that of a majority of the keepers, each timed from before it was asked.
//   CT3. A keeper is admitted when (a) a proof, gathered since it started, shows that no later writer
//       was elected, (b) it has synced all that was sent before it started, and (c) its pages and its
//       log together hold everything.
//   CT4. The membership changes one step at a time. A step is committed when a majority of the new
//       version know it, and have synced all that was sent before it.
//   CT5. A newcomer is a learner until it is admitted, answers, and has the log and the pages, and until
//       the keeper that it replaces may go. Only then is the configuration joint. So a replacement never
//       lowers the number of faults that the log survives.
//   CT6. A writer that has stood still for long, and has had no lease since, goes on only with a majority
//       that is still admitted. Otherwise it stops, and leaves it to an election.
//   CT7. A writer that has lost its admitted majority looks at the record before it admits anybody, and stops
//       if that names a successor (RL1).
//   CT8. A keeper that comes back with a vote has it on the operator's word, which may be for an old copy. It
//        counts only after a look at the record, and never for a writer that may have a successor.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/status.h"
#include "log/protocol/election.h"
#include "log/protocol/roll_call.h"

namespace spillway::log {

class CommitTracker {
 public:
  struct Space {
    Lsn refuse_from{};
    Shortage shortage{};
    Lsn spare_until{};  // As far as a majority can store anything but markers.
    Lsn prepared_until{};

    bool operator==(const Space&) const = default;
  };

  CommitTracker(const Mandate& mandate, Lsn marker_end, io::Instant now, bool has_record = false);

  void begin_round(io::Instant now);
  // Before anything up to `end` is sent to any keeper.
  void on_release(Lsn end, io::Instant now);
  Status on_report(const io::Address& node, Report report, io::Instant now);
  void on_disconnect(const io::Address& node);

  Round round() const { return roll_.round(); }
  // Nothing if that round has not begun, or began long ago.
  std::optional<io::Instant> start_of(Round round) const;
  const Membership& membership() const { return membership_; }
  Lsn released() const { return released_; }
  Lsn durable() const { return durable_; }
  Lsn checkpoint() const { return checkpoint_; }
  Lsn slowest() const;
  // The same among the members that have lately taken some log. max_lsn if there is none.
  Lsn slowest_at_work(io::Instant now) const;
  io::Instant lease_end() const;
  // When those keepers had last answered that a writer cannot do without: an admitted majority, or all.
  io::Instant proof_heard_at() const;
  // When the durable position began to stand still behind the log that was sent. Nothing if it has caught up.
  std::optional<io::Instant> waiting_since() const;
  // By the keepers that can take log now.
  Space space(io::Instant now) const;

  // The incarnation of `node` that has earned its vote, and does not know so yet.
  std::optional<Incarnation> admission_due(const io::Address& node) const;
  // Whether no keeper that can still be reached holds the inherited log.
  bool has_lost_inheritance() const;
  // Whether every keeper has forgotten durable log from before `oldest`, the first that the writer could
  // send.
  bool has_lost_log_before(Lsn oldest) const;
  bool is_connected(const io::Address& node) const { return keeper(node).contact == Contact::connected; }
  bool is_voting(const io::Address& node) const { return is_connected(node) && keeper(node).votes(); }
  // The last report of `node`, or an empty one.
  const Report& report_of(const io::Address& node) const { return keeper(node).report; }
  // For people: why there is no majority. A writer that is taking over says how far the log must reach.
  std::string obstacle(Lsn needed_room = no_lsn) const;

  // These take effect with the next report. A replacement supersedes one that is under way.
  Status begin_replacement(const io::Address& leaving, const io::Address& joining);
  void cancel_replacement() { wanted_.clear(); }
  // Names the one keeper whose node is not needed for its pages.
  void permit_removal(std::optional<io::Address> keeper) { removable_ = std::move(keeper); }
  bool is_fit_to_vote(const io::Address& node, io::Instant now) const;
  bool is_membership_settled() const {
    return !membership_.is_changing() && wanted_.empty() && is_membership_committed();
  }

  // What the MembershipRecord should say now: this membership, or the joint one that waits for it (MR1).
  Membership record_due(io::Instant now) const;
  // What it is known to say. Before each write that becomes nothing, since one that fails may still take
  // effect.
  const Membership& recorded() const { return recorded_; }
  void set_recorded(Membership recorded);
  // CT7. `recorded` has no voters if the record did not answer.
  bool needs_record() const;
  void on_record(const Membership& recorded, Round asked_in);

 private:
  enum class Contact : uint8_t { not_yet, connected, lost };

  struct Keeper {
    Report report;
    Contact contact = Contact::not_yet;
    io::Instant lease_end;
    io::Instant heard_at;  // While its disk worked.
    io::Instant at_work_until;
    Lsn may_have_acknowledged{};
    bool knows_latest_epoch = false;
    bool has_unchecked_word = false;  // CT8.

    bool votes() const { return report.standing == Standing::admitted; }
  };

  const Keeper& keeper(const io::Address& node) const;
  void note_round(Keeper& keeper, const Report& report);
  void note_standstill(io::Instant now);
  Status check_not_left_behind();
  bool has_unchecked_word(const Keeper& keeper, const Report& report, io::Instant now) const;
  bool is_any_word_unchecked() const;
  void draw_conclusions();
  bool is_membership_committed() const;
  void give_seat(const io::Address& seat, NodeId id);
  bool are_newcomers_fit(io::Instant now) const;
  bool may_become_joint(io::Instant now) const;
  Membership next_membership(Members voters, Members proposed, Members incoming) const;
  void step_membership(io::Instant now);
  void set_membership(Membership next);

  const Epoch epoch_;
  const Lsn inherited_end_;
  const Lsn marker_end_;
  const io::Instant elected_at_;
  io::Instant waiting_since_;
  Lsn released_;
  Lsn durable_;
  Lsn checkpoint_{};
  Epoch fenced_by_{};             // Not zero once a later writer may exist.
  bool has_stood_still_ = false;  // CT6.
  std::map<io::Address, Keeper> keepers_;

  RollCall roll_;
  std::deque<io::Instant> round_starts_;  // The last is the current round's.

  Membership membership_;
  Lsn released_before_membership_;
  Members wanted_;  // The voters to be. Empty if the present ones are to stay.
  std::optional<io::Address> removable_;
  const bool has_record_;
  Membership recorded_;
  Round record_asked_in_{};
  bool has_been_recorded_ = false;
  bool has_successor_on_record_ = false;
};

}  // namespace spillway::log
