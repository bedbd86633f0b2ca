#include "sql/executor/session_state.h"

#include <algorithm>

#include "io/crypto.h"
#include "io/tasks/clock.h"
#include "io/tasks/preemption.h"
#include "sql/activity/audit_log.h"
#include "sql/catalog/catalog_follower.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/publication.h"
#include "sql/executor/execution.h"
#include "sql/executor/plan.h"
#include "sql/executor/statement_kind.h"
#include "sql/executor/system_catalog.h"
#include "sql/executor/workspace.h"
#include "sql/parser/identifiers.h"
#include "sql/types/memory_charge.h"
#include "txn/api/outage.h"

namespace spillway::sql {
namespace {

bool is_taken_for_granted(StatementKind kind) {
  return kind == StatementKind::housekeeping || kind == StatementKind::begin;
}

// Whether a bound write may go by its plan although this object has been made, changed or dropped since.
bool leaves_bound_writes_right(const Object& object, bool is_new) {
  switch (object.kind()) {
    case ObjectKind::database:
    case ObjectKind::name_space:
    case ObjectKind::view:      // The statement means what its names meant when it was bound.
    case ObjectKind::sequence:  // It is looked up for each number.
    case ObjectKind::table:     // The plan's own are compared one by one.
      return true;
    case ObjectKind::type:
    case ObjectKind::function:
      return is_new;
    case ObjectKind::publication:
      return false;
  }
  UNREACHABLE();
}

bool has_only_harmless_changes(const Schema& old, const Schema& now) {
  const auto has_stayed = [&](const Object* object) {
    return now.object(object->id).get() == object || leaves_bound_writes_right(*object, /*is_new=*/false);
  };
  const auto was_there = [&](const Object* object) {
    return old.object(object->id) || leaves_bound_writes_right(*object, /*is_new=*/true);
  };
  return std::ranges::all_of(old.objects(), has_stayed) && std::ranges::all_of(now.objects(), was_there);
}

}  // namespace

SessionState::SessionState(Database& database, Catalog& shared_catalog, const SystemCatalog& system,
                           Workspace& shared_workspace, ActivityRegistry& sessions, Client& its_client,
                           Settings& its_settings, int32_t backend_id, Peer* peer)
    : system_catalog(system),
      client(its_client),
      settings(its_settings),
      workspace(shared_workspace),
      transaction(database, Confirmation::deferred),
      catalog(shared_catalog, transaction, backend_id),
      block(transaction, catalog, settings, cursors, shared_workspace, rights, profiles),
      rights(catalog, transaction, block.sealed_changes(), settings),
      server_defaults_(shared_catalog.server_defaults()),
      activity(sessions, backend_id, settings, transaction, peer) {
  if (const CatalogFollower* follower = shared_catalog.follower()) {
    standby = std::make_unique<StandbySession>(follower->barrier(), catalog, transaction);
    settings.enter_hot_standby();
  }
  follow_server_defaults();
  if (const auto* entry = catalog.schema()->find<DatabaseEntry>(cluster_id, settings.database())) {
    database_entry_ = entry->id;
    activity.set_database_oid(static_cast<DatabaseOid>(entry->id));
    settings.set_fact("lc_ctype", locale_name(case_rules_of(*catalog.schema(), entry->id)));
    search_path_ = SearchPath(*catalog.schema(), entry->database(), {});
  }
  catalog.set_on_follow([this](const Schema& old, const Schema& now) {
    if (block.is_open() && publications_of(old, this->database()) != publications_of(now, this->database()))
      block.captured_changes(*this).follow(old, now);
  });
}

const Namespace* SessionState::namespace_named(std::string_view name) const {
  const std::optional<ObjectId> database = search_path_.database();
  return database ? catalog.schema()->find<Namespace>(*database, name) : nullptr;
}

void SessionState::resolve_search_path() const {
  rights.authority();
  std::vector<std::string> names = settings.search_path();
  std::erase_if(names, [&](const std::string& name) {
    const Namespace* space = namespace_named(name);
    return space != nullptr && !rights.holds(*space, Privileges::usage);
  });
  search_path_ = SearchPath(*catalog.schema(), search_path_.database(), names);
  search_path_versions_ = search_path_inputs();
}

void SessionState::require_usage_of(std::string_view name_space) const {
  if (const Namespace* space = namespace_named(name_space)) rights.require(*space, Privileges::usage);
}

Notifier& SessionState::notifier() {
  if (standby) fail(sqlstate::read_only_sql_transaction, "cannot LISTEN or NOTIFY on a standby");
  std::optional<Notifier>& own = block.place_of_notifier();
  return own ? *own
             : own.emplace(workspace.notifications(), search_path().database().value_or(cluster_id),
                           backend_id());
}

void SessionState::audit_refusal(const SqlError& error) {
  if (error.state == sqlstate::insufficient_privilege)
    log_refusal(activity, settings.current_user(), activity.statement_for_refusal(time().statement_start),
                error.state);
}

std::optional<ObjectId> SessionState::namespace_of(std::string_view qualifier, std::string_view name) const {
  return system_catalog.namespace_of(qualifier, name, search_path(), *catalog.schema());
}

const Object* SessionState::find_holder(ObjectId id) const {
  const Object* holder = catalog.schema()->holder_of(id);
  if (holder == nullptr || holder->kind() == ObjectKind::database) return holder;
  const auto* space = catalog.schema()->find<Namespace>(holder->parent);
  return (space != nullptr ? space->parent : holder->parent) == search_path_.database() ? holder : nullptr;
}

ObjectId SessionState::database_named(std::string_view name) const {
  if (const auto* entry = catalog.schema()->find<DatabaseEntry>(cluster_id, name)) return entry->database();
  fail(sqlstate::invalid_catalog_name, R"(database "{}" does not exist)", name);
}

std::string SessionState::relation_name(ObjectId name_space, std::string_view name) const {
  return namespace_of({}, name) == name_space ? quote_identifier(name)
                                              : qualified_name(*catalog.schema(), name_space, name);
}

void SessionState::follow_server_defaults() {
  const uint64_t version = server_defaults_.version();
  if (version == server_defaults_version_) [[likely]] {
    return;
  }
  settings.set_server_defaults(server_defaults_.current());
  server_defaults_version_ = version;
}

void SessionState::start_timer() {
  StatementLimits limits = settings.limits();
  timer_start_.reset();
  if (limits.timeout.count() > 0) {
    using std::chrono::milliseconds;
    timer_start_ = io::now() - time_carried_over_;
    limits.timeout =
        std::max(limits.timeout - std::chrono::floor<milliseconds>(time_carried_over_), milliseconds(1));
  }
  reset_timer();
  transaction.begin_statement(limits);
}

void SessionState::pause_timer() {
  if (timer_start_) time_carried_over_ = io::now() - *timer_start_;
}

void SessionState::fail_if_cancelled() const {
  if (const Status status = transaction.check_interrupt(); status.is(Code::cancelled)) fail(status);
}

void SessionState::begin_statement(std::string_view text, Message message) {
  const bool begins_transaction = !block.is_open();
  if (begins_transaction) activity.note_new_transaction();
  const io::WallTime now = activity.begin_statement();
  if (message == Message::next) statement_start_ = timestamp_of(now);
  if (begins_transaction) {
    activity.begin_transaction(statement_start_);
    follow_server_defaults();
  }
  block.set_error_may_be_hidden(false);
  block.note_start_of_statement();
  const io::Duration waited = std::exchange(time_in_line_, {});
  if (waited > io::Duration() || queue_refusal != QueueRefusal::none || is_behind_refusal) [[unlikely]] {
    if (kind_of_statement(text) == StatementKind::work) charge_earlier_waits(waited);
  }
  start_timer();
  if (standby && !block.has_failed()) [[unlikely]] {
    standby->begin_statement();
    needs_no_barrier_ = !standby->doubt().ok() && is_taken_for_granted(kind_of_statement(text));
  }
  rights.follow();
  if (activity.is_terminated()) [[unlikely]] {
    throw activity.termination_error();
  }
  if (block.has_untold_loss() || activity.has_cancel_request() || has_unanswered_set_role) [[unlikely]] {
    pass_failures_to(kind_of_statement(text), message);
  }
  if (begins_transaction) block.begin(statement_start_);
  catalog.forget_views();
  if (block.is_explicit() && client.awaits_answer()) transaction.answer_early();
}

// TL1 in transaction_loss.h.
void SessionState::charge_earlier_waits(io::Duration waited) {
  if (queue_refusal != QueueRefusal::none && !block.has_failed()) {
    queue_refusal = QueueRefusal::told;
    fail(sqlstate::insufficient_resources,
         "the server is overloaded: the transaction got no turn within queue_timeout");
  }
  if (is_behind_refusal && !block.has_failed()) or_fail(txn::check_patience(transaction));
  if (const auto timeout = settings.limits().timeout; timeout.count() > 0 && waited >= timeout)
    fail(Status(Code::timed_out, "the statement ran out of time"));
  time_carried_over_ += waited;
}

// TL1 again. A cancel request may have waited long, for a turn or a new primary, and was meant for work too.
void SessionState::pass_failures_to(StatementKind kind, Message message) {
  using enum StatementKind;
  if (kind == work) has_unanswered_set_role = false;
  if ((kind == work || kind == setup) && block.has_untold_loss()) block.fail_if_lost();
  const bool commits_work = kind == commit && block.is_open() && !block.has_failed() && !block.is_lost();
  if (activity.has_cancel_request() && (kind == work || commits_work || message == Message::same))
    fail(Status(Code::cancelled, "the statement was cancelled"));
}

void SessionState::begin_chained_transaction() {
  follow_server_defaults();
  activity.begin_statement();
  activity.begin_transaction(statement_start_);
  block.begin(statement_start_);
}

void SessionState::begin_transaction_in_procedure() {
  rights.follow();
  block.begin(clock_timestamp());
  if (activity.has_cancel_request()) fail(Status(Code::cancelled, "the statement was cancelled"));
}

void SessionState::set_context_of(Plan& plan) const {
  plan.schema = catalog.schema();
  plan.system_catalog = &system_catalog;
  plan.search_path = search_path();
}

bool SessionState::is_current(const Plan& plan) const {
  return plan.schema->version() == catalog.version() && plan.search_path == search_path();
}

void SessionState::require_fresh(const Plan& plan) const {
  if (!standby) [[likely]] {
    return;
  }
  if (!plan.frees_memory && !needs_no_barrier_) or_fail(standby->doubt());
}

void SessionState::require_runnable(const Plan& plan) const {
  require_fresh(plan);
  if (!plan.frees_memory && (!is_memory_waived || block.is_in_function())) {
    if (is_out_of_memory(grace_between_statements_bytes)) throw out_of_memory_error();
    end_of_allowance = 0;
  }
  if (!block.has_failed() || plan.ends_failed_block || block.has_untold_loss()) return;
  fail(sqlstate::in_failed_sql_transaction,
       "current transaction is aborted, commands ignored until end of transaction block");
}

void SessionState::note_query_in(const Plan& plan) {
  if (plan.is_query || !plan.writes_as.empty()) block.note_query();
}

const Plan& SessionState::plan_and_lock(absl::FunctionRef<const Plan&()> current_plan) {
  catalog.refresh();
  const Plan* plan = &current_plan();
  // Each further round needs another committed change to this statement's own tables, which it keeps locked.
  while (true) {
    const Status locked = lock_tables(*plan);
    if (!locked.is(Code::not_found)) or_fail(locked);
    catalog.refresh();
    if (is_current(*plan)) [[likely]] {
      or_fail(locked);
      return *plan;
    }
    const std::vector<TreeId> tables = plan->tables;
    const std::vector<TreeId> written_tables = plan->written_tables;
    const std::shared_ptr<const Schema> schema = plan->schema;  // It keeps the views.
    const std::vector<const StoredView*> views = plan->views;
    plan = &current_plan();
    // This one was made under its locks. Were it to give way to DDL on other tables too, a statement that
    // takes long to plan might never begin.
    if (locked.ok() && plan->tables == tables && plan->written_tables == written_tables &&
        plan->views == views)
      return *plan;
  }
}

bool SessionState::lock_if_it_still_fits(const Plan& plan) {
  // It may have been bound while the transaction was read-only, and then lacks the locks of a writer.
  const Status locked = lock_tables(plan);
  if (locked.is(Code::not_found)) return false;
  or_fail(locked);
  catalog.refresh();
  if (!has_only_harmless_changes(*plan.schema, *catalog.schema())) return false;
  return std::ranges::all_of(plan.tables, [&](TreeId tree) {
    const Table* const now = catalog.schema()->owner_of(tree);
    const auto id_of = [](const auto& reference) { return reference.second->id; };
    return now != nullptr && !now->is_partitioned() &&
           differ_only_in_names(*plan.schema->owner_of(tree), *now) &&
           std::ranges::equal(plan.schema->foreign_keys_to(now->id),
                              catalog.schema()->foreign_keys_to(now->id), {}, id_of, id_of);
  });
}

Status SessionState::lock_tables(const Plan& plan) {
  // Before the tables, since a migration drops a view, alters its table, and makes the view again.
  for (const StoredView* view : plan.views) RETURN_IF_ERROR(catalog.use_view(*view));
  // A transaction that may not write will be refused the statement, and must not hold up a build until then.
  const bool may_write = !block.options().read_only;
  for (const TreeId table : plan.tables) {
    // An index build ends while there are readers, so a writer must be known as one before it trusts its
    // plan.
    const bool writes = may_write && std::ranges::count(plan.written_tables, table) > 0;
    RETURN_IF_ERROR(transaction.lock_tree(table, writes ? LockMode::write : LockMode::shared));
    if (writes) block.note_write(table);
  }
  return {};
}

int64_t SessionState::clock_timestamp() { return timestamp_of(io::wall_time()); }

// Clients use gen_random_uuid() for tokens, so these must be unpredictable. And keys that are made
// of them are not looked up (W7 in table_writer.h), although a machine that is resumed from a snapshot draws
// the same bits again. It can commit only in a later epoch, so that is mixed in.
uint64_t SessionState::random_bits() {
  constexpr size_t batch = 64;
  if (random_words_.empty()) {
    random_words_.resize(batch);
    copy_bytes(reinterpret_cast<char*>(random_words_.data()),
               io::secret_random_bytes(batch * sizeof(uint64_t)));
  }
  const uint64_t bits = random_words_.back();
  random_words_.pop_back();
  return bits ^ raw(catalog.catalog().database().epoch());
}

std::optional<std::string_view> SessionState::current_schema() {
  const std::span<const ObjectId> listed = search_path().listed();
  return listed.empty() ? std::nullopt : std::optional(name_of_namespace(*catalog.schema(), listed.front()));
}

uint32_t SessionState::find_object(TypeId kind, std::string_view name) {
  return system_catalog.find_object(*this, kind, name, NeedsUsage::yes);
}

uint32_t SessionState::find_stored_object(TypeId kind, std::string_view name) {
  return system_catalog.find_object(*this, kind, name, NeedsUsage::no);
}

std::string SessionState::object_name(TypeId kind, uint32_t oid) {
  return system_catalog.object_name(*this, kind, oid);
}

std::string SessionState::set_setting(std::string_view name, std::optional<std::string_view> value,
                                      bool local) {
  rights.change_setting(name, value, local);
  block.adopt_settings();
  return settings.show(name);
}

void SessionState::follow_settings(EvaluationContext& context) {
  if (context.execution != nullptr) Execution::of(context).follow_time_zone();
}

}  // namespace spillway::sql
