#include "sql/session/session.h"

#include <absl/cleanup/cleanup.h>

#include <new>

#include "base/preload.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/run.h"
#include "sql/executor/session_state.h"
#include "sql/procedural/runner.h"
#include "sql/replication/replication_commands.h"
#include "sql/session/memory_waiver.h"
#include "sql/session/simple_query.h"
#include "sql/system/system.h"
#include "sql/types/interrupts.h"
#include "sql/types/memory_charge.h"
#include "txn/api/fetch_queue.h"
#include "txn/api/housekeeping.h"
#include "txn/api/outage.h"
#include "txn/api/receipts.h"

namespace spillway::sql {
namespace {

// It takes no lock that another client could notice, and calls nothing that might have an effect.
bool only_reads(const Plan& plan) {
  return plan.is_query && plan.writes_as.empty() && plan.written_tables.empty() && !plan.calls_functions &&
         !plan.is_volatile;
}

void require_same_names(const Plan& plan, const Schema& schema) {
  for (const TreeId tree : plan.tables) {
    const Table& old = *plan.schema->owner_of(tree);
    const Table* const now = schema.owner_of(old.id);
    if (now == nullptr || !has_kept_names(old, *now)) {
      fail(sqlstate::object_in_use, R"(table "{}" has been changed since the portal was bound)", old.name);
    }
  }
}

}  // namespace

Portal::Portal() = default;
Portal::~Portal() = default;

void Portal::close() {
  if (!member_) return;
  member_->end();
  member_->run.reset();
  write_plan_.reset();
}

void Portal::preload() const {
  if (member_) preload_object(*member_);
}

Session::Session(Engine& engine, Client& client, Settings& settings, int32_t backend_id, Peer* peer)
    : state_(std::make_unique<SessionState>(engine.database_, *engine.catalog_, system::catalog(),
                                            *engine.workspace_, *engine.sessions_, client, settings,
                                            backend_id, peer)),
      statements_(*state_, *engine.plans_) {
  state_->set_functions(std::make_unique<procedural::Runner>(*state_, *engine.functions_));
}

Session::~Session() = default;

void Session::begin_request() {
  if (!std::exchange(is_amid_request_, true)) state_->activity.forget_cancel_request();
}

template <typename Action>
Failure Session::guarded(Action action) {
  Failure failure;
  bool has_run_out = false;
  CHECK(!state_->block.is_refused());  // B4 in transaction_block.h.
  end_export();
  has_only_prepared_ = is_shown_idle_ = false;
  if (!state_->block.is_open()) has_only_read_ = true;
  begin_request();
  try {
    const auto check = [&] {
      if (!is_out_of_memory(grace_within_statement_bytes) || state_->is_memory_waived) [[likely]] {
        return state_->transaction.check_interrupt();
      }
      has_run_out = true;
      return Status(Code::overloaded, "out of memory");
    };
    const auto refusal = MemoryRefusal::allowed();
    const io::InterruptScope interruptible(check);
    action();
    state_->block.rethrow_torn_call();
    return nullptr;
  } catch (SqlError& error) {
    failure = std::make_unique<SqlError>(std::move(error));
  } catch (ClientFailure& of_client) {
    failure = std::make_unique<SqlError>(std::move(of_client.error));
  } catch (const Interrupted& interrupted) {
    failure = std::make_unique<SqlError>(to_sql_error(interrupted.reason));
  } catch (const std::bad_alloc&) {
    has_run_out = true;
  }
  if (const Status doubt = state_->standby ? state_->standby->take_doubt() : Status(); !doubt.ok())
    failure = std::make_unique<SqlError>(to_sql_error(doubt));
  // The engine passes the failed check on as an error of its own.
  if (has_run_out && (!failure || failure->state == sqlstate::insufficient_resources)) {
    failure = std::make_unique<SqlError>(out_of_memory_error());
  }
  if (failure->state == sqlstate::query_canceled && state_->activity.is_terminated())
    *failure = state_->activity.termination_error();
  state_->audit_refusal(*failure);
  fail_with(*failure);
  end_request();
  state_->activity.fail_statement(failure->state);
  return failure;
}

template <typename Action>
Failure Session::step_of(const Statement& statement, Action action) {
  return guarded([&] {
    const MemoryWaiver waiver(*state_, MemoryWaiver::is_for(*state_, statement));
    const Plan& plan = statement.plan();
    state_->require_runnable(plan);
    state_->activity.lend_query(statement.text());
    state_->begin_statement(statement.text());
    state_->require_fresh(plan);
    state_->activity.show_query_id(plan.fingerprint.id);
    action();
    has_only_read_ = has_only_read_ && only_reads(statement.plan());
  });
}

// An exported snapshot lasts until the next message, which must not join its transaction.
void Session::end_export() {
  if (replication_) [[unlikely]] {
    replication_->end_export();
  }
}

// It counts toward the first statement that needs a page, not toward a BEGIN.
void Session::charge_fetch_to(const Plan& plan) {
  if (plan.has_hints()) state_->activity.include(std::exchange(cost_of_fetch_, {}));
}

const Plan& Session::plan_and_lock(Statement& statement) {
  return state_->plan_and_lock([&]() -> const Plan& { return statements_.current_plan(statement); });
}

// The session's own DDL may have come since the Bind of a write. If that has only changed names, then the
// text may now mean another table or column, and the plan must stay. If it has changed more too, neither will
// do.
const Plan& Session::plan_to_run(const Portal& portal) {
  if (const Plan* query = portal.member_->run.bound_plan()) return *query;
  const Plan* const bound = portal.write_plan_.get();
  if (bound != nullptr && !state_->is_current(*bound)) [[unlikely]] {
    if (state_->lock_if_it_still_fits(*bound)) return *bound;
    require_same_names(*bound, *state_->catalog.schema());
  }
  return plan_and_lock(*portal.statement_);
}

Failure Session::query(std::string_view text) {
  state_->reset_timer();
  state_->activity.note_pause();
  state_->activity.show_query(text);
  if (!simple_query_) simple_query_ = std::make_unique<SimpleQuery>(*state_, statements_);
  if (!replication_ && state_->settings.takes_replication_commands())
    replication_ = std::make_unique<ReplicationCommands>(*state_);
  Failure failure = guarded([&] {
    if (!replication_ || !replication_->try_run(text)) simple_query_->run(text);
  });
  state_->place_in_message = SessionState::Place::alone;
  state_->activity.set_statement({});
  statements_.forget_newest();
  end_request();
  return failure;
}

Failure Session::prepare(std::string_view text, std::span<const Type> parameter_types,
                         std::shared_ptr<Statement>& statement) {
  return prepare_with(
      text, !parameter_types.empty(), [&] { return statements_.prepare(text, parameter_types); }, statement);
}

Failure Session::prepare(const StatementDefinition& definition, std::shared_ptr<Statement>& statement) {
  return prepare_with(
      definition.text, !definition.parameter_types.empty(), [&] { return statements_.prepare(definition); },
      statement);
}

Failure Session::prepare_with(std::string_view text, bool has_parameter_types,
                              absl::FunctionRef<std::shared_ptr<Statement>()> make,
                              std::shared_ptr<Statement>& statement) {
  const bool had_only_prepared = has_only_prepared_;
  state_->activity.set_statement(text);
  const absl::Cleanup forget_text = [this] { state_->activity.set_statement({}); };
  return guarded([&] {
    has_only_prepared_ = had_only_prepared || !is_in_transaction();
    const MemoryWaiver waiver(*state_, !has_parameter_types && MemoryWaiver::is_for(*state_, text));
    state_->activity.show_query(text);
    state_->begin_statement(text);
    state_->plan_and_lock([&]() -> const Plan& {
      statement = make();
      state_->require_runnable(statement->plan());
      return statement->plan();
    });
    state_->pause_timer();
    state_->activity.note_pause();
  });
}

void Session::depend_on(const Statement& statement) {
  state_->transaction.depend_on(statement.schema_position());
}

Failure Session::bind(const std::shared_ptr<Statement>& statement, std::span<const RawParameter> parameters,
                      Portal& portal) {
  portal.close();
  return step_of(*statement, [&] {
    absl::Cleanup note_failure = [&] { state_->note_query_in(statement->plan()); };
    // A FETCH has the columns of its cursor, and other portals must keep those that they were bound with.
    portal.statement_ = statement->plan().is_reusable ? statement : statements_.prepare_again(*statement);
    plan_and_lock(*portal.statement_);

    if (!portal.member_) portal.member_ = std::make_unique<Portals::Member>(*state_);
    Run& run = portal.member_->run;
    const std::span<const Type> types = statement->parameter_types();
    if (parameters.size() != types.size()) {
      sql::fail(sqlstate::protocol_violation,
                "bind message supplies {} parameters, but the statement requires {}", parameters.size(),
                types.size());
    }
    const TimeContext time = state_->time();
    for (size_t i = 0; i < types.size(); ++i) {
      run.add_parameter(
          parameters[i].read(types[i], time, run.parameter_arena()).copy_to(run.parameter_arena()));
    }
    run.set_literal_time(portal.statement_->literal_time());
    const std::shared_ptr<const Plan>& plan = portal.statement_->shared_plan();
    run.bind(plan);
    if (run.bound_plan() == nullptr && !plan->written_tables.empty()) portal.write_plan_ = plan;
    state_->block.portals().add(*portal.member_);
    state_->pause_timer();
    std::move(note_failure).Cancel();
  });
}

Failure Session::execute(Portal& portal, uint64_t max_rows, std::optional<Completion>& completion) {
  completion.reset();
  if (!portal.is_live()) {
    return guarded([] {
      sql::fail(sqlstate::invalid_cursor_name, "the portal has ended with its transaction or savepoint");
    });
  }
  Statement& statement = *portal.statement_;
  return step_of(statement, [&] {
    Run& run = portal.member_->run;
    Activity& activity = state_->activity;

    const bool is_first_part = run.state() == Run::State::ready;
    if (is_first_part) {
      const Plan& plan = plan_to_run(portal);
      charge_fetch_to(plan);
      if (max_rows == 0 || !statement.columns()) {
        completion = run.run(plan, state_->client);
        activity.end_statement(statement.plan().fingerprint, completion->rows.value_or(0));
        return state_->block.end_step_of_pipeline(&*completion);
      }
      if (run.bound_plan() == nullptr && !plan.writes_as.empty())
        state_->block.portals().add(*portal.member_);
      run.open(plan, *plan.command);
    }
    const uint64_t before = run.fetched();
    completion = run.fetch(max_rows == 0 ? UINT64_MAX : max_rows, state_->client);
    const uint64_t rows = run.fetched() - before;
    if (max_rows > 0 && rows == max_rows) completion.reset();
    activity.end_statement(statement.plan().fingerprint, rows, is_first_part);
    state_->block.end_step_of_pipeline(completion ? &*completion : nullptr);
  });
}

Failure Session::run(Pipeline& pipeline, size_t position, Portals::Member& member,
                     absl::FunctionRef<void()> on_bound, Completion& completion) {
  const Pipeline::Call& call = pipeline.calls_[position];
  Statement& statement = *call.statement;
  Run& run = member.run;
  member.end();
  run.reset();
  return step_of(statement, [&] {
    absl::Cleanup note_failure = [&] { state_->note_query_in(statement.plan()); };
    const Plan& plan = plan_and_lock(statement);

    const TimeContext time = state_->time();
    charge_fetch_to(plan);
    const std::span<const Value> parameters = pipeline.read_parameters(call, time, run.parameter_arena());
    if (plan.has_time_literals) run.set_literal_time(statement.literal_time());
    run.take_view(plan);
    state_->block.portals().add(member);
    std::move(note_failure).Cancel();
    {
      const auto refusal = MemoryRefusal::forbidden();
      on_bound();
    }
    const bool has_fetched = call.has_fetched_function && plan.call_hint.function != nullptr;
    state_->fetched_function = has_fetched ? plan.call_hint.function->id : ObjectId{};
    completion = run.run_fetched(plan, parameters, state_->client);
    state_->activity.end_statement(plan.fingerprint, completion.rows.value_or(0));
    state_->block.end_step_of_pipeline(&completion);
  });
}

void Session::leave_portal(Pipeline& pipeline, size_t position, Portals::Member& running, Portal& portal) {
  CHECK(running.is_live() && !portal.is_live());
  Statement& statement = *pipeline.calls_[position].statement;
  if (portal.statement_.get() != &statement) portal.statement_ = statement.shared_from_this();
  if (!portal.member_) portal.member_ = std::make_unique<Portals::Member>(*state_);
  portal.member_->run.end_like(running.run);
  state_->block.portals().replace_youngest(running, *portal.member_);
}

void Session::count_record(Pipeline& pipeline) {
  state_->activity.count_record(/*begins_batch=*/!std::exchange(pipeline.has_run_record_, true));
}

Failure Session::sync() {
  const absl::Cleanup end = [this] { end_request(); };
  cost_of_fetch_ = {};
  state_->activity.note_pause();
  state_->reset_timer();
  end_export();
  if (!state_->block.is_open() || state_->block.is_explicit()) return nullptr;
  // Deferred triggers may wait for locks, and others take an idle session for one that waits for its client.
  if (is_shown_idle_) state_->activity.begin_statement();
  return guarded([&] {
    state_->start_timer();
    // Only now, since starting the timer makes the engine forget an interrupt.
    if (state_->activity.is_terminated()) throw state_->activity.termination_error();
    if (state_->block.is_lost() && has_only_read_) return state_->block.rollback();
    state_->block.commit({.ends_request = true});
  });
}

void Session::close() {
  state_->block.rollback();
  state_->catalog.drop_temporaries();
}

bool Session::has_temporary_tables() const { return state_->catalog.has_temporaries(); }

bool Session::is_listening() const {
  return state_->block.notifier() != nullptr && state_->block.notifier()->is_listening();
}

bool Session::may_have_notifications() const {
  return state_->block.notifier() != nullptr && state_->block.notifier()->may_have_news() &&
         !is_in_transaction();
}

std::optional<std::vector<Notification>> Session::take_notifications() {
  return state_->block.notifier()->take(
      [this](LogPosition commit) { return state_->catalog.catalog().seal().is_durable(commit); });
}

void Session::fail() { state_->block.fail(); }

void Session::fail_with(SqlError& error) { state_->block.fail(error); }

bool Session::open_failed_block() {
  if (state_->block.is_explicit()) return false;
  has_only_prepared_ = false;  // Or a second of silence would end the block.
  state_->block.rollback();
  state_->block.open_failed(state_->settings.transaction_options());
  return true;
}

void Session::end_failed_block() {
  CHECK(state_->block.has_failed());
  state_->block.rollback();
}

bool Session::has_lost_implicit_effects() const {
  return state_->block.is_lost() && !state_->block.is_explicit() && !has_only_read_;
}

void Session::end_preparation() {
  CHECK(has_only_prepared() && !state_->block.is_explicit());
  state_->block.rollback();
  state_->reset_timer();
}

void Session::disown_unconfirmed(const SqlError& refusal) {
  state_->block.disown(refusal);
  state_->has_unanswered_set_role = false;
  adopt(state_->profiles.answered());
  // Whether a number was drawn may have depended on a row that is not durable (R5).
  state_->sequence_values.clear();
  state_->last_sequence.reset();
  state_->transaction.disown_unconfirmed();
  state_->catalog.follow_transaction();
  state_->rights.forget();
}

ProfileHistory& Session::profiles() { return state_->profiles; }

void Session::adopt(const SessionProfile& profile) {
  const auto refusal = MemoryRefusal::forbidden();
  ProfileHistory& profiles = state_->profiles;
  SessionProfile adopted = profile;
  if (adopted.settings != profiles.present().settings)
    state_->settings.restore(adopted.settings ? *adopted.settings : SettingDefaults());
  std::erase_if(state_->prepared_queries,
                [&](const auto& entry) { return !adopted.prepared.contains(entry.first); });
  state_->block.advisory_locks().release_beyond(adopted.advisory_locks);
  adopted.advisory_locks = profiles.present().advisory_locks;
  profiles.change([&](SessionProfile& next) { next = std::move(adopted); });
}

// PgBouncer would ignore the error of a DISCARD ALL, and give the former client's search path and temporary tables
// to the next.
bool Session::must_not_survive(const SqlError& error) const {
  const TransactionBlock& block = state_->block;
  if (block.has_lost_implicit_commit()) return true;  // TL4.
  return (block.has_unanswered_reset() || state_->has_unanswered_set_role) &&
         (block.is_refused() || is_imposed(error));
}

void Session::preload() const {
  spillway::preload(state_.get(), sizeof(SessionState) - Activity::seldom_used_bytes);
  state_->transaction.preload();
  state_->block.preload();
}

void Session::preload_for_fetch() const {
  preload_for_confirm();
  spillway::preload(&state_->standby, 3 * cache_line_bytes);
}

void Session::preload_for_confirm() const {
  spillway::preload(state_.get(), 2 * cache_line_bytes);
  spillway::preload(&state_->block, 2 * cache_line_bytes);
  spillway::preload(&state_->activity, 2 * cache_line_bytes);
}

bool Session::fetch(Pipeline& pipeline, txn::FetchRequest* request) {
  if (pipeline.hinted_calls_ == 0 || state_->queue_refusal != SessionState::QueueRefusal::none) return false;
  begin_request();
  const io::Instant began = io::recent_time();
  const PageReads before = PageReads::current();
  KeyBatch keys(state_->transaction, Pipeline::most_keys);
  pipeline.gather_keys(keys, *state_);
  if (request != nullptr && !is_in_transaction() && request->submit(keys.keys())) {
    fetch_submitted_at_ = began;
    cost_of_fetch_.reads = PageReads::current().since(before);
    return false;
  }
  const bool has_waited =
      pipeline.is_batch_of_writes(state_->block.is_explicit()) ? keys.fetch_to_change() : keys.fetch();
  if (has_waited) state_->activity.note_pause();
  cost_of_fetch_ = {io::recent_time() - began, PageReads::current().since(before)};
  return has_waited;
}

void Session::finish_fetch(txn::FetchRequest& request) {
  const PageReads before = PageReads::current();
  request.pass_on_to(state_->transaction);
  state_->activity.note_pause();
  cost_of_fetch_.time = io::recent_time() - fetch_submitted_at_;
  cost_of_fetch_.reads += PageReads::current().since(before);
}

// No refusal can take back what the session has done so far.
void Session::note_answer() {
  state_->profiles.note_answer();
  state_->block.note_answer();
  state_->has_unanswered_set_role = false;
}

Failure Session::confirm(Dependency of_replies) {
  const bool has_changed_channels = state_->block.has_unconfirmed_channel_change();
  if (of_replies == Dependency::none && !state_->transaction.has_unconfirmed_commit() &&
      !has_changed_channels) {
    note_answer();
    return nullptr;
  }
  state_->activity.show_wait(WaitEvent::log);
  state_->activity.note_pause();
  Status confirmed = state_->transaction.confirm_interruptibly();
  if (confirmed.ok()) confirmed = state_->block.note_confirmed();
  state_->activity.show_wait(WaitEvent::none);
  if (!confirmed.ok()) return refuse(confirmed);
  note_answer();
  return nullptr;
}

Failure Session::refuse(Status reason) {
  state_->block.note_refusal();
  if (state_->block.has_unconfirmed_channel_change() && !reason.is(Code::outcome_unknown))
    reason = error(Code::outcome_unknown, "a NOTIFY, LISTEN or UNLISTEN may have taken effect: {}",
                   reason.message());
  if (reason.is(Code::cancelled) && state_->activity.is_terminated())
    return std::make_unique<SqlError>(state_->activity.termination_error());
  return std::make_unique<SqlError>(to_sql_error(reason));
}

bool Session::has_unconfirmed_commit() const { return state_->transaction.has_unconfirmed_commit(); }

// A standby never waits for the log. A replication command may tell of positions that the session has not seen.
bool Session::can_defer_answer() const {
  const TransactionBlock& block = state_->block;
  return !state_->standby && !replication_ && !block.awaits_confirmation() && !block.has_unanswered_reset() &&
         !state_->has_unanswered_set_role && !state_->cursors.has_unanswered();
}

DeferredAnswer Session::defer_answer(Dependency of_replies) {
  CHECK(can_defer_answer() && !state_->block.is_refused());
  DeferredAnswer answer{txn::take_receipt(state_->transaction), state_->profiles.end_request()};
  if (of_replies == Dependency::none && !answer.has_commit()) answer.receipt.reset();
  return answer;
}

bool Session::try_to_confirm(DeferredAnswer& answer) {
  if (answer.receipt && !txn::try_to_confirm(state_->transaction, *answer.receipt)) return false;
  state_->profiles.note_answer(std::move(answer.profile));
  return true;
}

Failure Session::confirm(DeferredAnswer& answer) {
  if (answer.receipt) {
    state_->activity.show_wait(WaitEvent::log);
    state_->activity.note_pause();
    const Status confirmed = txn::confirm(state_->transaction, *answer.receipt);
    state_->activity.show_wait(WaitEvent::none);
    if (!confirmed.ok()) return refuse(confirmed);
  }
  state_->profiles.note_answer(std::move(answer.profile));
  return nullptr;
}

void Session::cancel() { state_->activity.cancel(); }

void Session::terminate() { state_->activity.terminate(); }

void Session::note_time_in_line(io::Duration time) { state_->note_time_in_line(time); }

void Session::note_turn(bool is_refused) {
  state_->queue_refusal = is_refused ? SessionState::QueueRefusal::untold : SessionState::QueueRefusal::none;
}

// Otherwise a client that retries with "ROLLBACK; BEGIN; ..." would never ask for a turn again, nor get one.
void Session::note_arrival_within_transaction() {
  if (state_->queue_refusal == SessionState::QueueRefusal::told) note_turn(false);
}

bool Session::set_behind_refusal(bool is_behind) {
  state_->is_behind_refusal = !state_->standby && txn::set_behind_refusal(state_->transaction, is_behind);
  return state_->is_behind_refusal;
}

void Session::note_arrival() {
  if (state_->standby) state_->standby->note_arrival();
}

void Session::become_idle() {
  await_client();
  show_idle();
}

void Session::await_client() {
  if (state_->standby) state_->standby->become_idle();
  if (state_->block.is_open()) state_->transaction.note_idle();
}

void Session::show_idle() {
  is_shown_idle_ = true;
  state_->activity.become_idle(state_->block.has_failed() ? ActivityState::idle_in_failed_transaction
                               : state_->block.is_open()  ? ActivityState::idle_in_transaction
                                                          : ActivityState::idle);
}

void Session::release_buffers() { state_->transaction.release_buffers(); }

Activity& Session::activity() { return state_->activity; }

bool Session::is_waited_for() { return txn::Housekeeping::is_waited_for(state_->transaction); }

bool Session::is_in_transaction() const { return state_->block.is_open(); }

TransactionStatus Session::status() const {
  if (state_->block.has_failed()) return TransactionStatus::failed;
  return state_->block.is_explicit() ? TransactionStatus::in_block : TransactionStatus::idle;
}

const ResultColumns* Session::cursor_columns(std::string_view name) const {
  return state_->cursors.columns_of(name);
}

void Session::close_cursor(std::string_view name) {
  if (cursor_columns(name) != nullptr) state_->cursors.close(name);
}

}  // namespace spillway::sql
