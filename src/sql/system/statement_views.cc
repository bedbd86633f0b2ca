#include "sql/system/statement_views.h"

#include "sql/activity/registry.h"
#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"
#include "sql/system/relations.h"
#include "sql/system/row_writer.h"
#include "sql/system/sessions.h"
#include "sql/types/interrupts.h"

namespace spillway::sql::system {
namespace {

StatementStatistics& statistics_of(Execution& execution) {
  return execution.session().activity.registry().statements();
}

// Zero stands for all.
std::string_view reset_statements(Call call, int64_t user, int64_t database, int64_t query) {
  Execution& execution = Execution::of(call.context);
  if (!execution.session().rights.authority_to("reset statistics").is_superuser) {
    fail(sqlstate::insufficient_privilege, "permission denied for function pg_stat_statements_reset");
  }
  statistics_of(execution).reset(static_cast<UserId>(user), static_cast<DatabaseOid>(database),
                                 QueryId{query});
  return "";
}
std::string_view reset_of_database(Call call, int64_t user, int64_t database) {
  return reset_statements(call, user, database, 0);
}
std::string_view reset_of_user(Call call, int64_t user) { return reset_statements(call, user, 0, 0); }
std::string_view reset_all_statements(Call call) { return reset_statements(call, 0, 0, 0); }

}  // namespace

void fill_statement_statistics(RowWriter& writer) {
  const Authority& reader = writer.execution().session().rights.authority_to("read pg_stat_statements");
  for (const StatementStatistics::Entry& entry : statistics_of(writer.execution()).entries()) {
    check_for_interrupts();
    const StatementCounts& counts = entry.counts;
    writer.add({{"userid", entry.user},
                {"dbid", static_cast<ObjectId>(entry.database)},
                {"toplevel", true},
                {"query", hidden_statement},
                {"calls", counts.calls},
                {"total_exec_time", Value::of_floating(counts.total_ms)},
                {"min_exec_time", Value::of_floating(counts.min_ms)},
                {"max_exec_time", Value::of_floating(counts.max_ms)},
                {"mean_exec_time", Value::of_floating(counts.mean_ms())},
                {"stddev_exec_time", Value::of_floating(counts.standard_deviation_ms())},
                {"rows", counts.rows},
                {"shared_blks_hit", counts.reads.local_hits},
                {"shared_blks_read", counts.reads.remote_reads + counts.reads.storage_reads},
                {"wal_bytes", Value::of_numeric({}, writer.arena())},
                {"remote_blks_read", counts.reads.remote_reads},
                {"storage_blks_read", counts.reads.storage_reads}});
    if (reader.may_watch(entry.user_name)) writer.amend({{"queryid", entry.query}, {"query", *entry.text}});
  }
}

void fill_statement_history(RowWriter& writer) {
  const StatementStatistics::History history = statistics_of(writer.execution()).history();
  writer.add({{"dealloc", history.evictions}, {"stats_reset", timestamp_of(history.reset_at)}});
}

Routines statement_statistics_routines() {
  using enum TypeId;
  constexpr Stability each_time = Stability::volatile_call;
  constexpr std::string_view reset = "pg_stat_statements_reset";
  return {
      {reset, {}, text, strict<reset_all_statements>, each_time},
      {reset, {oid}, text, strict<reset_of_user>, each_time},
      {reset, {oid, oid}, text, strict<reset_of_database>, each_time},
      {reset, {oid, oid, int8}, text, strict<reset_statements>, each_time},
  };
}

}  // namespace spillway::sql::system
