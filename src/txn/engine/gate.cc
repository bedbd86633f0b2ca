#include "txn/engine/gate.h"

#include <utility>

#include "base/check.h"
#include "io/tasks/interruptible.h"

namespace spillway::txn {
namespace {

constexpr io::Duration patience = log::Tail::patience_with_outage;
constexpr io::Duration patience_after_refusal = patience - log::Admission::patience;
// An interrupted confirmation costs a transaction its savepoints, so a healthy log's hiccup must not cause
// one.
constexpr io::Duration between_looks_at_interrupt = std::chrono::milliseconds(500);

Status commit_in_doubt(const Status& reason) {
  return error(Code::outcome_unknown, "the commit may or may not survive: {}", reason.message());
}

}  // namespace

Lsn Gate::dependency_or(Lsn least) const {
  Lsn dependency = std::max({least, dependency_, engine_.published()});
  if (engine_.last_tree_change() <= dependency) [[likely]] {
    return dependency;
  }
  for (const Tree* tree : trees_) dependency = std::max(dependency, tree->published());  // G5.
  return dependency;
}

Lsn Gate::least_snapshot(Lsn durable) const {
  if (dependency_or(durable) > durable) return engine_.tail().end();
  return std::max({durable, observed(), engine_.snapshot_floor()});
}

void Gate::end_transaction() {
  observed_ = observed();
  is_observing_ = false;
  const Lsn durable = engine_.tail().durable();
  if (const Lsn seen = dependency_or(durable); seen > durable) dependency_ = seen;
  trees_.clear();
  deferred_rows_.clear();
}

void Gate::excuse_read(Lsn lsn, Lsn durable) {
  if (dependency_ > durable || (excused_ != no_lsn && excused_by_ != durable)) return depend_only_on(lsn);
  excused_ = std::max(excused_, lsn);
  excused_by_ = durable;
}

void Gate::defer_statement(DeferredRow row) {
  constexpr size_t most_rows = 16;
  if (deferred_ <= engine_.tail().durable()) deferred_rows_.clear();
  if (deferred_rows_.size() == most_rows) return;
  deferred_rows_.push_back(std::move(row));
  deferred_ = std::max(deferred_, std::exchange(dependency_, before_statement_));
}

const Gate::DeferredRow* Gate::find_deferred(TreeId tree, Bytes key) const {
  const auto found = std::ranges::find_if(
      deferred_rows_, [&](const DeferredRow& row) { return row.tree == tree && row.key == key; });
  return found == deferred_rows_.end() || deferred_ <= engine_.tail().durable() ? nullptr : &*found;
}

void Gate::disown_unconfirmed() {
  if (slot_ != nullptr) slot_->take_revocation();
  if (has_unconfirmed_commit()) return;                             // G2.
  dependency_ = before_statement_ = deferred_ = excused_ = no_lsn;  // All that was confirmed is durable.
  observed_ = no_lsn;
}

io::Deadline Gate::take_deadline(io::Instant asked_at, io::Instant now) {
  const io::Instant waiting_since =
      std::clamp(engine_.tail().away_since(), std::min(asked_at, now), now);  // G4.
  return std::min(waiting_since + patience,
                  now + (std::exchange(is_impatient_, false) ? patience_after_refusal : patience));
}

Status Gate::check_patience() const {
  const bool has_run_out = is_behind_refusal_ && engine_.tail().away_since() <= io::now() - patience;
  return has_run_out ? engine_.tail().explain_silence() : Status();
}

Status Gate::confirm(const Interrupt* interrupt) {
  const Status status = confirm_once(has_unconfirmed_commit() ? nullptr : interrupt);  // G2.
  if (status.ok() || status.is(Code::outcome_unknown)) return status;
  return has_unconfirmed_commit() ? commit_in_doubt(status) : status;
}

Status Gate::await(const Receipt& receipt, const Interrupt* interrupt) {
  const io::Instant now = io::recent_time();
  const io::Deadline deadline = take_deadline(receipt.asked_at, now);
  const auto wait = [&](io::Deadline until) { return engine_.tail().confirm(receipt.seen, until); };
  for (io::Deadline until = now;;) {
    until = interrupt == nullptr ? deadline : std::min(deadline, until + between_looks_at_interrupt);
    // An automatic one may be a part of somebody's statement, as when nextval stores its counter.
    Status status = is_automatic_ ? io::wait_interruptibly(until, wait) : wait(until);
    if (!status.is(Code::timed_out)) [[likely]] {
      return status;
    }
    if (until == deadline) return engine_.tail().explain_silence();
    RETURN_IF_ERROR(interrupt->check());
  }
}

Status Gate::confirm_once(const Interrupt* interrupt) {
  if (slot_ != nullptr) [[unlikely]] {
    if (!engine_.tail().failure().ok())
      return error(Code::fenced, "this standby begins to follow the log afresh");
    if (is_automatic_ ? slot_->take_revocation() : slot_->is_revoked())  // G7.
      return error(Code::conflict,
                   "the primary lost touch with this standby, and has freed pages of the snapshot");
  }
  const Receipt receipt = take_receipt();
  const Status status = await(receipt, interrupt);
  if (status.ok()) [[likely]] {
    note_confirmed(receipt);
    has_commit_in_doubt_ = false;
    return {};
  }
  if (!receipt.has_commit()) return status;
  --receipts_with_commits_;
  has_commit_in_doubt_ = true;
  return commit_in_doubt(status);
}

Receipt Gate::take_receipt() {
  if (unconfirmed_commit_begun_at_) ++receipts_with_commits_;
  const Lsn observation = observed();
  // G8 without the floor. While the log stands still, a floor would never become durable, and one refused writer
  // would stop every read of the pages that are stuck (P4). So the observer waits instead, and is told nothing.
  const bool must_wait = observation != no_lsn && engine_.tail().away_since() <= io::recent_time();
  if (is_behind_refusal_)
    unanswered_since_ = std::min(engine_.tail().away_since(), io::recent_time());  // G4.
  return {.seen = dependency_or(std::max(engine_.tail().durable(), must_wait ? observation : no_lsn)),
          .observed = observation,
          .asked_at = std::exchange(unanswered_since_, std::nullopt).value_or(io::recent_time()),
          .commit_begun_at = std::exchange(unconfirmed_commit_begun_at_, std::nullopt)};
}

bool Gate::try_to_confirm(const Receipt& receipt) {
  CHECK(slot_ == nullptr);  // G7.
  const log::Tail& tail = engine_.tail();
  // As Tail::confirm(), which would wait.
  if (receipt.seen > tail.durable() || tail.lease_expiry() <= io::now() || !tail.failure().ok()) return false;
  note_confirmed(receipt);
  return true;
}

Status Gate::confirm(const Receipt& receipt, const Interrupt& interrupt) {
  CHECK(slot_ == nullptr);                                                                // G7.
  const Status status = await(receipt, has_unconfirmed_commit() ? nullptr : &interrupt);  // G2.
  if (!status.ok()) return has_unconfirmed_commit() ? commit_in_doubt(status) : status;
  note_confirmed(receipt);
  return {};
}

void Gate::note_confirmed(const Receipt& receipt) {
  CHECK(receipt.seen <= engine_.tail().durable());                                      // R5.
  if (receipt.observed > receipt.seen) engine_.raise_snapshot_floor(receipt.observed);  // G8.
  if (const std::optional<io::Instant> begun_at = receipt.commit_begun_at) {
    --receipts_with_commits_;
    engine_.counters().commit_time.record(std::max(io::recent_time(), *begun_at) - *begun_at);
  }
}

}  // namespace spillway::txn
