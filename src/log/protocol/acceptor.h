// Acceptor holds a keeper's rules for whom to follow. It does no I/O: the caller must have state() on
// disk before anything that depends on it leaves the node.
//   AC1. It promises each epoch to one candidate, and follows no epoch below its promise.
//   AC2. Its log is a prefix of the log of the writer whose history it has adopted. The log is cut
//       once for each epoch, on adoption, and never before a durable position.
//   AC3. It starts without a vote, and gets one only from a writer that has seen this incarnation, or
//        from its predecessor in the same process.
//   AC4. lease_remaining() covers every lease that this keeper has granted, in any incarnation.
//   AC5. It follows no writer of another history, whatever the epochs say (LI3).
//   AC6. It promises nothing once it knows that it is retired, unless a later membership has undone that
//        step.
#pragma once

#include <tuple>

#include "base/status.h"
#include "log/protocol/messages.h"
#include "log/protocol/timing.h"

namespace spillway::log {

struct AcceptorState {
  Epoch promised{};
  WriterId promised_to{};
  EpochHistory history;
  Membership membership;
  io::Address self;  // As the last writer has addressed it.
  bool incomplete = false;
  Lineage lineage;
  NodeId
      id{};  // Drawn at the first start. It is lost with the rest, so it never outlives what it stands for.

  static auto fields(auto& s) {
    return std::tie(s.promised, s.promised_to, s.history, s.membership, s.self, s.incomplete, s.lineage,
                    s.id);
  }
  bool operator==(const AcceptorState&) const = default;
};

class Acceptor {
 public:
  Acceptor(AcceptorState state, Incarnation incarnation, const Timing& timing, io::Instant now);

  const AcceptorState& state() const { return state_; }
  Incarnation incarnation() const { return incarnation_; }
  Standing standing() const;
  Epoch adopted() const { return state_.history.last_epoch(); }
  bool follows(Epoch epoch) const {
    return epoch != Epoch{} && state_.promised == epoch && adopted() == epoch;
  }
  Members peers() const { return without_self(state_.membership.everyone()); }
  Members voting_peers() const { return without_self(state_.membership.voting_members()); }

  bool may_vote(const Vote& vote) const;
  void promise(Epoch epoch, WriterId writer, io::Instant now);
  bool has_writer(io::Instant now) const { return now < writer_heard_until_; }

  // AC5. Fails as a conflict.
  Status check_history(const Elected& elected, Lsn end, Lsn durable) const;
  bool vouches() const { return vouches_; }
  // Before the promise to that writer, if there is one to be made.
  void note_new_timeline(const Elected& elected);

  // Where a log that ends at `end` must be cut before the new writer may add to it.
  Result<Lsn> cut_for(const Elected& elected, Lsn end, Lsn durable) const;
  AcceptorState state_after(const Elected& elected) const;
  void adopt(const Elected& elected) { state_ = state_after(elected); }

  bool accepts(const Admit& admit) const { return follows(admit.epoch) && admit.incarnation == incarnation_; }
  void admit();
  // On the operator's word, which may be given for a copy of the disk too. So it does not vouch.
  void admit_on_trust();
  // AC3. The caller has found all that the predecessor held.
  void inherit_vote(io::Instant lease_end);
  bool is_trusted() const { return is_trusted_; }
  // The word was for the disk as it was, and must not give up commits that it misses later (EL9).
  void on_caught_up() { is_trusted_ = false; }
  // For a keeper that has to give up part of its log.
  void start_afresh(Incarnation incarnation);

  void grant_lease(io::Instant now);
  // From now on standbys are told that there is no writer, until it grants the next lease.
  void on_writer_cut_off() { writer_heard_until_ = {}; }
  void on_hang_up(Epoch epoch, io::Instant now);
  void on_resign(const Resign& resign);
  io::Duration lease_remaining(io::Instant now) const { return std::max(lease_end_, now) - now; }

 private:
  Members without_self(Members members) const;

  AcceptorState state_;
  Incarnation incarnation_;
  bool admitted_ = false;
  bool vouches_ = false;
  bool is_trusted_ = false;
  Timing timing_;
  io::Instant lease_end_;
  io::Instant writer_heard_until_;
};

}  // namespace spillway::log
