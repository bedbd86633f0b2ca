// TransactionBlock is a session's transaction as PostgreSQL's clients know it: implicit, begun by
// BEGIN, or failed.
//   B1. The engine's transaction, the schema, the portals and all that parts() lists begin, end and roll back
//       to a savepoint together.
//   B2. An error undoes the work since the last savepoint at once, and so releases its locks,
//       although the block stays failed until the client ends it.
//   B3. A function that has written and then failed is rolled back, even if its error is dropped, as by a
//       join that has read ahead of its LIMIT. The error comes again before anything is committed or
//       released.
//   B4. Once a confirmation has been refused, nothing is committed before disown().
//   B5. A transaction that is lost has no part in the engine any more, and never commits.
#pragma once

#include <cstdint>
#include <forward_list>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/preload.h"
#include "sql/activity/audit_log.h"
#include "sql/catalog/catalog_view.h"
#include "sql/executor/captured_changes.h"
#include "sql/executor/cursors.h"
#include "sql/executor/foreign_key_checks.h"
#include "sql/executor/portals.h"
#include "sql/executor/transaction_loss.h"
#include "sql/executor/trigger_queue.h"
#include "sql/settings/settings.h"
#include "sql/state/advisory_holds.h"
#include "sql/state/client.h"
#include "sql/state/exported_snapshots.h"
#include "sql/state/notifications.h"
#include "sql/state/transaction_effects.h"
#include "sql/state/transaction_parts.h"

namespace spillway::sql {

class TransactionBlock {
 public:
  TransactionBlock(Transaction& transaction, CatalogView& catalog, Settings& settings, Cursors& cursors,
                   Workspace& workspace, SessionRights& rights, ProfileHistory& profiles)
      : transaction_(transaction),
        catalog_(catalog),
        settings_(settings),
        cursors_(cursors),
        workspace_(workspace),
        rights_(rights),
        setting_changes_(settings, profiles),
        revoked_users_(catalog.catalog().revocations()),
        advisory_locks_(transaction, profiles) {}

  // While it lives, the session's own DDL leaves the tables of that plan alone. The plan may be null.
  class Use {
   public:
    Use(TransactionBlock& block, const Plan* plan)
        : block_(block), plan_(plan), outer_(std::exchange(block.innermost_use_, this)) {}
    Use(const Use&) = delete;
    Use& operator=(const Use&) = delete;
    ~Use() { block_.innermost_use_ = outer_; }

   private:
    friend class TransactionBlock;

    TransactionBlock& block_;
    const Plan* plan_;
    const Use* outer_;
  };

  // While it lives, a statement stands still and a function runs others.
  class Nesting {
   public:
    // `outer` is null between statements.
    Nesting(TransactionBlock& block, const Plan* outer);
    Nesting(const Nesting&) = delete;
    Nesting& operator=(const Nesting&) = delete;
    ~Nesting();

   private:
    void swap_pending_work();

    TransactionBlock& block_;
    Use use_;
    ForeignKeyChecks::OfStatement checks_;
    TriggerQueue::OfStatement triggers_;
  };

  bool is_open() const { return state_ != State::none; }
  bool is_explicit() const { return state_ == State::explicit_block || has_failed(); }
  bool has_failed() const { return state_ == State::failed; }
  // Whether other statements may share the transaction: after BEGIN, or within one simple query or function.
  bool is_block() const { return is_explicit() || state_ == State::implicit_block || is_in_function(); }
  // Whether the running statement has the transaction to itself, so that a procedure may end it.
  bool belongs_to_statement() const { return state_ == State::implicit && marks_.empty(); }
  bool is_under_way() const { return has_queried_ || !marks_.empty(); }
  bool is_in_function() const { return innermost_use_ != nullptr; }
  // By a statement that is waiting for the running function.
  bool is_used_by_caller(TreeId table) const;
  std::vector<TreeId> tables_written_by_callers() const;
  int64_t start_time() const { return start_time_; }
  const TransactionOptions& options() const { return options_; }
  // What AND CHAIN goes on with. As in PostgreSQL, only a commit keeps a READ ONLY that was set in a
  // savepoint.
  TransactionOptions options_to_chain(bool commits) const;
  Portals& portals() { return portals_; }
  AdvisoryHolds& advisory_locks() { return advisory_locks_; }
  RowShares& row_shares() { return sharing().shares; }
  ForeignKeyChecks& foreign_keys() { return sharing().checks; }
  TriggerQueue& triggers() { return sharing().triggers; }
  // The second is empty, and the first null, until the session has used a channel.
  Notifier* notifier() const { return sharing_ && sharing_->notifier ? &*sharing_->notifier : nullptr; }
  std::optional<Notifier>& place_of_notifier() { return sharing().notifier; }
  AuditedChanges& audited_changes() { return sharing().audited; }
  void preload() const {
    if (captured_) preload_object(*captured_);
  }
  void note_write(TreeId lock_tree) {
    if (captured_) captured_->gaps().note_write(lock_tree);
  }
  CapturedChanges& captured_changes(SessionState& session) {
    if (!captured_) captured_ = std::make_unique<CapturedChanges>(session);
    return *captured_;
  }
  // After a statement has run, and before it answers.
  void finish_statement(Execution& execution) {
    has_finished_statement_ = true;
    rethrow_torn_call();
    if (!sharing_) return;
    sharing_->triggers.end_writes();
    sharing_->checks.finish_statement(execution);
    sharing_->triggers.finish_statement(execution);
  }
  bool has_pending_checks_of(const Table& table) const {
    return sharing_ && (sharing_->checks.involves(table) || sharing_->triggers.involves(table));
  }

  void begin(int64_t now);
  void make_implicit_block();
  // Whether nothing has come since the BEGIN or AND CHAIN that has begun it. Another like it would do as well.
  bool is_untouched() const { return is_untouched_ && state_ == State::explicit_block && !loss_; }
  void note_start_of_statement() { is_untouched_ = false; }
  void make_explicit() {
    is_untouched_ = !has_finished_statement_ && !is_under_way();
    if (!has_failed()) state_ = State::explicit_block;
  }
  void commit() { commit_with(nullptr); }
  // For a commit after which the client's message has nothing left to do but give that answer.
  void commit(const CommitAnswer& answer) { commit_with(&answer); }
  const CommitAnswer* answer_of_commit() const { return answer_of_commit_; }
  // It runs before each later commit, once no query is open. If it fails, the transaction is rolled back.
  void set_last_step(std::function<void()> step) { sharing().last_step = std::move(step); }
  void commit_if_implicit() {
    if (is_open() && !is_explicit()) commit();
  }
  void rollback();
  void fail();
  // The same for an error that is about to be sent, which this may replace. A refusal loses the transaction.
  void fail(SqlError& error);
  // In place of a BEGIN or an AND CHAIN that did not run.
  void open_failed(const TransactionOptions& modes);
  // Undoes all of it, savepoints included, and leaves the telling for later (transaction_loss.h).
  void lose(const SqlError& cause);
  // The same for one that was open in a session which is gone. ROLLBACK AND CHAIN goes on with its modes.
  void lose(const SqlError& cause, const TransactionOptions& modes);
  // The same after a confirmation has been refused. No transaction need be open.
  void disown(const SqlError& refusal);
  bool is_lost() const { return loss_ != nullptr; }
  bool has_untold_loss() const { return loss_ && !loss_->is_told(); }
  void fail_if_lost() const {
    if (loss_) throw loss_->cause();
  }
  // Until the next statement begins, an error does not count as telling the application of a loss.
  void set_error_may_be_hidden(bool may_be) { error_may_be_hidden_ = may_be; }
  // For COMMIT, if it has failed or is lost. It rolls back, and then fails if it was lost (TL3).
  void roll_back_instead_of_commit();
  bool has_lost_implicit_commit() const { return has_lost_implicit_commit_; }  // TL4.
  void note_refusal() { is_refused_ = true; }                                  // B4.
  bool is_refused() const { return is_refused_; }
  // A DISCARD ALL is unanswered until its reply may leave.
  void note_reset() { has_unanswered_reset_ = true; }
  void note_answer() {
    has_unanswered_reset_ = false;
    if (cursors_.has_unanswered()) cursors_.note_answer();
  }
  bool has_unanswered_reset() const { return has_unanswered_reset_; }
  // B3.
  void note_torn_call(const SqlError& error) { torn_call_ = std::make_unique<SqlError>(error); }
  void rethrow_torn_call() const {
    if (torn_call_) [[unlikely]] {
      throw SqlError(*torn_call_);
    }
  }

  bool has_savepoints() const { return !marks_.empty(); }
  // What ROLLBACK TO the innermost would leave. There must be one.
  const ObjectChanges& changes_before_savepoint() const { return marks_.back().tables; }
  void savepoint(std::string_view name);
  void release(std::string_view name);
  void rollback_to(std::string_view name);
  // The savepoint of a function's block that handles exceptions. No client knows of it.
  void begin_subtransaction() { add_mark({}); }
  void commit_subtransaction();
  Status roll_back_subtransaction();

  // After a setting has changed, which may have been a mode of this transaction.
  void adopt_settings();
  // After AND CHAIN has set the modes. No failure takes those back.
  void note_chained() { first_options_ = options_; }
  void note_query() { has_queried_ = true; }
  std::forward_list<ExportedSnapshots::Listing>& exported_snapshots() { return exports_.listings; }
  void import_snapshot(ExportedSnapshots& all, std::string_view name, std::optional<ObjectId> database);
  RevokedUsers& revoked_users() { return revoked_users_; }
  SealedChanges& sealed_changes() { return sealed_changes_; }
  // Once its commits are confirmed, and before the client hears of them (SE5 in seal.h).
  Status note_confirmed();
  bool awaits_witnesses() const { return awaits_witnesses_; }
  // Whether that has anything to do.
  bool awaits_confirmation() const {
    return awaits_witnesses_ || has_unconfirmed_channel_change_ ||
           (sharing_ && sharing_->audited.awaits_confirmation());
  }
  // A NOTIFY, LISTEN or UNLISTEN has committed. The log may know nothing of it, but no refusal can take it
  // back.
  bool has_unconfirmed_channel_change() const { return has_unconfirmed_channel_change_; }
  void require_writable(std::string_view statement) const;
  void require_block(std::string_view statement) const;
  void forbid_block(std::string_view statement);
  bool has_ended_a_step() const { return has_ended_a_step_; }
  // After each Execute. A statement that forbids a block commits at once, if it is the first of its
  // transaction. The completion is null if its portal is suspended.
  void end_step_of_pipeline(const Completion* completion) {
    if (!std::exchange(has_ended_a_step_, true) && wants_no_block_ && is_open() && !is_explicit())
        [[unlikely]] {
      completion != nullptr ? commit({*completion}) : commit();
    }
  }

 private:
  enum class State : uint8_t { none, implicit, implicit_block, explicit_block, failed };

  // A session that uses no foreign key, trigger, FOR SHARE, channel or DDL goes without.
  struct Sharing {
    explicit Sharing(TransactionBlock& block)
        : shares(block.workspace_, block.transaction_),
          checks(block.transaction_, shares, block.options_, {block.workspace_, block.settings_},
                 block.rights_),
          triggers(checks.modes(), {block.workspace_, block.settings_}) {}

    using Parts = PartList<ForeignKeyChecks, TriggerQueue, RowShares, AuditedChanges, Notifier>;
    using Mark = Parts::Mark;

    Parts parts() { return Parts(&checks, &triggers, &shares, &audited, notifier ? &*notifier : nullptr); }
    Mark mark() { return parts().mark(); }
    void roll_back_to(const Mark& mark) { parts().roll_back_to(mark); }
    void end(TransactionEnd how) { parts().end(how); }

    RowShares shares;
    ForeignKeyChecks checks;
    TriggerQueue triggers;
    std::function<void()> last_step;
    AuditedChanges audited;
    std::optional<Notifier> notifier;
  };

  // The feed's consumers wait for the end of the captured changes, so those come early.
  using Parts = PartList<Cursors, CapturedChanges, SettingChanges, RevokedUsers, SealedChanges, Sharing,
                         AdvisoryHolds, SnapshotExports>;

  struct Mark {
    std::string name;
    Savepoint savepoint;
    ObjectChanges tables;
    Portals::Mark portals;  // They outlast a failure, and end only with the client's ROLLBACK.
    bool read_only = false;
    Parts::Mark parts;
  };

  Parts parts() {
    return Parts(&cursors_, captured_.get(), &setting_changes_, &revoked_users_, &sealed_changes_,
                 sharing_.get(), &advisory_locks_, &exports_);
  }
  Sharing& sharing() {
    if (!sharing_) sharing_ = std::make_unique<Sharing>(*this);
    return *sharing_;
  }
  void add_mark(std::string_view name);
  void commit_with(const CommitAnswer* answer);
  void prepare_commit();

  using OnPlaced = std::function<void(LogPosition)>;
  Status commit_writes(const OnPlaced& on_placed) {
    return sealed_changes_.size() == 0 ? catalog_.commit(on_placed) : commit_sealed(on_placed);
  }
  Status commit_sealed(const OnPlaced& on_placed);
  Status commit_and_notify(Notifier& notifier);
  void require_explicit(std::string_view statement) const;
  size_t find_mark(std::string_view name) const;
  Status undo_to(const Mark& mark);
  void undo_all();
  void undo_all_and_stay();
  void end();

  Transaction& transaction_;
  CatalogView& catalog_;
  Settings& settings_;
  Cursors& cursors_;
  Workspace& workspace_;
  SessionRights& rights_;
  std::unique_ptr<Sharing> sharing_;
  std::unique_ptr<CapturedChanges> captured_;  // Null until it writes to a table.
  std::unique_ptr<SqlError> torn_call_;        // No savepoint is younger, so any rollback undoes the call.
  SnapshotExports exports_;
  std::unique_ptr<TransactionLoss> loss_;
  const Use* innermost_use_ = nullptr;
  const CommitAnswer* answer_of_commit_ = nullptr;

  State state_ = State::none;
  bool has_queried_ = false;
  bool has_finished_statement_ = false;
  bool is_untouched_ = false;
  bool has_ended_a_step_ = false;
  bool wants_no_block_ = false;
  bool has_had_savepoints_ = false;  // The client may not have heard of a RELEASE.
  bool error_may_be_hidden_ = false;
  bool has_lost_implicit_commit_ = false;
  bool awaits_witnesses_ = false;
  bool has_unconfirmed_channel_change_ = false;
  bool is_refused_ = false;
  bool has_unanswered_reset_ = false;
  TransactionOptions options_;
  TransactionOptions first_options_;
  int64_t start_time_ = 0;
  Portals portals_;
  std::vector<Mark> marks_;
  SettingChanges setting_changes_;
  RevokedUsers revoked_users_;
  SealedChanges sealed_changes_;
  AdvisoryHolds advisory_locks_;
};

}  // namespace spillway::sql
