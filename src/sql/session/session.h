// Session is the SQL side of one connection. One task uses it, cancel() and terminate() excepted.
//   S1. A call that returns an error has failed the transaction, as PostgreSQL does. No exception
//       leaves it. After 08007 the fate of a commit is unknown, and the connection should close.
//   S2. No call waits for the log. Nothing that it produced, errors included, may reach the client
//       before a later confirm() has succeeded (R5, R6).
//   S3. Outside BEGIN, the statements up to sync(), or of one simple query, are one transaction.
//   S4. A statement always runs with a plan for the current definition of its tables.
//   S5. Rows have the names and types that their statement was prepared with. prepare() and bind() lock its
//       tables, so one that is prepared and run in one transaction never fails for another session's DDL.
// Statements and portals belong to the session that made them, and are destroyed before it.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "sql/activity/activity.h"
#include "sql/executor/command.h"
#include "sql/executor/portals.h"
#include "sql/session/engine.h"
#include "sql/session/pipeline.h"
#include "sql/session/recent_statements.h"
#include "sql/session/statement.h"
#include "sql/state/client.h"
#include "sql/state/notifications.h"
#include "sql/state/session_profile.h"
#include "sql/types/error.h"
#include "txn/engine/receipt.h"

namespace spillway::txn {
class FetchRequest;
}

namespace spillway::sql {

class ReplicationCommands;
class SessionState;
class Settings;
class SimpleQuery;

// Null means success.
using Failure = std::unique_ptr<SqlError>;

enum class TransactionStatus : char { idle = 'I', in_block = 'T', failed = 'E' };

// A statement with its parameters, and how far it has run. Binding it again allocates nothing.
class Portal {
 public:
  Portal();
  ~Portal();

  // Frees what a suspended run holds, such as the memory of a sort.
  void close();
  void preload() const;
  // False once it has been closed, or has ended with its transaction or savepoint.
  bool is_live() const { return member_ && member_->is_live(); }
  bool has_memory_waiver() const { return statement_ && statement_->has_memory_waiver(); }

  // After a successful bind().
  const ResultColumns& columns() const { return statement_->columns(); }
  const std::string& text() const { return statement_->text(); }

 private:
  friend class Session;

  std::shared_ptr<Statement> statement_;
  std::shared_ptr<const Plan> write_plan_;  // As of the Bind. A query has its own in its Run.
  std::unique_ptr<Portals::Member> member_;
};

// What the answer to a finished request waits for, and what is settled once it may leave.
struct DeferredAnswer {
  bool has_commit() const { return receipt && receipt->has_commit(); }

  std::optional<txn::Receipt> receipt;  // None if it depends on nothing.
  ProfileHistory::Pointer profile;      // Null if the request has not changed it.
};

class Session {
 public:
  // The client, the settings and the peer must outlive it. Destroying it rolls back. The id is positive,
  // and no other session of the engine has it.
  Session(Engine& engine, Client& client, Settings& settings, int32_t backend_id, Peer* peer = nullptr);
  ~Session();

  // The simple protocol: runs each statement, with describe, rows and complete to the client.
  [[nodiscard]] Failure query(std::string_view text);

  // Parameter types that are missing or unknown are inferred.
  [[nodiscard]] Failure prepare(std::string_view text, std::span<const Type> parameter_types,
                                std::shared_ptr<Statement>& statement);
  // The same for a statement that the profile has. Fails with 0A000 if its columns have changed since.
  [[nodiscard]] Failure prepare(const StatementDefinition& definition, std::shared_ptr<Statement>& statement);
  // Before its types or columns are shown. It may be left from a Parse whose confirmation failed.
  void depend_on(const Statement& statement);
  // Copies the parameters, of which there must be as many as the statement has. A query takes its snapshot.
  [[nodiscard]] Failure bind(const std::shared_ptr<Statement>& statement,
                             std::span<const RawParameter> parameters, Portal& portal);
  // Sends up to `max_rows` rows to the client, or all if it is zero. `completion` is left empty if
  // the portal is suspended. One that is not live fails with 34000.
  [[nodiscard]] Failure execute(Portal& portal, uint64_t max_rows, std::optional<Completion>& completion);
  // As bind() and then execute() to the end, for one statement of the pipeline, whose plan needs no portal.
  // It calls `on_bound` in between. `running` stands for the portal, which would have gone cold. It is live
  // afterwards if that would be.
  [[nodiscard]] Failure run(Pipeline& pipeline, size_t position, Portals::Member& running,
                            absl::FunctionRef<void()> on_bound, Completion& completion);
  Portals::Member make_stand_in() const { return Portals::Member(*state_); }
  // Makes the portal that the statement at `position`, which ran last, would have left.
  void leave_portal(Pipeline& pipeline, size_t position, Portals::Member& running, Portal& portal);
  // For the metrics: a whole request has run from the pipeline.
  void count_record(Pipeline& pipeline);
  // Commits the implicit transaction, if there is one.
  [[nodiscard]] Failure sync();
  // Drops its temporary tables, which may wait for the log. Without this, the next primary does.
  void close();
  bool has_temporary_tables() const;
  bool is_listening() const;
  bool may_have_notifications() const;
  // Between transactions. Nothing if the session has missed some, and must end.
  std::optional<std::vector<Notification>> take_notifications();
  // For an error that arose outside the session, such as a malformed message.
  void fail();
  // The same, with an error that is yet to be sent. In a transaction that is lost, it may become that of the loss.
  void fail_with(SqlError& error);
  // In place of a BEGIN that did not run. False if a block is open already.
  bool open_failed_block();
  void end_failed_block();
  // After a failed confirm(), once no statement is running. The client will take all since the last confirm()
  // for not done, be it a SAVEPOINT, a FETCH or a SET. So the whole transaction is lost, the profile goes back,
  // and currval is undefined. Nothing that the session saw meanwhile is left, so it need not wait for that any
  // more. Call fail_with() too if the client hears of the refusal within that transaction.
  void disown_unconfirmed(const SqlError& refusal);
  ProfileHistory& profiles();
  // Outside a transaction, or in one that has failed for good. The profile may be that of another session of
  // the same user. No advisory lock is taken for it.
  void adopt(const SessionProfile& profile);
  // Whether a driver or a pool may hide this error, and go on with a session that is not what it believes. The
  // connection must then end.
  bool must_not_survive(const SqlError& error) const;

  // Call it whenever bytes have come from the client, before any statement among them runs.
  void note_arrival();
  // Call it when a request has arrived (base/preload.h).
  void preload() const;
  // The parts of that which fetch() needs, and confirm().
  void preload_for_fetch() const;
  void preload_for_confirm() const;
  // Fetches the pages that the statements will need, and waits a moment for them. Only a hint. False if they
  // were all there. Outside a transaction it may submit them to a request instead, and return at once. The caller
  // then waits for that, and finishes the fetch.
  bool fetch(Pipeline& pipeline, txn::FetchRequest* request = nullptr);
  void finish_fetch(txn::FetchRequest& request);
  // For a hint about a statement that is about to be prepared. Null unless the session has done so lately.
  Statement* find_prepared(std::string_view text, std::span<const Type> parameter_types) {
    return statements_.find_prepared(text, parameter_types);
  }

  // See S2. It may be called from within the Client's methods, which must throw its failure as a
  // ClientFailure. After a failure, nothing may run before disown_unconfirmed(). Any reply that follows a
  // commit acknowledges it, so that is confirmed whatever the replies depend on.
  [[nodiscard]] Failure confirm(Dependency of_replies = Dependency::log);
  bool has_unconfirmed_commit() const;
  // In place of confirm(), at the end of a request, so that the next one can run. That is not possible if the
  // request has done something that only confirm() can settle, such as a NOTIFY or a revocation.
  bool can_defer_answer() const;
  DeferredAnswer defer_answer(Dependency of_replies);
  // Those are confirmed in their order, and before the next confirm(). The first never waits, and any task of
  // the session's worker may call it. A failure of the second is that of all that are unanswered, the running
  // request included. It is 08007 if any of them has committed.
  [[nodiscard]] bool try_to_confirm(DeferredAnswer& answer);
  [[nodiscard]] Failure confirm(DeferredAnswer& answer);

  // Ends the request that is under way: a query, or the messages up to a sync(). Between requests it does
  // nothing.
  void cancel();
  // From here on a cancel request counts, even if the request has yet to wait for its turn.
  void begin_request();
  // That counts towards the timeout of the request's first statement.
  void note_time_in_line(io::Duration time);
  // Call one of these for each arrival. If what begins a transaction is refused, then all that came with it fails with
  // 53000, except statements that only control the transaction or the session. After a lone BEGIN, what comes next does.
  void note_turn(bool is_refused);
  void note_arrival_within_transaction();
  bool set_behind_refusal(bool is_behind);  // See txn/api/outage.h.
  // The client has sent nothing more, so a cancel request that comes now is not meant for its next message.
  void end_request() { is_amid_request_ = false; }
  // Cancels the running statement, and fails every later one.
  void terminate();

  // Tells other sessions that this one now waits for its client.
  void become_idle();
  // The same in two steps, if answers are waiting: now, and from any task of its worker once they have left.
  void await_client();
  void show_idle();
  // Frees the buffers that would make its next transaction cheaper.
  void release_buffers();
  // Whether another session waits for one of its locks.
  bool is_waited_for();
  Activity& activity();
  // Also true outside BEGIN, between a statement and its sync().
  bool is_in_transaction() const;
  // Whether prepare() has begun the transaction, and nothing else has happened in it.
  bool has_only_prepared() const { return has_only_prepared_ && is_in_transaction(); }
  // Whether an implicit transaction is lost, and its Sync could not succeed (TL4 in transaction_loss.h).
  bool has_lost_implicit_effects() const;
  // Ends a transaction that has only prepared. The statements stay, and the time that they took no longer counts toward a
  // timeout.
  void end_preparation();

  TransactionStatus status() const;
  // Null if no cursor has been declared with this name.
  const ResultColumns* cursor_columns(std::string_view name) const;
  // It does nothing if there is none.
  void close_cursor(std::string_view name);

 private:
  friend class Resumption;

  // All that a client's message makes the session do passes through this.
  template <typename Action>
  Failure guarded(Action action);
  Failure prepare_with(std::string_view text, bool has_parameter_types,
                       absl::FunctionRef<std::shared_ptr<Statement>()> make,
                       std::shared_ptr<Statement>& statement);
  // For Bind and Execute, either of which may wait.
  template <typename Action>
  Failure step_of(const Statement& statement, Action action);
  void end_export();
  void note_answer();
  Failure refuse(Status reason);
  void charge_fetch_to(const Plan& plan);
  const Plan& plan_and_lock(Statement& statement);
  const Plan& plan_to_run(const Portal& portal);

  std::unique_ptr<SessionState> state_;
  bool has_only_prepared_ = false;
  bool has_only_read_ = false;  // Of an implicit transaction. Its commit would then have no effect.
  bool is_amid_request_ = false;
  bool is_shown_idle_ = false;
  io::Instant fetch_submitted_at_;
  Activity::Work cost_of_fetch_;               // That no statement has been charged with yet.
  std::unique_ptr<SimpleQuery> simple_query_;  // Many clients never send one.
  RecentStatements statements_;
  std::unique_ptr<ReplicationCommands> replication_;
};

}  // namespace spillway::sql
