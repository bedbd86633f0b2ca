// A statement whose best plan depends on its parameters, or on the sizes of its tables, has variants.
//   PV1. A variant comes from the same text, schema and search path as its plan, so it has the same columns,
//        parameters and tables. Only its operators differ.
//   PV2. It records each number that the planner went by, and runs only if all are still about the same. So
//        it is never used for a table that has grown, or for a common value if it was made for a rare one.
//   PV3. A statement that leaves the planner no choice, as one by key does, has none and pays nothing.
//   PV4. When all variants together are over their budget, the plans that have gone longest without a new one
//        lose theirs.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "sql/expression/context.h"

namespace spillway::sql {

class SessionState;
struct Plan;

// What is known of a statement that is about to run. Its tables are locked.
struct RunContext {
  RunContext(SessionState& its_session, std::span<const Value> parameters);
  RunContext(const RunContext&) = delete;
  RunContext& operator=(const RunContext&) = delete;

  SessionState& session;
  Arena arena;
  TimeContext time;
  StatementCache cache;
  EvaluationContext evaluation;  // It has neither a row nor an execution.
};

struct Assumption {
  bool holds(RunContext& run) const;

  std::function<double(RunContext&)> measure;  // In rows. NaN is like no number.
  double rows;
};

class PlanVariants;

struct VariantBudget {
  size_t used_bytes() {
    const std::lock_guard held(mutex);
    return bytes;
  }

  std::mutex mutex;  // It is taken before that of a PlanVariants.
  std::list<PlanVariants*> holders;
  size_t bytes = 0;
};

// Any thread may call it.
class PlanVariants {
 public:
  using Maker = std::function<std::shared_ptr<Plan>(const Plan&, RunContext&)>;

  PlanVariants(Maker make, std::shared_ptr<VariantBudget> budget)
      : make_(std::move(make)), budget_(std::move(budget)) {}
  ~PlanVariants();

  std::shared_ptr<const Plan> choose(const Plan& plan, SessionState& session,
                                     std::span<const Value> parameters);

 private:
  using List = std::vector<std::shared_ptr<const Plan>>;

  void keep(std::shared_ptr<const Plan> variant);
  // With the budget's mutex held. Returns the variants, which are best destroyed without it.
  std::shared_ptr<const List> give_up();

  const Maker make_;
  const std::shared_ptr<VariantBudget> budget_;
  // The budget's mutex guards these three. The node moves to its holders while there are variants.
  std::list<PlanVariants*> own_node_{this};
  const std::list<PlanVariants*>::iterator node_ = own_node_.begin();
  size_t bytes_ = 0;
  std::mutex mutex_;
  std::shared_ptr<const List> kept_;  // The newest first. Null if there are none.
};

}  // namespace spillway::sql
