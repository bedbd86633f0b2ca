#include "sql/repair/repair_session.h"

#include "io/tasks/preemption.h"
#include "sql/catalog/engine_errors.h"
#include "sql/ddl/migration.h"
#include "sql/system/system.h"

namespace spillway::sql {
namespace {

// The functions that the table's rules call find their names there.
std::string database_of(const Schema& schema, ObjectId id) {
  const std::shared_ptr<const Object> object = schema.object(id);
  const Namespace* const name_space = object ? schema.find<Namespace>(object->parent) : nullptr;
  return name_space == nullptr ? "" : schema.find<DatabaseEntry>(name_space->parent)->name;
}

}  // namespace

RepairSession::RepairSession(const RebuildTools& tools, ObjectId id, LockMode mode)
    : settings_({"repair", Access::administrator}, database_of(*tools.catalog.current(), id)),
      state_(tools.catalog.database(), tools.catalog, system::catalog(), tools.workspace, tools.sessions,
             client_, settings_, tools.next_backend_id--, nullptr),
      execution_(state_) {
  // Not begin_statement(), since the timeouts and modes that ALTER SYSTEM sets are for clients.
  state_.activity.show_query("REPAIR");
  state_.activity.begin_transaction(timestamp_of(state_.activity.begin_statement()));
  state_.block.begin(state_.clock_timestamp());
  state_.catalog.lock(id, mode);
  old_ = state_.catalog.schema()->object(id);
  if (!old_) fail(sqlstate::undefined_table, "the table has been dropped meanwhile");
  plan_.schema = state_.catalog.schema();
  plan_.search_path = search_path_of(*plan_.schema, *old_);
  execution_.start(plan_, {}, std::nullopt);
}

void RepairSession::allow_functions(const RebuildTools& tools) {
  state_.set_setting("transaction_read_only", "on", /*local=*/true);
  state_.set_functions(tools.new_function_runner(state_));
}

void RepairSession::with_functions(const RebuildTools& tools, absl::FunctionRef<void()> work) {
  constexpr std::string_view savepoint = "functions";  // READ ONLY ends with it.
  state_.block.make_explicit();
  state_.block.savepoint(savepoint);
  allow_functions(tools);
  work();
  state_.block.release(savepoint);
}

void RepairSession::build(Table table, ChangeFeed* salvaged_rows) {
  if (salvaged_rows != nullptr) table.tree = {};
  std::vector<ColumnOrigin> origins(table.columns.size());
  for (uint16_t position = 0; ColumnOrigin & origin : origins) origin.column = position++;
  ParameterTypes no_parameters{.may_grow = false};
  Planner planner(plan_, no_parameters);
  planner.binder().set_case_rules(case_rules_of(execution_.schema(), table.parent));
  const auto check = [this] { return state_.transaction.check_interrupt(); };
  const io::InterruptScope interruptible(check);
  migrate(execution_, {"REINDEX", this->table(), origins, LockMode::exclusive, {}, salvaged_rows}, table,
          planner);
  store(std::move(table));
}

void RepairSession::commit() {
  state_.block.commit();
  or_fail(state_.transaction.confirm());
}

}  // namespace spillway::sql
