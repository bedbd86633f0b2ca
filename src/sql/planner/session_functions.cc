#include "sql/planner/session_functions.h"

#include <algorithm>
#include <array>

#include "sql/executor/sequences.h"
#include "sql/executor/sleep.h"
#include "sql/expression/tree.h"

namespace spillway::sql {
namespace {

struct Signature {
  std::string_view name;
  const External& function;
  size_t count;
  std::array<TypeId, 3> parameters;
  TypeId result;
};

const SequenceCall kNextValue(SequenceCall::Function::kNextValue);
const SequenceCall kCurrentValue(SequenceCall::Function::kCurrentValue);
const SequenceCall kLastValue(SequenceCall::Function::kLastValue);
const SequenceCall kSetValue(SequenceCall::Function::kSetValue);
const SequenceCall kSequenceOfColumn(SequenceCall::Function::kSequenceOfColumn);
const Sleep kSleep;

const Signature kSignatures[] = {
    {"nextval", kNextValue, 1, {TypeId::kText}, TypeId::kInt8},
    {"currval", kCurrentValue, 1, {TypeId::kText}, TypeId::kInt8},
    {"lastval", kLastValue, 0, {}, TypeId::kInt8},
    {"setval", kSetValue, 2, {TypeId::kText, TypeId::kInt8}, TypeId::kInt8},
    {"setval", kSetValue, 3, {TypeId::kText, TypeId::kInt8, TypeId::kBool}, TypeId::kInt8},
    {"pg_get_serial_sequence", kSequenceOfColumn, 2, {TypeId::kText, TypeId::kText}, TypeId::kText},
    {"pg_sleep", kSleep, 1, {TypeId::kFloat8}, TypeId::kText},
};

}  // namespace

const Expression* bind_session_function(std::string_view name, Expressions arguments, Planner& planner) {
  const auto* signature = std::ranges::find_if(kSignatures, [&](const Signature& candidate) {
    return candidate.name == name && candidate.count == arguments.size();
  });
  if (signature == std::end(kSignatures)) return nullptr;
  std::vector<const Expression*> coerced;
  for (const Expression* argument : arguments) {
    coerced.push_back(
        planner.binder().coerce(argument, signature->parameters[coerced.size()], Coercion::kImplicit));
    if (coerced.back() == nullptr)
      fail(sqlstate::kUndefinedFunction, "function {} does not take these types", name);
  }
  return make_external(signature->function, name, signature->result, coerced, planner.arena());
}

}  // namespace spillway::sql
