#include <algorithm>

#include "base/check.h"
#include "sql/expression/binding/concat.h"
#include "sql/expression/binding/node_binder.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/tree.h"
#include "sql/types/error.h"

namespace spillway::sql {
using enum TypeId;

std::optional<Type> conversion_named(std::string_view name) {
  for (const TypeId id : {date, text, int2, int4, int8, float8, boolean, timestamp_tz}) {
    if (name == internal_name(id)) return id;
  }
  return std::nullopt;
}

const Expression* NodeBinder::bind(const ast::FunctionCall& call) {
  const std::string_view name = builtin_name(call.name);
  if (call.over != nullptr) unsupported("a window function");
  if (is_aggregate_name(name)) return bind_aggregate(name, call);
  const Expression* result = call_function(name, bind_all(call.arguments));
  if (call.star || call.distinct || call.filter != nullptr || !call.order_by.empty()) {
    fail(sqlstate::wrong_object_type, "{} is not an aggregate function", name);
  }
  return result;
}

const Expression* NodeBinder::call_function(std::string_view name, Expressions arguments) {
  if (const Expression* planned = scope_.function(name, arguments)) return planned;
  if (const Expression* concatenation = make_concat(name, arguments, binder_)) return concatenation;
  if (const std::optional<Type> type = conversion_named(name); type && arguments.size() == 1) {
    if (const Expression* converted = binder_.coerce(arguments[0], *type, Coercion::explicit_cast)) {
      return converted;
    }
    no_such_routine(ExpressionKind::function, name, arguments);
  }
  const std::span<const Routine> candidates = routines_named(name);
  if (candidates.empty() && is_postgres_function(name)) unsupported(fmt::format("function {}", name));
  const Routine* chosen = choose_routine(ExpressionKind::function, name, candidates, arguments);
  if (chosen == nullptr) no_such_routine(ExpressionKind::function, name, arguments);
  return make_call(ExpressionKind::function, *chosen, arguments, binder_);
}

const Expression* NodeBinder::bind_aggregate(std::string_view name, const ast::FunctionCall& call) {
  if (!call.order_by.empty()) unsupported("ORDER BY in an aggregate");
  NodeBinder inner(binder_, scope_);
  inner.inside_aggregate_ = true;
  const Operands arguments = inner.bind_all(call.arguments);
  const Expression* filter =
      call.filter == nullptr ? nullptr : binder_.require(inner.bind(*call.filter), boolean, "FILTER");
  AggregateCall aggregate = resolve_aggregate(name, arguments, binder_);
  if (arguments.empty() && !call.star) {
    fail(sqlstate::wrong_object_type, "{}(*) must be used to call a parameterless aggregate function", name);
  }
  if (inside_aggregate_) fail(sqlstate::grouping_error, "aggregate function calls cannot be nested");
  aggregate.filter = filter;
  aggregate.distinct = call.distinct;
  if (aggregate.distinct) aggregate.argument = binder_.resolve(aggregate.argument);
  return scope_.aggregate(aggregate);
}

const Expression* NodeBinder::bind(const ast::KeywordFunction& function) {
  const auto now_as = [&](TypeId id) {
    constexpr int32_t max_decimals = 6;
    return cast_explicitly(call_function("now", {}), {id, std::min(function.precision, max_decimals)});
  };
  using enum ast::KeywordFunction::Kind;
  switch (function.kind) {
    case current_date:
      return now_as(date);
    case current_timestamp:
      return now_as(timestamp_tz);
    case localtimestamp:
      return now_as(timestamp);
    case current_role:
    case current_user:
    case user:
    case session_user:
      return call_function("session_user", {});
    case current_catalog:
      return call_function("current_database", {});
    case current_schema:
      return call_function("current_schema", {});
  }
  UNREACHABLE();
}

}  // namespace spillway::sql
