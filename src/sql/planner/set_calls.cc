#include "sql/planner/set_calls.h"

#include <algorithm>

#include "sql/expression/tree.h"

namespace spillway::sql {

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
  rewrite_arguments([&](const Expression& argument) { return planner_.fold(&argument); });
  auto scan = std::make_unique<FunctionScan>();
  scan->outputs = outputs_;
  scan->ordinality = ordinality_;
  return scan;
}

}  // namespace spillway::sql
