// Election is a candidate's side of taking over the log. It does no I/O: the caller sends request()
// to each of nodes(), again whenever it changes, and brings back the ballots.
//   EL1. It asks for no promise until a survey has shown that it could win, so a candidate that is
//       cut off from the majority deposes nobody.
//   EL2. It wins only with promises that are a proof (see RollCall). So an epoch has one winner, and
//       no lower epoch commits anything afterwards.
//   EL3. The winner continues the log with the greatest tip, which holds every commit.
//   EL4. A log gets its first writer only if all its keepers were made to begin at one position.
//   EL5. Keepers of different histories elect nobody, unless a majority vouch for one of them.
//   EL6. The winner's lineage tells the past as each voter knows it. So one voter among several cannot make a
//        log seem to have gone back in time.
//   EL7. A ballot with a newer membership that cannot be believed counts as no vote, and so does that of a
//        retired keeper (MB5). One that only the candidate knows to be retired counts as restarted.
//   EL8. The winner's log reaches each point that the candidate knows to have been durable, unless every
//        voter may have gone back to before it. So a liar and a keeper that lags cannot make the log abandon
//        one.
//   EL9. Unless a majority have followed a writer since they started, it first asks what others remember, and
//        keepers that are behind that elect nobody (RL1). Only the operator's word for every disk overrules
//        it.
//   EL10. A candidate for a vacancy gives way to a rival that has been promised a later epoch meanwhile.
//   EL11. Keepers that have gone on from an old copy elect nobody, even if they have followed a writer since
//        (RL6). Only the operator's word for every disk overrules that, and the lineage records it (LI6).
//   EL12. Unless a majority are admitted, by a writer or on the operator's word, a candidate that has a record
//        waits until that names these keepers (MR5). Former keepers on old disks give the same answers as
//        the present ones after a power cut, and all who know better may be silent.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "log/protocol/known_keepers.h"
#include "log/protocol/messages.h"
#include "log/protocol/roll_call.h"

namespace spillway::log {

// What a winner starts from.
struct Mandate {
  WriterId writer{};
  EpochHistory history;  // Its last entry is the new epoch, which continues the chosen log.
  Membership membership;
  Lsn durable{};  // As far as any voter had been told.
  io::Instant earlier_leases_end;
  Lineage lineage;
  page::ClusterTime time;     // No tick in the chosen log is later (TK3).
  bool lacks_record = false;  // The next election may need one, and none is known to name these keepers.

  Epoch epoch() const { return history.last_epoch(); }
  Lsn inherited_end() const { return history.entries.back().start; }
};

class Election {
 public:
  // `earlier_ids` are those of the same candidate's earlier tries.
  Election(WriterId writer, Members seeds, MembershipCheck check = MembershipCheck(),
           std::vector<WriterId> earlier_ids = {});

  Members nodes() const;
  Vote request() const { return {epoch_, writer_, roll_.round(), membership_.epoch, membership_.version}; }

  void on_ballot(const io::Address& node, Ballot ballot, io::Instant now);
  void on_disconnect(const io::Address& node);
  // EL9. While this holds, the caller keeps asking. What it finds takes effect with the next ballot.
  bool needs_recollections() const;
  void on_recollections(const std::vector<Recollection>& recollections);
  // EL12. Likewise. `asked_in` is the round of request() from before the record was read.
  bool awaits_record() const;
  void on_record(const MembershipRecord::Entry& entry, Round asked_in);

  const std::optional<Mandate>& mandate() const { return mandate_; }
  // A rival has asked for the same or a higher epoch. Begin another Election after a random pause.
  bool is_lost() const { return is_lost_; }
  // EL10. Do not try again.
  bool gives_way() const { return gives_way_; }
  // For people: why it is not decided yet.
  std::string obstacle() const;

 private:
  struct Received {
    Ballot ballot;
    io::Instant at;
  };

  bool is_surveying() const { return epoch_ == Epoch{}; }
  void note(const Recollection& known);
  bool learn_membership(const io::Address& node, const Membership& shown);
  // Whether it may have given a seat to a voter that shows no trace of a writer, which is then a copy.
  bool knows_an_unused_voter(const Membership& known) const;
  // False if the log has been created or restored since. It then only raises the epoch (RL3).
  bool is_about_this_log(const Recollection& known) const;
  bool has_proof() const;
  bool is_rival_ahead() const;
  // EL9. Both are empty if there is none.
  std::string find_proof_of_age() const;
  std::string find_objection() const;
  // EL11. Empty if there is none.
  std::string find_fork() const;
  bool has_word_for_every_disk() const;
  // EL12.
  bool has_heard_record() const;
  bool does_record_name_them() const;
  // Of those that count, the one with the greatest tip. Null if none does.
  const Ballot* best_ballot() const;
  TimelineId next_timeline() const;
  // The recollections, and what the keepers know of log that they do not hold (RL4, RL5, RL7).
  std::vector<Recollection> evidence() const;
  // What the voters pass on, unless the latest of their logs shows that it has been dealt with.
  std::vector<Testimony> hearsay() const;
  void ask_for_promises();
  void decide();
  bool is_vouched_for() const;
  // Whether the operator has overruled a proof that the log has gone back in time (EL9).
  bool has_gone_back() const;
  // Whether its log is of another history than that of the majority which vouches.
  bool is_stranger(const Ballot& ballot) const;
  // EL5. Empty if they are all of one history.
  std::string find_other_history() const;
  // Why no log may be continued from these ballots. Empty if `best` may.
  std::string find_contradiction(const Ballot& best, Lsn durable) const;
  std::string find_lost_point(const Ballot& best) const;

  const WriterId writer_;
  const Members seeds_;
  MembershipCheck check_;
  const std::vector<WriterId> earlier_ids_;
  Membership membership_;
  Epoch epoch_{};
  RollCall roll_;
  std::map<io::Address, Received> ballots_;
  std::map<io::Address, Ballot> vouchers_;  // From the survey too.
  std::set<io::Address> trusted_;           // Likewise.
  std::vector<Recollection> recollections_;
  std::vector<Recollection> whole_recollections_;  // Without the bare memberships, which name no overrides.
  bool has_asked_others_;
  std::optional<Recollection> recorded_;  // None until the record has answered.
  Round record_asked_in_{};
  std::optional<Mandate> mandate_;
  bool is_lost_ = false;
  bool gives_way_ = false;
  std::string contradiction_;
  std::string suspicion_;  // For people: why the last ballot that EL7 applied to did not count.
};

}  // namespace spillway::log
