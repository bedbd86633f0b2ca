#include "sql/planner/session_functions.h"

#include <algorithm>
#include <array>

#include "sql/executor/sequences.h"
#include "sql/executor/sleep.h"
#include "sql/expression/strict.h"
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

const SequenceCall next_value(SequenceCall::Function::next_value);
const SequenceCall current_value(SequenceCall::Function::current_value);
const SequenceCall last_value(SequenceCall::Function::last_value);
const SequenceCall set_value(SequenceCall::Function::set_value);
const SequenceCall sequence_of_column(SequenceCall::Function::sequence_of_column);
const Sleep sleep_call;

const struct NotifyCall final : External {
  Value evaluate(const Expression& call, EvaluationContext& context) const override {
    const auto text = [&](size_t place) {
      const Value value = call.argument(place).evaluate(context);
      return value.is_null() ? "" : value.bytes();
    };
    const std::string_view channel = text(0);
    Execution::of(context).session().notifier().request(Notifier::Verb::notify, channel, text(1));
    return Value::of_bytes("");
  }
} notify_call;

const Signature signatures[] = {
    {"nextval", next_value, 1, {TypeId::text}, TypeId::int8},
    {"currval", current_value, 1, {TypeId::text}, TypeId::int8},
    {"lastval", last_value, 0, {}, TypeId::int8},
    {"setval", set_value, 2, {TypeId::text, TypeId::int8}, TypeId::int8},
    {"setval", set_value, 3, {TypeId::text, TypeId::int8, TypeId::boolean}, TypeId::int8},
    {"pg_get_serial_sequence", sequence_of_column, 2, {TypeId::text, TypeId::text}, TypeId::text},
    {"pg_notify", notify_call, 2, {TypeId::text, TypeId::text}, TypeId::void_type},
    {"pg_sleep", sleep_call, 1, {TypeId::float8}, TypeId::void_type},
};

int64_t depth_of_triggers(Call call) {
  return Execution::of(call.context).session().functions().trigger_depth();
}

}  // namespace

const Routine& trigger_depth_routine() {
  static const Routine routine{
      "pg_trigger_depth", {}, TypeId::int4, strict<depth_of_triggers>, Stability::stable};
  return routine;
}

const Expression* bind_session_function(std::string_view name, Expressions arguments, Planner& planner) {
  const auto* signature = std::ranges::find_if(signatures, [&](const Signature& candidate) {
    return candidate.name == name && candidate.count == arguments.size();
  });
  if (signature == std::end(signatures)) return nullptr;
  std::vector<const Expression*> coerced;
  for (const Expression* argument : arguments) {
    // PostgreSQL names a sequence by a regclass, and its dumps spell that out.
    if (coerced.empty() && signature->result == TypeId::int8 && argument->type.is(TypeId::regclass)) {
      argument = planner.binder().coerce(argument, TypeId::oid, Coercion::explicit_cast);
      argument = planner.binder().coerce(argument, TypeId::text, Coercion::assignment);
    }
    coerced.push_back(
        planner.binder().coerce(argument, signature->parameters[coerced.size()], Coercion::implicit));
    if (coerced.back() == nullptr) {
      fail(sqlstate::undefined_function, "function {} does not take these types", name);
    }
  }
  return make_external(signature->function, name, signature->result, coerced, planner.arena());
}

}  // namespace spillway::sql
