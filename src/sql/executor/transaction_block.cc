#include "sql/executor/transaction_block.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/check.h"
#include "base/memory_account.h"
#include "io/tasks/preemption.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/plan.h"
#include "txn/outcomes/recording.h"

namespace spillway::sql {

TransactionBlock::Nesting::Nesting(TransactionBlock& block, const Plan* outer)
    : block_(block), use_(block, outer) {
  if (block.sharing_) swap_pending_work();
}

TransactionBlock::Nesting::~Nesting() {
  if (checks_.is_set_aside) swap_pending_work();
}

// The inner statements finish their own checks and triggers, and must leave those of the outer one until it
// ends.
void TransactionBlock::Nesting::swap_pending_work() {
  block_.sharing_->checks.swap_statement(checks_);
  block_.sharing_->triggers.swap_statement(triggers_);
}

std::vector<TreeId> TransactionBlock::tables_written_by_callers() const {
  std::vector<TreeId> tables;
  for (const Use* use = innermost_use_; use != nullptr; use = use->outer_) {
    if (use->plan_ != nullptr)
      tables.insert(tables.end(), use->plan_->written_tables.begin(), use->plan_->written_tables.end());
  }
  return tables;
}

bool TransactionBlock::is_used_by_caller(TreeId table) const {
  for (const Use* use = innermost_use_; use != nullptr; use = use->outer_) {
    if (use->plan_ != nullptr && std::ranges::count(use->plan_->tables, table) > 0) return true;
  }
  return false;
}

void TransactionBlock::begin(int64_t now) {
  options_ = first_options_ = settings_.transaction_options();
  // READ ONLY is enforced here rather than in the engine, since a savepoint can take it back.
  or_fail(transaction_.begin({.isolation = options_.isolation}));
  state_ = State::implicit;
  has_ended_a_step_ = wants_no_block_ = has_finished_statement_ = false;
  start_time_ = now;
}

void TransactionBlock::make_implicit_block() {
  if (state_ == State::implicit) state_ = State::implicit_block;
}

void TransactionBlock::commit_with(const CommitAnswer* answer) {
  CHECK(!is_refused_);       // B4.
  if (loss_) [[unlikely]] {  // B5.
    has_lost_implicit_commit_ = true;
    fail_if_lost();
  }
  if (sharing_ || captured_ || torn_call_) prepare_commit();
  // Only now, since deferred triggers may have other effects.
  answer_of_commit_ = answer;
  const absl::Cleanup forget_answer = [this] { answer_of_commit_ = nullptr; };
  // A commit that has happened must not be reported as cancelled.
  const auto finish = io::InterruptScope::uninterruptible();
  const auto refusal = MemoryRefusal::forbidden();
  cursors_.close_unheld();
  const Status committed = notifier() != nullptr && notifier()->requests() > 0
                               ? commit_and_notify(*notifier())
                               : commit_writes({});
  parts().end(committed.ok()                        ? TransactionEnd::committed
              : committed.is(Code::outcome_unknown) ? TransactionEnd::in_doubt
                                                    : TransactionEnd::rolled_back);
  end();
  or_fail(committed);
}

// A COMMIT that fails ends the block.
void TransactionBlock::prepare_commit() try {
  const auto refusal = MemoryRefusal::allowed();
  if (sharing_) sharing_->checks.settle_deferred(sharing_->triggers, /*commits=*/true);
  if (sharing_ && sharing_->last_step) {
    cursors_.close_unheld();
    portals_.end_all();
    sharing_->last_step();
  }
  rethrow_torn_call();
  if (captured_) captured_->store();
} catch (...) {
  rollback();
  throw;
}

Status TransactionBlock::commit_and_notify(Notifier& notifier) {
  // A transaction without writes gets no place in the log, but its payloads may tell what it has read.
  const LogPosition seen = transaction_.visible_position();
  bool is_published = false;
  const auto publish = [&](LogPosition position) {
    transaction_.depend_on(notifier.publish(std::max(position, seen)));
    has_unconfirmed_channel_change_ = true;
    is_published = true;
  };
  if (notifier.has_notifications()) txn::require_outcome(transaction_);
  RETURN_IF_ERROR(commit_writes(publish));
  if (!is_published) publish(seen);
  return {};
}

Status TransactionBlock::commit_sealed(const OnPlaced& on_placed) {
  const Result<std::function<void(LogPosition)>> publish =
      catalog_.catalog().seal().sign(transaction_, sealed_changes_);
  Status checked = publish.ok()
                       ? Rights(catalog_.catalog().seal(), sealed_changes_, &transaction_).check_changes()
                       : publish.status();
  if (!checked.ok()) {
    undo_all();
    return checked;
  }
  RETURN_IF_ERROR(catalog_.commit([&](LogPosition position) {
    if (*publish) (*publish)(position);
    if (on_placed) on_placed(position);
  }));
  awaits_witnesses_ |= sealed_changes_.has_revocation();
  return {};
}

void TransactionBlock::rollback() {
  const auto refusal = MemoryRefusal::forbidden();
  undo_all();
  end();
}

void TransactionBlock::fail() {
  if (!is_explicit()) return rollback();
  state_ = State::failed;
  if (!marks_.empty() && undo_to(marks_.back()).ok()) return;
  undo_all_and_stay();
}

void TransactionBlock::undo_all_and_stay() {
  const auto refusal = MemoryRefusal::forbidden();
  undo_all();
  // What AND CHAIN goes on with. In PostgreSQL 15 a failure takes back the modes that BEGIN had asked for.
  // Its manual says otherwise, so a client that retries in this way must not lose its isolation.
  options_ = {.isolation = std::max(options_.isolation, first_options_.isolation),
              .read_only = first_options_.read_only};
}

void TransactionBlock::fail(SqlError& error) {
  if (!loss_ && (refuses_transaction(error) || is_of_lost_session(error))) lose(error);
  if (loss_) loss_->tell(error, error_may_be_hidden_);
  fail();
}

void TransactionBlock::open_failed(const TransactionOptions& modes) {
  CHECK(!is_open());
  options_ = first_options_ = modes;
  state_ = State::failed;
}

void TransactionBlock::lose(const SqlError& cause) {
  if (!is_open()) return;
  const auto refusal = MemoryRefusal::forbidden();
  portals_.end_all();
  undo_all_and_stay();
  if (loss_) {
    loss_->untell();
  } else {
    loss_ = std::make_unique<TransactionLoss>(cause);
  }
}

void TransactionBlock::lose(const SqlError& cause, const TransactionOptions& modes) {
  lose(cause);
  options_ = first_options_ = modes;
}

void TransactionBlock::disown(const SqlError& refusal) {
  is_refused_ = false;
  cursors_.close_unanswered();
  lose(refusal);
}

void TransactionBlock::roll_back_instead_of_commit() {
  const std::optional<SqlError> error =
      loss_ ? std::optional(loss_->error_of_commit(has_had_savepoints_)) : std::nullopt;
  rollback();
  if (error) throw *error;
}

void TransactionBlock::savepoint(std::string_view name) {
  require_explicit("SAVEPOINT");
  if (!loss_) add_mark(name);
  has_had_savepoints_ = true;
}

void TransactionBlock::commit_subtransaction() {
  CHECK(!torn_call_);  // B3.
  const Savepoint savepoint = marks_.back().savepoint;
  marks_.pop_back();
  or_fail(transaction_.release(savepoint));
}

Status TransactionBlock::roll_back_subtransaction() {
  const Mark mark = std::move(marks_.back());
  marks_.pop_back();
  RETURN_IF_ERROR(undo_to(mark));
  return transaction_.release(mark.savepoint);
}

void TransactionBlock::add_mark(std::string_view name) {
  rethrow_torn_call();
  marks_.push_back({std::string(name), or_fail(transaction_.savepoint()), catalog_.changes(), portals_.mark(),
                    options_.read_only, parts().mark()});
}

void TransactionBlock::release(std::string_view name) {
  require_explicit("RELEASE SAVEPOINT");
  if (loss_) return;  // TL1.
  const size_t position = find_mark(name);
  // As in PostgreSQL, and unlike other settings, READ ONLY ends with the savepoint in which it was set.
  if (options_.read_only && !marks_[position].read_only) {
    settings_.set("transaction_read_only", "off", /*local=*/true);
    options_.read_only = false;
  }
  or_fail(transaction_.release(marks_[position].savepoint));
  marks_.resize(position);
}

void TransactionBlock::rollback_to(std::string_view name) {
  require_explicit("ROLLBACK TO SAVEPOINT");
  error_may_be_hidden_ = true;
  if (loss_) loss_->untell();  // TL2.
  fail_if_lost();
  marks_.resize(find_mark(name) + 1);
  portals_.end_after(marks_.back().portals);
  or_fail(undo_to(marks_.back()));
  state_ = State::explicit_block;
}

TransactionOptions TransactionBlock::options_to_chain(bool commits) const {
  TransactionOptions chained = options_;
  if (!marks_.empty() && (!commits || has_failed())) chained.read_only = marks_.front().read_only;
  return chained;
}

void TransactionBlock::adopt_settings() {
  const TransactionOptions wanted = settings_.transaction_options();
  if (loss_) [[unlikely]] {  // Only ROLLBACK AND CHAIN has a use for it.
    options_.isolation = std::max(options_.isolation, wanted.isolation);
    return;
  }
  if (wanted.isolation != options_.isolation) {
    if (is_under_way()) {
      sql::fail(sqlstate::active_sql_transaction,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query");
    }
    or_fail(transaction_.set_options({.isolation = wanted.isolation}));
  }
  if (options_.read_only && !wanted.read_only && is_under_way()) {
    sql::fail(sqlstate::active_sql_transaction, "transaction read-write mode must be set before any query");
  }
  options_ = wanted;
}

void TransactionBlock::import_snapshot(ExportedSnapshots& all, std::string_view name,
                                       std::optional<ObjectId> database) {
  constexpr std::string_view too_late = "SET TRANSACTION SNAPSHOT must be called before any query";
  fail_if_lost();
  if (is_under_way()) sql::fail(sqlstate::active_sql_transaction, "{}", too_late);
  if (options_.isolation == Isolation::read_committed) {
    sql::fail(sqlstate::feature_not_supported,
              "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ");
  }
  const ExportedSnapshots::Entry exported = all.find(name, database);
  const Status imported = transaction_.import_snapshot(exported.snapshot);
  if (imported.is(Code::invalid_argument)) sql::fail(sqlstate::active_sql_transaction, "{}", too_late);
  or_fail(imported);
  catalog_.import(exported.schemas);
  has_queried_ = true;
}

Status TransactionBlock::note_confirmed() {
  has_unconfirmed_channel_change_ = false;
  if (sharing_) sharing_->audited.confirm();
  if (!awaits_witnesses_) [[likely]] {
    return {};
  }
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(catalog_.catalog().seal().await_witnesses());
  awaits_witnesses_ = false;
  return {};
}

void TransactionBlock::require_writable(std::string_view statement) const {
  if (!options_.read_only) return;
  sql::fail(sqlstate::read_only_sql_transaction, "cannot execute {} in a read-only transaction", statement);
}

void TransactionBlock::require_block(std::string_view statement) const {
  if (!is_block()) require_explicit(statement);
}

void TransactionBlock::forbid_block(std::string_view statement) {
  if (is_block()) {
    sql::fail(sqlstate::active_sql_transaction, "{} cannot run inside a transaction block", statement);
  }
  wants_no_block_ = true;
}

void TransactionBlock::require_explicit(std::string_view statement) const {
  if (is_explicit()) return;
  sql::fail(sqlstate::no_active_sql_transaction, "{} can only be used in transaction blocks", statement);
}

size_t TransactionBlock::find_mark(std::string_view name) const {
  for (size_t position = marks_.size(); position-- > 0;) {
    if (marks_[position].name == name) return position;
  }
  sql::fail(sqlstate::invalid_savepoint_specification, R"(savepoint "{}" does not exist)", name);
}

Status TransactionBlock::undo_to(const Mark& mark) {
  const auto refusal = MemoryRefusal::forbidden();  // B1.
  torn_call_.reset();
  parts().roll_back_to(mark.parts);
  catalog_.roll_back_to(mark.tables);
  options_.read_only = settings_.transaction_options().read_only;
  RETURN_IF_ERROR(transaction_.rollback_to(mark.savepoint));
  if (captured_) captured_->gaps().forget_undone_writes();
  return {};
}

void TransactionBlock::undo_all() {
  torn_call_.reset();
  cursors_.close_uncommitted();  // They read through the transaction.
  catalog_.roll_back_to({});
  transaction_.rollback();
  parts().end(TransactionEnd::rolled_back);
  marks_.clear();
}

// The parts have ended.
void TransactionBlock::end() {
  state_ = State::none;
  loss_.reset();
  has_queried_ = has_had_savepoints_ = false;
  marks_.clear();
  catalog_.forget_snapshot();
  portals_.end_all();
}

}  // namespace spillway::sql
