// Gate stands between a session and its client. It knows how much of the log the session has
// seen, in all its transactions, and lets nothing out before that is safe.
//   G1. After confirm(), all that was seen is durable (R5), and the lease was valid at some moment
//       after it was read (R6).
//   G2. A commit that has its place in the log is never reported as refused.
//   G3. The version that an excused write has replaced counts as seen by the next read that might meet its
//       row. Unless the statement answers early, that is any read.
//   G4. While storage is away, the time that a statement has waited already, as for a lock, counts toward
//       its patience. So does the time behind a refused request of the same client.
//   G5. A commit that makes, drops or redefines a tree, or gives it another base or an overlay, can be seen
//       without reading a page that it wrote. So it counts as seen by every transaction that uses the tree,
//       whether it came before or after that use.
//   G6. An excused read does not count as seen, as long as all of its statement's answer is that of one
//       durable position (journal/early-answers.md).
//   G7. Asking again does not help what was read from a revoked snapshot. It is refused until it is disowned.
//   G8. Whoever learns that a transaction has ended finds its commit in every later snapshot, in any session
//       and on any standby. A commit frees its locks before it is durable, so that does not hold by itself.
//       Any look at other transactions, such as a request for a lock, therefore counts as an observation of
//       all commits that have their place in the log. The session's own snapshots include those at once, and
//       confirm() raises the engine's snapshot floor to them before it lets anything out. Nobody waits for
//       that, except a reader who then meets a change that is not durable (journal/snapshot-floor.md).
//   G9. A confirmation may be put off with a receipt. It then waits only for what had been seen by then. A
//       commit counts as unconfirmed until its own receipt is confirmed, so G2 also holds for the refusal of
//       an earlier one.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "spillway/transaction.h"
#include "txn/common/interrupt.h"
#include "txn/engine/engine.h"
#include "txn/engine/receipt.h"

namespace spillway::txn {

class Gate {
 public:
  Gate(Engine& engine, Confirmation confirmation)
      : engine_(engine),
        is_automatic_(confirmation == Confirmation::automatic),
        may_observe_(!engine.is_standby()) {}

  // A row that the transaction has written over a version which was not durable (G3).
  struct DeferredRow {
    TreeId tree;
    std::string key;
    std::optional<std::string> from_durable;  // What it would have made of the durable version.
  };

  // These take a position or a record's LSN. The last is for a read that has met no DeferredRow.
  void depend_on(Lsn lsn) { depend_only_on(std::max(lsn, deferred_)); }
  void depend_on_rows_of(TreeId tree, Lsn lsn) {
    const bool may_meet_one =
        !answers_early_ || std::ranges::count(deferred_rows_, tree, &DeferredRow::tree) > 0;
    may_meet_one ? depend_on(lsn) : depend_only_on(lsn);
  }
  void depend_only_on(Lsn lsn) {
    dependency_ = std::max({dependency_, lsn, lsn > excused_by_ ? excused_ : no_lsn});
  }
  void depend_without_excuse_on(Lsn position) {
    depend_only_on(position);
    before_statement_ = std::max(before_statement_, position);
  }
  // Before the transaction first looks at the tree, which must last until end_transaction() (G5).
  void use_tree(const Tree& tree) { trees_.push_back(&tree); }
  void end_transaction();
  // G8. It covers all that the open transaction learns of others until it ends.
  void observe_others() {
    if (!is_observing_ && may_observe_) is_observing_ = true;
  }
  void never_observe() { may_observe_ = false; }
  // Where a new snapshot must be at least, given the durable end of the log.
  Lsn least_snapshot(Lsn durable) const;
  void watch(SnapshotSlot& slot) { slot_ = &slot; }  // On a standby, for N2 in snapshots.h.
  // The end of all that has been seen, or `least` if that is later.
  Lsn dependency_or(Lsn least) const;
  // Between transactions. Nothing that was seen since the last confirmation will ever be shown.
  void disown_unconfirmed();

  void begin_statement() {
    if (!unanswered_since_) unanswered_since_ = io::recent_time();
    before_statement_ = dependency_;
    excused_ = no_lsn;
    answers_early_ = false;
  }
  void answer_early() { answers_early_ = true; }
  // False too if the statement has to wait anyway.
  bool answers_early() const { return answers_early_ && dependency_ <= engine_.tail().durable(); }
  // G6, for a read that would have given the same at `durable`.
  void excuse_read(Lsn lsn, Lsn durable);
  // Whether confirm() would wait longer because of the current statement.
  bool is_held_by_statement() const {
    return dependency_ > before_statement_ && dependency_ > engine_.tail().durable();
  }
  void defer_statement(DeferredRow row);
  Lsn deferred() const { return deferred_; }
  // Null too if it no longer matters.
  const DeferredRow* find_deferred(TreeId tree, Bytes key) const;

  void note_commit(Lsn position, io::Instant begun_at) {
    depend_on(position);
    before_statement_ = dependency_;  // A commit is never excused.
    is_observing_ = false;            // It lies behind all that was observed, and confirm() waits for it.
    if (!unconfirmed_commit_begun_at_) unconfirmed_commit_begun_at_ = begun_at;
  }
  bool has_unconfirmed_commit() const {
    return unconfirmed_commit_begun_at_ || receipts_with_commits_ > 0 || has_commit_in_doubt_;
  }
  // The client has waited for the log once already, and should not have to wait as long again.
  void note_refused_commit() { is_impatient_ = true; }
  // G4. While this is set, patience counts from the start of the outage. It is cleared if there is none.
  bool set_behind_refusal(bool is_behind) {
    return is_behind_refusal_ = is_behind && engine_.tail().away_since() <= io::now();
  }
  // Fails if that patience has run out.
  Status check_patience() const;

  // Until it succeeds, it keeps saying that an unconfirmed commit is in doubt. A long wait for anything
  // else ends with the interrupt's error, if one is given.
  Status confirm(const Interrupt* interrupt = nullptr);
  // G9.
  Receipt take_receipt();
  bool try_to_confirm(const Receipt& receipt);
  Status confirm(const Receipt& receipt, const Interrupt& interrupt);

  // For a call that has learned all that it will tell, and has only its change left to make, which cannot
  // fail. It may make it only if this succeeds (X3). Either way, its pass() then waits no more.
  Status pass_early() {
    if (!is_automatic_) return {};
    has_passed_early_ = true;
    return confirm_once();
  }

  // What a call may return, given what it would like to.
  template <typename Outcome>
  Outcome pass(Outcome outcome) {
    if (is_automatic_ && !std::exchange(has_passed_early_, false)) RETURN_IF_ERROR(confirm_once());
    return outcome;
  }

 private:
  io::Deadline take_deadline(io::Instant asked_at, io::Instant now);
  // Only the first failure speaks of a commit, since a later call's own fate is known.
  Status confirm_once(const Interrupt* interrupt = nullptr);
  Lsn observed() const { return is_observing_ ? engine_.tail().end() : observed_; }
  Status await(const Receipt& receipt, const Interrupt* interrupt);
  void note_confirmed(const Receipt& receipt);

  Engine& engine_;
  const bool is_automatic_;
  bool may_observe_;  // The transactions of a standby commit nothing.
  SnapshotSlot* slot_ = nullptr;
  Lsn dependency_ = no_lsn;
  Lsn before_statement_ = no_lsn;
  Lsn deferred_ = no_lsn;
  Lsn excused_ = no_lsn;
  Lsn excused_by_ = no_lsn;
  Lsn observed_ = no_lsn;  // By transactions that have ended without a commit in the log.
  absl::InlinedVector<const Tree*, 4> trees_;
  std::optional<io::Instant> unconfirmed_commit_begun_at_;
  std::optional<io::Instant> unanswered_since_;
  uint32_t receipts_with_commits_ = 0;
  bool is_impatient_ = false;
  bool is_behind_refusal_ = false;
  bool has_passed_early_ = false;
  bool has_commit_in_doubt_ = false;
  bool answers_early_ = false;
  bool is_observing_ = false;
  std::vector<DeferredRow> deferred_rows_;
};

}  // namespace spillway::txn
