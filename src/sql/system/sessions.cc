#include "sql/system/sessions.h"

#include <map>

#include "io/tasks/task.h"
#include "sql/activity/registry.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"
#include "sql/system/relations.h"
#include "sql/system/row_writer.h"
#include "sql/system/signals.h"
#include "sql/types/array.h"
#include "sql/types/interrupts.h"

namespace spillway::sql::system {
namespace {

constexpr std::string_view exclusive_mode = "ExclusiveLock";

// One report at a time, since ten thousand at once would take more memory than a statement may have.
void for_each_session(ActivityRegistry& sessions, absl::FunctionRef<void(const ActivityReport&)> consume) {
  for (const int32_t id : or_fail(sessions.all_ids())) {
    check_for_interrupts();
    if (const std::optional<ActivityReport> report = sessions.report_of(id)) consume(*report);
  }
}

Value time_value(std::optional<io::WallTime> time) {
  return time ? Value::of_integer(timestamp_of(*time)) : Value::null();
}

// Transactions have no numbers here. One that may write goes by that of its session, which is enough to match
// the waiters with the holders in pg_locks.
bool has_transaction_id(const ActivityReport& session) {
  return std::ranges::any_of(session.locks.held,
                             [](LockTarget held) { return held.kind != LockKind::tree_read; });
}

// The type and the name.
std::optional<std::pair<std::string_view, std::string_view>> wait_event_of(const ActivityReport& session) {
  if (const auto& awaited = session.locks.awaited) {
    return {{"Lock", awaited->kind == LockKind::row ? "transactionid" : "relation"}};
  }
  switch (session.wait) {
    case WaitEvent::none:
      return std::nullopt;
    case WaitEvent::client_read:
      return {{"Client", "ClientRead"}};
    case WaitEvent::client_write:
      return {{"Client", "ClientWrite"}};
    case WaitEvent::log:
      return {{"IPC", "SyncRep"}};
    case WaitEvent::sleep:
      return {{"Timeout", "PgSleep"}};
    case WaitEvent::gateway:
      return {{"Client", "GatewayReconnect"}};
  }
  UNREACHABLE();
}

// The mode of PostgreSQL's that keeps the same statements out.
std::string_view mode_of(LockKind kind) {
  switch (kind) {
    case LockKind::row:
    case LockKind::advisory:
      return exclusive_mode;
    case LockKind::tree_read:
      return "AccessShareLock";
    case LockKind::tree_write:
      return "RowExclusiveLock";
    case LockKind::tree_alter:
      return "ShareUpdateExclusiveLock";
    case LockKind::tree_no_writers:
      return "ShareLock";
    case LockKind::tree_all_rows:
      return "ShareRowExclusiveLock";
    case LockKind::tree_exclusive:
      return "AccessExclusiveLock";
  }
  UNREACHABLE();
}

ObjectId database_of(const ActivityReport& session, Execution& execution) {
  const auto* entry = execution.schema().find<DatabaseEntry>(cluster_id, session.database);
  if (entry == nullptr) return {};
  // Queries for blockers match locks by this number, so all names of one database must give the same.
  const SessionState& reader = execution.session();
  return entry->database() == reader.search_path().database() ? reader.database_entry() : entry->database();
}

class LockLister {
 public:
  explicit LockLister(RowWriter& writer)
      : writer_(writer), sessions_(writer.execution().session().activity.registry()) {
    relations_[first_tree] = oids::pg_class;
    for (const Table* table : writer.schema().tables()) {
      for (const Index& index : table->indexes) relations_[index.tree] = static_cast<int64_t>(index.id);
      relations_[table->tree] = static_cast<int64_t>(table->id);
    }
  }

  void add_those_of(const ActivityReport& session) {
    for (const AdvisoryLock& lock : session.locks.advisory) add_advisory(session, lock);
    if (!session.transaction_start) return;
    add(session, "virtualxid", exclusive_mode);
    writer_.amend({{"virtualxid", virtual_transaction(session)}});
    if (has_transaction_id(session)) {
      add(session, "transactionid", exclusive_mode);
      writer_.amend({{"transactionid", session.backend_id}});
    }
    std::map<TreeId, LockKind> strongest;
    for (const LockTarget& held : session.locks.held)
      strongest[held.tree] = std::max(strongest[held.tree], held.kind);
    for (const auto& [tree, kind] : strongest) add_on_relation(session, {tree, kind});
    if (session.locks.awaited) add_wait(session, *session.locks.awaited);
  }

 private:
  static std::string virtual_transaction(const ActivityReport& session) {
    return fmt::format("{}/1", session.backend_id);
  }

  void add(const ActivityReport& session, std::string_view type, std::string_view mode) {
    writer_.add({{"locktype", type},
                 {"virtualtransaction", virtual_transaction(session)},
                 {"pid", session.backend_id},
                 {"mode", mode},
                 {"granted", true}});
  }

  void add_advisory(const ActivityReport& session, const AdvisoryLock& lock) {
    add(session, "advisory", lock.is_shared ? "ShareLock" : exclusive_mode);
    writer_.amend({{"database", lock.space >> 32},
                   {"classid", lock.number >> 32},
                   {"objid", lock.number & UINT32_MAX},
                   {"objsubid", lock.space & UINT32_MAX}});
  }

  // The relation is NULL for one that its transaction has yet to commit.
  void add_on_relation(const ActivityReport& session, LockTarget target) {
    add(session, target.kind == LockKind::row ? "tuple" : "relation", mode_of(target.kind));
    writer_.amend({{"database", database_of(session, writer_.execution())}});
    if (relations_.contains(target.tree)) writer_.amend({{"relation", relations_.at(target.tree)}});
  }

  // PostgreSQL shows a wait for a row as a lock on the tuple, which is granted, and a wait for its holder's
  // transaction. The usual queries for finding blockers join on the latter.
  void add_wait(const ActivityReport& session, LockTarget target) {
    target.kind == LockKind::advisory ? add_advisory(session, session.locks.awaited_advisory)
                                      : add_on_relation(session, target);
    if (target.kind == LockKind::row) {
      const std::vector<int32_t> holders = sessions_.blockers_of(session.backend_id);
      if (holders.empty()) return;  // It has just got the lock.
      add(session, "transactionid", "ShareLock");
      writer_.amend({{"transactionid", holders.front()}});
    }
    writer_.amend({{"granted", false}, {"waitstart", time_value(io::wall_time() - session.locks.waited)}});
  }

  RowWriter& writer_;
  ActivityRegistry& sessions_;
  std::map<TreeId, int64_t> relations_;
};

SessionState& session_of(Call call) { return Execution::of(call.context).session(); }

Value blocking_pids(Call call, int64_t pid) {
  std::vector<Value> pids;
  for (const int32_t blocker : session_of(call).activity.registry().blockers_of(static_cast<int32_t>(pid))) {
    pids.push_back(Value::of_integer(blocker));
  }
  return Array::pack(pids, call.arena());
}

std::string export_snapshot(Call call) {
  const Execution& execution = Execution::of(call.context);
  SessionState& session = execution.session();
  reject(execution.has_helpers(), "pg_export_snapshot in a change of a table");
  if (session.block.has_savepoints())
    fail(sqlstate::active_sql_transaction, "cannot export a snapshot from a subtransaction");
  const Snapshot snapshot =
      or_fail(execution.has_view() ? execution.view().export_snapshot()
                                   : or_fail(session.transaction.view()).export_snapshot());
  return session.block.exported_snapshots()
      .emplace_front(session.workspace.exported_snapshots(),
                     ExportedSnapshots::Entry{snapshot, session.search_path().database(),
                                              session.catalog.schemas_of(snapshot, execution.plan().schema)},
                     session.random_bits())
      .name();
}

bool cancel_backend(Call call, int64_t pid) {
  return send_signal(Execution::of(call.context), static_cast<int32_t>(pid), Signal::cancel);
}

bool terminate_and_wait(Call call, int64_t pid, int64_t timeout_ms) {
  if (timeout_ms < 0) fail(sqlstate::numeric_value_out_of_range, R"("timeout" must not be negative)");
  SessionState& caller = session_of(call);
  if (!send_signal(Execution::of(call.context), static_cast<int32_t>(pid), Signal::terminate)) return false;
  const io::Instant start = io::now();
  while (timeout_ms > 0 && caller.activity.registry().visit(static_cast<int32_t>(pid), [](Activity&) {})) {
    if (std::chrono::floor<std::chrono::milliseconds>(io::now() - start).count() >= timeout_ms) {
      caller.notice(NoticeLevel::warning, sqlstate::warning,
                    fmt::format("session {} did not end within {} ms", pid, timeout_ms));
      return false;
    }
    or_fail(io::sleep_for(std::chrono::milliseconds(2)));
    check_for_interrupts();
  }
  return true;
}

bool terminate_backend(Call call, int64_t pid) { return terminate_and_wait(call, pid, 0); }

bool reload_configuration(Call call) {
  SessionState& session = session_of(call);
  if (!session.rights.authority_to("reload the configuration").is_superuser) {
    fail(sqlstate::insufficient_privilege, "permission denied for function pg_reload_conf");
  }
  Catalog& catalog = session.catalog.catalog();
  or_fail(catalog.server_defaults().reload(catalog.database()));
  return true;
}

// pg_stat_database counts by this, so that it needs no right to read pg_stat_activity.
int64_t sessions_in_database(Call call, int64_t oid) {
  int64_t count = 0;
  for_each_session(session_of(call).activity.registry(), [&](const ActivityReport& session) {
    if (database_of(session, Execution::of(call.context)) == static_cast<ObjectId>(oid)) ++count;
  });
  return count;
}

// Each statement looks afresh anyway.
std::string_view clear_snapshot() { return ""; }

}  // namespace

void fill_activity(RowWriter& writer) {
  const Authority& reader = writer.execution().session().rights.authority_to("read pg_stat_activity");
  for_each_session(writer.execution().session().activity.registry(), [&](const ActivityReport& session) {
    writer.add({{"datid", database_of(session, writer.execution())},
                {"datname", session.database},
                {"pid", session.backend_id},
                {"usesysid", session.user.id()},
                {"usename", session.user.name},
                {"application_name", session.application_name},
                {"query", hidden_statement}});
    if (has_transaction_id(session)) writer.amend({{"backend_xid", session.backend_id}});
    if (!reader.may_watch(session.user.name)) return;

    writer.amend({{"backend_start", time_value(session.session_start)},
                  {"query_start", time_value(session.statement_start)},
                  {"state_change", time_value(session.state_change)},
                  {"state", name_of(session.state)},
                  {"query", session.query},
                  {"backend_type", "client backend"}});
    if (session.transaction_start) writer.amend({{"xact_start", *session.transaction_start}});
    if (session.client)
      writer.amend({{"client_addr", session.client->host}, {"client_port", session.client->port}});
    if (session.query_id != QueryId{}) writer.amend({{"query_id", session.query_id}});
    if (const auto event = wait_event_of(session)) {
      writer.amend({{"wait_event_type", event->first}, {"wait_event", event->second}});
    }
  });
}

void fill_locks(RowWriter& writer) {
  LockLister lister(writer);
  for_each_session(writer.execution().session().activity.registry(),
                   [&](const ActivityReport& session) { lister.add_those_of(session); });
}

Routines session_control_routines() {
  using enum TypeId;
  constexpr Stability each_time = Stability::volatile_call;
  return {
      {"pg_blocking_pids", {int4}, Type(int4).array(), strict<blocking_pids>, each_time},
      {"pg_cancel_backend", {int4}, boolean, strict<cancel_backend>, each_time},
      {"pg_export_snapshot", {}, text, strict<export_snapshot>, each_time},
      {"pg_reload_conf", {}, boolean, strict<reload_configuration>, each_time},
      {"pg_stat_clear_snapshot", {}, text, strict<clear_snapshot>, each_time},
      {"pg_stat_get_db_numbackends", {oid}, int4, strict<sessions_in_database>, each_time},
      {"pg_terminate_backend", {int4}, boolean, strict<terminate_backend>, each_time},
      {"pg_terminate_backend", {int4, int8}, boolean, strict<terminate_and_wait>, each_time},
  };
}

}  // namespace spillway::sql::system
