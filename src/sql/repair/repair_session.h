// A session without a client, for one transaction that alters one object. pg_stat_activity and the progress of
// builds show it like any other. Its methods throw.
#pragma once

#include <memory>
#include <utility>

#include "sql/executor/execution.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/repair/rebuild.h"
#include "sql/state/silent_client.h"

namespace spillway::sql {

class RepairSession {
 public:
  RepairSession(const RebuildTools& tools, ObjectId id, LockMode mode = LockMode::alter);

  const Object& object() const { return *old_; }
  const Table& table() const { return *old_->as<Table>(); }
  Transaction& transaction() { return state_.transaction; }
  CatalogView& catalog() { return state_.catalog; }
  Plan& plan() { return plan_; }
  Execution& execution() { return execution_; }

  // From now on it can call users' functions, and can write nothing.
  void allow_functions(const RebuildTools& tools);
  // The same, but only during `work`.
  void with_functions(const RebuildTools& tools, absl::FunctionRef<void()> work);
  void build(Table table, ChangeFeed* salvaged_rows);
  void store(Table table) { state_.catalog.store(std::move(table)); }
  void exclude_others() { state_.catalog.lock(old_->id, LockMode::exclusive); }
  void commit();

 private:
  SilentClient client_;
  Settings settings_;
  SessionState state_;
  Plan plan_;
  Execution execution_;
  std::shared_ptr<const Object> old_;
};

}  // namespace spillway::sql
