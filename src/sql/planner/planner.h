// Planner is what all parts of one statement share while it is being planned: the schema, the
// binder, the slots of the frame, and the Plan that they add to.
#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "sql/executor/execution.h"
#include "sql/executor/plan.h"
#include "sql/expression/binder.h"

namespace spillway::sql {

class Planner {
 public:
  Planner(Plan& plan, ParameterTypes& parameters)
      : plan_(plan), parameters_(parameters), binder_(plan.arena, parameters) {}

  Plan& plan() { return plan_; }
  const Schema& schema() const { return *plan_.schema; }
  Arena& arena() { return plan_.arena; }
  Binder& binder() { return binder_; }
  ParameterTypes& parameters() { return parameters_; }

  // Finds the table, or fails with 42P01, and has it locked whenever the plan runs.
  const Table& use_table(const PgQuery__RangeVar& name);
  void use_table(const Table& table);

  // The first of `count` consecutive slots.
  Slot add_slots(size_t count);

  // The expression with its constant parts computed. Null stays null.
  const Expression* fold(const Expression* expression);

 private:
  Plan& plan_;
  ParameterTypes& parameters_;
  Binder binder_;
};

// The name without its schema, which must be public.
std::string_view relation_name(const PgQuery__RangeVar& name);

}  // namespace spillway::sql
