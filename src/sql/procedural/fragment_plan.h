// FragmentPlan is a piece of a function's SQL, ready to run. It is immutable, and sessions share it. Its
// parameters are all the function's variables, so running it copies none of them.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/latch.h"
#include "sql/executor/plan.h"
#include "sql/executor/query.h"
#include "sql/executor/session_state.h"
#include "sql/procedural/program.h"

namespace spillway::sql::procedural {

// Once a row type has changed during a call, a second value for each variable follows the first ones: its row
// as it was before the change, or else NULL (FR4).
inline VariableId place_of_held_row(const Program& program, VariableId id) {
  return static_cast<VariableId>(program.variables.size() + id);
}

struct FragmentPlan {
  // It holds only while this record has a row of this shape. An empty shape stands for NULL.
  struct Assumption {
    bool operator==(const Assumption&) const = default;

    VariableId record;
    std::string shape;
  };

  struct BoundTarget {
    VariableId variable = 0;
    std::optional<size_t> field = {};
    std::optional<FragmentId> subscript = {};
    std::string shape = {};                   // Of the row that has the field.
    const Expression* array_check = nullptr;  // Over the changed array, if that has a domain.
    bool is_held = false;                     // The field is one of a held row.
  };

  // What EXECUTE has computed.
  struct Dynamic {
    bool operator==(const Dynamic&) const = default;

    std::string text;
    std::vector<Type> types;
  };

  bool fits(std::span<const Value> variables) const;
  // Whether its keys are worth fetching before it is sure to run.
  bool expect_run() const;
  // Tells whether it was expected.
  bool note_run() const;

  std::shared_ptr<Plan> plan;
  // If it is one expression that reads no table. Then the plan has no command, and is never started.
  const Expression* expression = nullptr;
  const Query* query = nullptr;  // The plan's command, if that is one.
  // Over a row of the command, or the expression's value: one for each target, or else the value or result.
  std::vector<const Expression*> outputs;
  // For targets that trust their column's domain. The NULL that stands for no row has none.
  std::vector<const Expression*> checks_without_row;
  std::vector<BoundTarget> targets;
  std::vector<Assumption> assumptions;
  std::vector<VariableId> used_variables;
  Dynamic dynamic;
  bool is_plain_write =
      false;             // An INSERT, UPDATE or DELETE as it is written. INTO takes only one row of it.
  int32_t position = 0;  // That of its fragment.
  // If it has hints: the first fragment at whose start the variables that they use have their values.
  std::optional<int32_t> keys_known_from;
  bool is_unconditional = false;
  const FragmentPlan* alternative = nullptr;  // For the same fragment, under other assumptions.
  // The only part that changes. Each run earns a few, and each fetch of its keys ahead of a run costs one.
  // So a branch that is seldom taken wastes few fetches.
  alignas(cache_line_bytes) mutable std::atomic<int> credit = 0;
};

// `variables` are the present values, whose records tell their fields. `dynamic` is null but for EXECUTE.
std::unique_ptr<FragmentPlan> plan_fragment(const StoredFunction& function, const Program& program,
                                            const Fragment& fragment, std::span<const Value> variables,
                                            const FragmentPlan::Dynamic* dynamic,
                                            std::vector<EnumLiteral> kept_labels, SessionState& session);

}  // namespace spillway::sql::procedural
