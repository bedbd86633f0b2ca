// SessionState is what a session keeps between statements, and lends to each of them.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "io/tasks/clock.h"
#include "sql/activity/activity.h"
#include "sql/catalog/catalog_view.h"
#include "sql/catalog/search_path.h"
#include "sql/executor/cursors.h"
#include "sql/executor/function_runner.h"
#include "sql/executor/statement_kind.h"
#include "sql/executor/transaction_block.h"
#include "sql/executor/workspace.h"
#include "sql/expression/context.h"
#include "sql/settings/settings.h"
#include "sql/state/client.h"
#include "sql/state/session_profile.h"
#include "sql/state/session_rights.h"
#include "sql/state/standby_session.h"

namespace spillway::sql {

class SystemCatalog;
struct PreparedQuery;

class SessionState final : public FunctionHost {
 public:
  SessionState(Database& database, Catalog& shared_catalog, const SystemCatalog& system,
               Workspace& shared_workspace, ActivityRegistry& sessions, Client& its_client,
               Settings& its_settings, int32_t backend_id, Peer* peer);

  // The statement's timeout counts from here. Parse, Bind and Execute
  // share one timeout, so the first two end with pause_timer(), which carries their time over.
  void start_timer();
  void pause_timer();
  void reset_timer() { time_carried_over_ = {}; }
  void note_time_in_line(io::Duration time) { time_in_line_ = time; }
  // What has arrived got no turn within queue_timeout. It stays `untold` until a statement has failed for that.
  enum class QueueRefusal : uint8_t { none, untold, told };
  QueueRefusal queue_refusal = QueueRefusal::none;
  bool is_behind_refusal = false;  // As in txn/api/outage.h.
  // Of the running statement. An Execute has only one.
  enum class Place : uint8_t { alone, amid_query, last_of_query };
  Place place_in_message = Place::alone;
  void fail_if_cancelled() const;
  // Starts the timer, notes the time, and begins a transaction unless one is open. It fails if the client's
  // request has been cancelled, also between two of its statements or messages, or if its transaction is lost or
  // refused. Housekeeping is spared those. The statements of one message all have its time, as in PostgreSQL.
  enum class Message : uint8_t { next, same };
  void begin_statement(std::string_view text, Message message = Message::next);
  // For AND CHAIN. It does not fail, not even in a session that has been terminated.
  void begin_chained_transaction();
  // The statement goes on, and so does its timeout.
  void begin_transaction_in_procedure();
  TimeContext time() const {
    return {.zone = settings.time_zone(),
            .transaction_start = block.start_time(),
            .statement_start = statement_start_,
            .enums = &catalog};
  }

  // For the settings and the schema as they are now, without the namespaces that the user may not use.
  const SearchPath& search_path() const {
    if (search_path_versions_ != search_path_inputs()) [[unlikely]] {
      resolve_search_path();
    }
    return search_path_;
  }
  // That of the name by which the client came, which may be an alias.
  ObjectId database_entry() const { return database_entry_; }
  // Where the search path finds a relation of any kind. `qualifier` may be empty.
  std::optional<ObjectId> namespace_of(std::string_view qualifier, std::string_view name) const;
  // Fails with 42501 if there is such a namespace, and the user may not use it.
  void require_usage_of(std::string_view name_space) const;
  // As Schema::holder_of(), for an id that a client gives. What lies in another database is not found.
  const Object* find_holder(ObjectId id) const;
  // By its name or an alias. Fails with 3D000.
  ObjectId database_named(std::string_view name) const;
  // As SQL writes it, with its namespace if the search path would not find it otherwise.
  std::string relation_name(ObjectId name_space, std::string_view name) const;

  // For a plan that is about to be made: what its names mean.
  void set_context_of(Plan& plan) const;
  bool is_current(const Plan& plan) const;
  // Fails with 25P02 in a failed block, unless the statement ends that. Fails with 53200 if earlier
  // statements have left the connection with more than its share of memory, unless this one frees some.
  void require_runnable(const Plan& plan) const;
  // A part of that, for when begin_statement() comes later: SS2 in standby_session.h.
  void require_fresh(const Plan& plan) const;
  // A query fixes the transaction's modes, also if it fails before it runs.
  void note_query_in(const Plan& plan);
  // `current_plan` gives a plan for the schema that the session has at that moment. It is asked again if that
  // changes, perhaps during the wait. DDL publishes before it unlocks, so the plan that is returned stays
  // right for as long as its tables are locked.
  const Plan& plan_and_lock(absl::FunctionRef<const Plan&()> current_plan);
  // Locks the tables of a plan that is not current, and tells whether nothing but their names has changed.
  bool lock_if_it_still_fits(const Plan& plan);

  // Zero once it has been dropped.
  ObjectId database() const { return search_path_.database().value_or(ObjectId{}); }

  // Logs the error if it is a refusal for want of a right.
  void audit_refusal(const SqlError& error);
  void notice(NoticeLevel level, SqlState state, std::string message) const {
    client.notice(level, SqlError(state, std::move(message)));
  }

  // Fails with 25006 on a standby.
  Notifier& notifier();
  // Null unless the running function is that of a trigger.
  const TriggerFiring* firing() const { return functions_ ? functions_->firing() : nullptr; }

  // A session that repairs a table has none.
  void set_functions(std::unique_ptr<FunctionRunner> runner) { functions_ = std::move(runner); }
  FunctionRunner& functions() const {
    reject(functions_ == nullptr, "calling a user's function in a repair");
    return *functions_;
  }

  int64_t clock_timestamp() override;
  uint64_t random_bits() override;
  std::string setting(std::string_view name) override { return settings.show(name); }
  bool has_setting(std::string_view name) override { return settings.find(name) != nullptr; }
  std::string set_setting(std::string_view name, std::optional<std::string_view> value, bool local) override;
  void follow_settings(EvaluationContext& context) override;
  std::string current_user() override { return settings.current_user(); }
  std::string database_name() override { return settings.database(); }
  std::optional<std::string_view> current_schema() override;
  int32_t backend_id() override { return activity.backend_id(); }
  std::optional<std::pair<std::string, uint16_t>> client_address() override {
    const std::optional<io::Address> client = activity.client();
    return client ? std::optional(std::pair(client->host, client->port)) : std::nullopt;
  }
  uint32_t find_object(TypeId kind, std::string_view name) override;
  uint32_t find_stored_object(TypeId kind, std::string_view name) override;
  std::string object_name(TypeId kind, uint32_t oid) override;

  const SystemCatalog& system_catalog;
  Client& client;
  Settings& settings;
  Workspace& workspace;
  Transaction transaction;
  ProfileHistory profiles;
  CatalogView catalog;
  Cursors cursors;
  bool is_in_loop_over_write = false;  // Of PL/pgSQL.
  ObjectId refreshed_view{};           // The materialized one that its statements may write for now.
  ObjectId fetched_function{};         // The keys on entry of its next call have been fetched.
  uint64_t writing_statements = 0;     // How many have started.
  TransactionBlock block;
  mutable SessionRights rights;             // Asking it fills its caches.
  std::unique_ptr<StandbySession> standby;  // Null on the primary.
  // For currval, by counter. lastval is the currval of the sequence that was last drawn from.
  std::map<ObjectId, int64_t> sequence_values;
  std::optional<ObjectId> last_sequence;
  // The plans for what the profile has of PREPARE. One that is missing or outdated is made when it is needed.
  std::map<std::string, std::shared_ptr<PreparedQuery>, std::less<>> prepared_queries;
  // Its answer depends on the stored roles, and no statement that does work has followed to carry a refusal.
  bool has_unanswered_set_role = false;
  bool is_memory_waived = false;        // sql/session/memory_waiver.h.
  mutable size_t end_of_allowance = 0;  // Likewise. Zero until housekeeping asks for it.

 private:
  const Namespace* namespace_named(std::string_view name) const;
  void follow_server_defaults();
  void charge_earlier_waits(io::Duration waited);
  void pass_failures_to(StatementKind kind, Message message);
  std::pair<uint64_t, SchemaVersion> search_path_inputs() const {
    return {settings.version() + rights.version(), catalog.version()};
  }
  void resolve_search_path() const;
  Status lock_tables(const Plan& plan);

  const ServerDefaults& server_defaults_;
  uint64_t server_defaults_version_ = 0;
  ObjectId database_entry_{};
  mutable SearchPath search_path_;
  mutable std::pair<uint64_t, SchemaVersion> search_path_versions_;
  int64_t statement_start_ = 0;
  bool needs_no_barrier_ = false;           // The running statement reads nothing.
  std::optional<io::Instant> timer_start_;  // Only if there is a timeout.
  io::Duration time_carried_over_{};
  io::Duration time_in_line_{};
  std::vector<uint64_t> random_words_;
  std::unique_ptr<FunctionRunner> functions_;

 public:
  // It comes last. Other threads reach the transaction through it, and only its beginning is preloaded.
  Activity activity;
};

}  // namespace spillway::sql
