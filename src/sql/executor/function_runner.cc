#include "sql/executor/function_runner.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <atomic>

#include "sql/executor/execution.h"
#include "sql/executor/session_state.h"
#include "sql/expression/expression.h"

namespace spillway::sql {
namespace {

uint64_t next_constant_call() {
  static std::atomic<uint64_t> last;
  return ++last;
}

}  // namespace

StoredCall::StoredCall(const StoredFunction& function, int position, bool is_constant, bool is_qualified)
    : function_(function),
      position_(position),
      constant_call_(is_constant ? next_constant_call() : 0),
      is_qualified_(is_qualified) {}

const StoredCall* StoredCall::of(const Expression& node) {
  return dynamic_cast<const StoredCall*>(node.external);
}

Value StoredCall::run(const Expression& call, EvaluationContext& context, RowSink* set) const {
  absl::InlinedVector<Value, 8> arguments;
  for (const Expression* argument : call.arguments) arguments.push_back(argument->evaluate(context));
  if (function_.is_strict && std::ranges::any_of(arguments, &Value::is_null)) return Value::null();
  // Those rows are computed by other tasks, and only the session's own may use its transaction.
  reject(context.execution == nullptr || Execution::of(context).has_helpers(),
         "calling a user's function for the existing rows of a table");
  Execution& caller = Execution::of(context);
  return caller.session().functions().call(
      {function_, arguments, &caller, set, nullptr, constant_call_, is_qualified_}, *context.arena);
}

}  // namespace spillway::sql
