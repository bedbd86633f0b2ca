// Frame is one running call: its variables, and the means to run its SQL on them.
//   FR1. A variable owns the bytes of its value, but for an argument that has not been assigned.
//   FR2. Other values, and the plans that it gives, hold until the next begin_step().
//   FR3. Each statement of a volatile function sees all that came before it. Those of any other function see
//        what its caller sees, and cannot write.
//   FR4. A variable of a table's row type has the fields that the table has for the statement that uses it
//        as a whole. By name it keeps its own fields, until it is assigned as a whole.
//   FR5. The enums in its variables have the labels of the schema that its latest statement was planned for.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/execution.h"
#include "sql/executor/function_runner.h"
#include "sql/executor/session_state.h"
#include "sql/procedural/function_plans.h"
#include "sql/procedural/kept_labels.h"
#include "sql/procedural/lookahead.h"

namespace spillway::sql::procedural {

class Frame {
 public:
  // Takes a row of a statement. False ends a query.
  using Consumer = absl::FunctionRef<bool(std::span<const Value> row)>;

  struct TypedValue {
    Type type;
    Value value;
  };

  // A statement whose tables are locked, with its parameters.
  struct Prepared {
    const FragmentPlan& planned;
    std::span<const Value> parameters;
  };

  // Keeps what the present step has planned, for a loop.
  using Retained = std::vector<std::shared_ptr<const void>>;

  Frame(std::shared_ptr<FunctionPlans> plans, const Invocation& invocation, SessionState& session,
        KeptLabels& labels);

  const ParsedFunction& parsed() const { return parsed_; }
  SessionState& session() const { return session_; }
  Arena& arena() { return arena_; }
  bool has_written() const { return expressions_.has_nested_writes(); }

  void begin_step();
  // After the transaction may have given way to another, which has its own now().
  void follow_transaction() { expressions_.start(parsed_.blank, values_, std::nullopt); }
  Retained retain_plans() const;

  Value operator[](VariableId variable) const { return values_[variable]; }
  void set(VariableId variable, Value value);
  // Its bytes must outlast the call.
  void lend(VariableId variable, Value value) {
    values_[variable] = value;
    if (!held_.empty() && held_.erase(variable) > 0)
      values_[place_of_held_row(parsed_.program, variable)] = Value::null();
  }

  // For a fragment that gives one value. The first leaves it unconverted.
  std::pair<const FragmentPlan&, Value> compute(FragmentId fragment);
  TypedValue evaluate(FragmentId fragment);
  void assign(FragmentId fragment);

  // What the fragment's outputs make of a row. The second copies them into the arena.
  Value output(const FragmentPlan& planned, std::span<const Value> row, Arena& arena, size_t position = 0);
  std::span<const Value> keep_outputs(const FragmentPlan& planned, std::span<const Value> row);
  void store(const FragmentPlan& planned, std::span<const Value> outputs);
  // For a statement that has given no row.
  void store_nulls(const FragmentPlan& planned);

  // `dynamic` and `arguments` are for EXECUTE.
  Prepared prepare(FragmentId fragment, const FragmentPlan::Dynamic* dynamic = nullptr,
                   std::span<const Value> arguments = {});
  // These give the number of rows that it has passed on or changed, if it is of a kind that has one.
  std::optional<uint64_t> run(const Prepared& prepared, Consumer consume);
  // For a consumer that runs further statements.
  uint64_t run_loop(const Loop& loop, const Prepared& prepared, Consumer consume, bool may_end_transaction);
  // Before each round of another kind of loop. `set_variables` counts from this round.
  void begin_round(const Loop& loop, RoundWindow& window, size_t rounds_left,
                   Lookahead::SetVariables set_variables);
  void begin_round(const Loop& loop) { lookahead_.begin_round(loop, /*is_fetched=*/false); }
  // What store() would make of that row, as far as it goes to whole variables and can do no harm.
  void foresee(const FragmentPlan& planned, std::span<const Value> row, std::span<Value> variables,
               Arena& arena);
  void open_cursor(std::string_view name, const Prepared& prepared, bool outlasts_transaction);
  // As keep_outputs(), for the next row of a cursor that was opened with that plan.
  std::optional<std::span<const Value>> fetch_outputs(std::string_view cursor, const FragmentPlan& planned);

 private:
  class RowsAhead;

  void hold_cursor(std::string_view name, const Prepared& prepared);
  const FragmentPlan& plan(FragmentId fragment, const FragmentPlan::Dynamic* dynamic);
  const Schema& present_schema() const { return later_schema_ ? *later_schema_ : *parsed_.blank.schema; }
  bool has_outdated_row(VariableId id, const Schema& earlier) const;
  void set_with_present_fields(VariableId id, Value row, const Schema& earlier);
  void follow_row_type(VariableId id, const std::shared_ptr<const Schema>& earlier);
  void follow_labels(VariableId id);
  void hold(VariableId id, Value row, std::shared_ptr<const Schema> schema);
  const FragmentPlan& with_labels_noted(FragmentId fragment, const FragmentPlan& planned);
  const FragmentPlan& plan_anew(FragmentId fragment, const FragmentPlan::Dynamic* dynamic);
  void fetch_keys_on_entry();
  // Whether its statements must make sure that the standby is up to date.
  bool needs_barriers() const { return session_.standby != nullptr && view_ == nullptr; }
  // Null unless it has been planned for the present schema.
  const FragmentPlan* known_plan(FragmentId fragment) const {
    return plans_->is_current(session_) ? plans_->plans_of(fragment) : nullptr;
  }
  Value value_of_expression(const FragmentPlan& planned);
  Value value_of(const Expression& expression, const Value* row, Arena& arena);
  std::optional<uint64_t> run_in(Execution& execution, const Prepared& prepared, Consumer consume);
  void store_part(const FragmentPlan::BoundTarget& target, Value value);

  SessionState& session_;
  KeptLabels& labels_;
  const FunctionCache::Key key_;
  const StandbySession::SchemaScope callers_schema_{session_.standby.get()};
  std::shared_ptr<FunctionPlans> plans_;
  const ParsedFunction& parsed_;
  std::optional<View> own_view_;                // Of a deferred trigger that is STABLE.
  const View* view_;                            // FR3.
  std::shared_ptr<const Schema> later_schema_;  // FR4. Null while it is that of the call's start.
  absl::InlinedVector<Value, 16> values_;
  std::vector<std::string> bytes_;  // FR1. Empty until a variable needs any.
  struct HeldRow {
    std::string bytes;
    std::shared_ptr<const Schema> schema;  // That it was made under.
  };
  std::map<VariableId, HeldRow> held_;  // FR4. Those whose type has changed since they were assigned.
  std::map<size_t, std::shared_ptr<const std::string>> relabelled_;  // FR5. The bytes, by place in `values_`.
  Arena arena_;
  Retained retained_;
  Execution expressions_;
  EvaluationContext context_;
  Lookahead lookahead_{session_.transaction};
};

}  // namespace spillway::sql::procedural
