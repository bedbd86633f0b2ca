#include "sql/planner/set_calls.h"

#include <algorithm>

#include "sql/expression/binding/routine.h"
#include "sql/expression/tree.h"

namespace spillway::sql {
namespace {

// Some sets, such as that of json_each, are bound as unnest of a call that gives all their rows.
bool is_whole_set(const Expression& argument) {
  return argument.kind == ExpressionKind::function &&
         std::ranges::any_of(routines_named(argument.name),
                             [](const Routine& routine) { return routine.generator != nullptr; });
}

// Unlike a constant, a set raises its error only if it is read.
const Expression* fold_set_argument(const Expression& argument, Planner& planner) try {
  return planner.fold(&argument);
} catch (const SqlError& error) {
  if (!error.state.code.starts_with("22") || !is_whole_set(argument)) throw;
  std::vector<const Expression*> inputs;
  for (const Expression* input : argument.arguments) inputs.push_back(planner.fold(input));
  return make_node(argument, inputs, planner.arena());
}

}  // namespace

const Expression* SetCalls::add(const SetCall& set) {
  limit_list(outputs_.size(), "the set-returning functions of a query");
  auto known = std::ranges::find_if(outputs_, [&](const FunctionScan::Output& other) {
    return equivalent(*other.set.call, *set.call) && !set.call->depends_on.is_volatile;
  });
  if (known == outputs_.end()) known = outputs_.insert(known, {set, planner_.add_slots(1)});
  return make_column(known->slot, set.call->type, set.call->name, planner_.arena());
}

const Expression* SetCalls::ordinality() {
  if (!ordinality_) ordinality_ = planner_.add_slots(1);
  return make_column(*ordinality_, TypeId::int8, "ordinality", planner_.arena());
}

bool SetCalls::is_read_by(const Expression& expression) const {
  return reads_column(expression, [&](Slot slot) {
    return std::ranges::count(outputs_, slot, &FunctionScan::Output::slot) > 0;
  });
}

void SetCalls::rewrite_arguments(absl::FunctionRef<const Expression*(const Expression&)> replacement) {
  for (auto& [set, slot] : outputs_) {
    std::vector<const Expression*> arguments;
    for (const Expression* argument : set.call->arguments) arguments.push_back(replacement(*argument));
    set.call = make_node(*set.call, arguments, planner_.arena());
  }
}

std::vector<const Expression*> SetCalls::calls() const {
  std::vector<const Expression*> all;
  for (const FunctionScan::Output& output : outputs_) all.push_back(output.set.call);
  return all;
}

OperatorPointer SetCalls::plan() {
  rewrite_arguments([&](const Expression& argument) { return fold_set_argument(argument, planner_); });
  auto scan = std::make_unique<FunctionScan>();
  scan->outputs = outputs_;
  scan->ordinality = ordinality_;
  return scan;
}

}  // namespace spillway::sql
