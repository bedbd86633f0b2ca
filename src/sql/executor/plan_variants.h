// A statement whose best plan depends on its parameters, or on the sizes of its tables, has variants.
//   PV1. A variant comes from the same text, schema and search path as its plan, so it has the same columns,
//        parameters and tables. Only its operators differ.
//   PV2. It records each number that the planner went by, and runs only if all are still about the same. So
//        it is never used for a table that has grown, or for a common value if it was made for a rare one.
//   PV3. A statement that leaves the planner no choice, as one by key does, has none and pays nothing.
#pragma once

#include <atomic>
#include <functional>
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

// Any thread may call it.
class PlanVariants {
 public:
  using Maker = std::function<std::shared_ptr<Plan>(const Plan&, RunContext&)>;

  explicit PlanVariants(Maker make) : make_(std::move(make)) {}

  std::shared_ptr<const Plan> choose(const Plan& plan, SessionState& session,
                                     std::span<const Value> parameters);

 private:
  using List = std::vector<std::shared_ptr<const Plan>>;

  void keep(std::shared_ptr<const Plan> variant);

  const Maker make_;
  std::mutex mutex_;
  std::shared_ptr<const List> kept_ = std::make_shared<const List>();  // The newest first.
};

}  // namespace spillway::sql
