// TransactionBlock is a session's transaction as PostgreSQL's clients know it: implicit, begun by
// BEGIN, or failed.
//   B1. The engine's transaction, the schema, the portals and all that parts() lists begin, end and roll back
//       to a savepoint together.
//   B2. An error undoes the work since the last savepoint at once, and so releases its locks,
//       although the block stays failed until the client ends it.
//   B3. A function that has written and then failed is rolled back, even if its error is dropped, as by a
//       join that has read ahead of its LIMIT. The error comes again before anything is committed or
//       released.
//   B4. Once a confirmation has been refused, nothing is committed before abort().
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
#include "sql/executor/additions.h"
#include "sql/executor/captured_changes.h"
#include "sql/executor/cursors.h"
#include "sql/executor/foreign_key_checks.h"
#include "sql/executor/portals.h"
#include "sql/executor/trigger_queue.h"
#include "sql/settings/settings.h"
#include "sql/state/advisory_holds.h"
#include "sql/state/client.h"
#include "sql/state/exported_snapshots.h"
#include "sql/state/notifications.h"
#include "sql/state/transaction_effects.h"
#include "sql/state/transaction_ids.h"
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
  // Zero until it has asked for one.
  int64_t id() const { return sharing_ && sharing_->id ? sharing_->id->get() : 0; }
  int64_t assign_id();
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
  bool has_additions() const { return additions_ && additions_->has_any(); }
  bool has_additions_to(TreeId tree) const { return additions_ && additions_->has_any_to(tree); }
  Additions& additions(SessionState& session) {
    if (!additions_) additions_ = std::make_unique<Additions>(session);
    return *additions_;
  }
  void settle_additions_before(const Plan& plan) {
    if (additions_) additions_->settle_before(plan);
  }
  // After a statement has run, and before it answers.
  void finish_statement(Execution& execution) {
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
  void make_explicit() { state_ = State::explicit_block; }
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
  // Fails it for good: no savepoint is left to roll back to.
  void abort();
  // Makes it stand for a block that was open in a session which is gone. The first error in it is 40001, and so
  // are those of COMMIT and ROLLBACK TO. ROLLBACK AND CHAIN goes on with its modes.
  enum class Loss : uint8_t { none, untold, told };
  void lose(Loss loss, const TransactionOptions& modes);
  Loss loss() const { return loss_; }
  void tell_of_loss(SqlError& error);
  void note_refusal() { is_refused_ = true; }  // B4.
  bool is_refused() const { return is_refused_; }
  // A DISCARD ALL is unanswered until its reply may leave.
  void note_reset() { has_unanswered_reset_ = true; }
  void note_answer() { has_unanswered_reset_ = false; }
  bool has_unanswered_reset() const { return has_unanswered_reset_; }
  // B3.
  void note_torn_call(const SqlError& error) { torn_call_ = std::make_unique<SqlError>(error); }
  void rethrow_torn_call() const {
    if (torn_call_) [[unlikely]] {
      throw SqlError(*torn_call_);
    }
  }
  // If so, the client may believe that it has got over the failure, and no COMMIT may roll back in silence.
  bool has_lost_savepoints() const { return has_lost_savepoints_; }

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

  // A session that uses no foreign key, trigger, FOR SHARE, channel, id or DDL goes without.
  struct Sharing {
    explicit Sharing(TransactionBlock& block)
        : shares(block.workspace_, block.transaction_),
          checks(block.transaction_, shares, block.options_, {block.workspace_, block.settings_},
                 block.rights_),
          triggers(checks.modes(), {block.workspace_, block.settings_}) {}

    using Parts =
        PartList<ForeignKeyChecks, TriggerQueue, RowShares, AuditedChanges, Notifier, OwnTransactionId>;
    using Mark = Parts::Mark;

    Parts parts() {
      return Parts(&checks, &triggers, &shares, &audited, notifier ? &*notifier : nullptr,
                   id ? &*id : nullptr);
    }
    Mark mark() { return parts().mark(); }
    void roll_back_to(const Mark& mark) { parts().roll_back_to(mark); }
    void end(TransactionEnd how) { parts().end(how); }

    RowShares shares;
    ForeignKeyChecks checks;
    TriggerQueue triggers;
    std::function<void()> last_step;
    AuditedChanges audited;
    std::optional<Notifier> notifier;
    std::optional<OwnTransactionId> id;
  };

  // The feed's consumers wait for the end of the captured changes, so those come early.
  using Parts = PartList<Cursors, CapturedChanges, SettingChanges, RevokedUsers, SealedChanges, Additions,
                         Sharing, AdvisoryHolds, SnapshotExports>;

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
                 additions_.get(), sharing_.get(), &advisory_locks_, &exports_);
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
  OnPlaced with_id(OnPlaced on_placed);
  Status commit_and_notify(Notifier& notifier);
  void require_explicit(std::string_view statement) const;
  size_t find_mark(std::string_view name) const;
  Status undo_to(const Mark& mark);
  void undo_all();
  void end();

  Transaction& transaction_;
  CatalogView& catalog_;
  Settings& settings_;
  Cursors& cursors_;
  Workspace& workspace_;
  SessionRights& rights_;
  std::unique_ptr<Sharing> sharing_;
  std::unique_ptr<CapturedChanges> captured_;  // Null until it writes to a table.
  std::unique_ptr<Additions> additions_;       // Null until the session has asked to share some.
  std::unique_ptr<SqlError> torn_call_;        // No savepoint is younger, so any rollback undoes the call.
  SnapshotExports exports_;
  const Use* innermost_use_ = nullptr;
  const CommitAnswer* answer_of_commit_ = nullptr;

  State state_ = State::none;
  Loss loss_ = Loss::none;
  bool has_queried_ = false;
  bool has_ended_a_step_ = false;
  bool wants_no_block_ = false;
  bool has_had_savepoints_ = false;  // The client may not have heard of a RELEASE.
  bool has_lost_savepoints_ = false;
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
