#include "sql/planner/id_functions.h"

#include "base/memory_account.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/execution.h"
#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"
#include "sql/types/array.h"

namespace spillway::sql {
namespace {

// A standby does not know which are running.
SessionState& session_for_ids(Call call) {
  const Execution& execution = Execution::of(call.context);
  reject(execution.has_helpers(), "a transaction's id in a change of a table");
  if (execution.session().standby)
    fail(sqlstate::object_not_in_prerequisite_state, "{}() cannot be executed on a standby", call.node.name);
  return execution.session();
}

int64_t current_id(Call call) { return session_for_ids(call).block.assign_id(); }

Value current_id_if_assigned(Call call) {
  const int64_t id = Execution::of(call.context).session().block.id();
  return id == 0 ? Value::null() : Value::of_integer(id);
}

Value status_of_id(Call call, int64_t id) {
  SessionState& session = session_for_ids(call);
  // A negative bigint is a very large id.
  const Fate fate = session.workspace.transaction_ids().fate_of(id < 0 ? INT64_MAX : id, session.transaction);
  if (fate == Fate::forgotten) return Value::null();
  return Value::of_bytes(fate == Fate::running     ? "in progress"
                         : fate == Fate::committed ? "committed"
                                                   : "aborted");
}

Value take_id_snapshot(Call call) {
  SessionState& session = session_for_ids(call);
  const Execution& execution = Execution::of(call.context);
  const View view = execution.has_view() ? execution.view().share() : or_fail(execution.transaction().view());
  return Value::of_bytes(
      call.arena().copy(session.workspace.transaction_ids().snapshot_for(view, session.block.id()).text()));
}

Value current_id_snapshot(const Expression& node, EvaluationContext& context) {
  return context.cache->once(&node, [&] { return strict<take_id_snapshot>(node, context); });
}

int64_t xmin_of(std::string_view snapshot) { return IdSnapshot::parse(snapshot).xmin; }
int64_t xmax_of(std::string_view snapshot) { return IdSnapshot::parse(snapshot).xmax; }
bool is_visible_in(int64_t id, std::string_view snapshot) {
  return id >= 0 && IdSnapshot::parse(snapshot).shows(id);
}

Value running_in(Call call, std::string_view snapshot) {
  std::vector<Value> ids;
  for (const int64_t id : IdSnapshot::parse(snapshot).running) ids.push_back(Value::of_integer(id));
  return Array::pack(ids, call.arena());
}

struct IdFunctionNames {
  std::string_view current, if_assigned, status, snapshot, xmin, xmax, running, is_visible;
};

Routines id_routines_with(const IdFunctionNames& names, Type id, Type snapshot) {
  constexpr Stability each_time = Stability::volatile_call;
  return {
      {names.current, {}, id, strict<current_id>, each_time},
      {names.if_assigned, {}, id, strict<current_id_if_assigned>, each_time},
      {names.status, {id}, TypeId::text, strict<status_of_id>, each_time},
      {names.snapshot, {}, snapshot, current_id_snapshot, Stability::stable},
      {names.xmin, {snapshot}, id, strict<xmin_of>},
      {names.xmax, {snapshot}, id, strict<xmax_of>},
      {.name = names.running,
       .parameters = {snapshot},
       .result = id,
       .evaluator = strict<running_in>,
       .generator = array_elements},
      {names.is_visible, {id, snapshot}, TypeId::boolean, strict<is_visible_in>},
  };
}

}  // namespace

const Routines& transaction_id_routines() {
  static const Routines only = [] {
    const ChargedTo nobody(nullptr);
    Routines all = id_routines_with(
        {"pg_current_xact_id", "pg_current_xact_id_if_assigned", "pg_xact_status", "pg_current_snapshot",
         "pg_snapshot_xmin", "pg_snapshot_xmax", "pg_snapshot_xip", "pg_visible_in_snapshot"},
        TypeId::xid8, TypeId::pg_snapshot);
    const Routines older = id_routines_with(
        {"txid_current", "txid_current_if_assigned", "txid_status", "txid_current_snapshot",
         "txid_snapshot_xmin", "txid_snapshot_xmax", "txid_snapshot_xip", "txid_visible_in_snapshot"},
        TypeId::int8, TypeId::txid_snapshot);
    all.insert(all.end(), older.begin(), older.end());
    return all;
  }();
  return only;
}

}  // namespace spillway::sql
