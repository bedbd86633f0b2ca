#include <algorithm>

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

const Expression* NodeBinder::bind_call(const PgQuery__FuncCall& call) {
  const std::string_view name = builtin_name(nodes(call.funcname, call.n_funcname));
  if (call.over != nullptr) unsupported("a window function");
  if (call.agg_within_group || call.func_variadic) unsupported("WITHIN GROUP or VARIADIC");
  if (is_aggregate_name(name)) return bind_aggregate(name, call);
  const Expression* result = call_function(name, bind_all(nodes(call.args, call.n_args)));
  if (call.agg_star || call.agg_distinct || call.agg_filter != nullptr || call.n_agg_order > 0) {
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

const Expression* NodeBinder::bind_aggregate(std::string_view name, const PgQuery__FuncCall& call) {
  if (call.n_agg_order > 0) unsupported("ORDER BY in an aggregate");
  NodeBinder inner(binder_, scope_);
  inner.inside_aggregate_ = true;
  const Operands arguments = inner.bind_all(nodes(call.args, call.n_args));
  const Expression* filter =
      call.agg_filter == nullptr ? nullptr : binder_.require(inner.bind(*call.agg_filter), boolean, "FILTER");
  AggregateCall aggregate = resolve_aggregate(name, arguments, binder_);
  if (arguments.empty() && !call.agg_star) {
    fail(sqlstate::wrong_object_type, "{}(*) must be used to call a parameterless aggregate function", name);
  }
  if (inside_aggregate_) fail(sqlstate::grouping_error, "aggregate function calls cannot be nested");
  aggregate.filter = filter;
  aggregate.distinct = call.agg_distinct != 0;
  if (aggregate.distinct) aggregate.argument = binder_.resolve(aggregate.argument);
  return scope_.aggregate(aggregate);
}

const Expression* NodeBinder::bind_value_function(const PgQuery__SQLValueFunction& function) {
  const auto now_as = [&](TypeId id) {
    constexpr int32_t max_decimals = 6;
    return cast_explicitly(call_function("now", {}), {id, std::min(function.typmod, max_decimals)});
  };
  switch (function.op) {
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE:
      return now_as(date);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP_N:
      return now_as(timestamp_tz);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP_N:
      return now_as(timestamp);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_ROLE:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_USER:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_USER:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_SESSION_USER:
      return call_function("session_user", {});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_CATALOG:
      return call_function("current_database", {});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_SCHEMA:
      return call_function("current_schema", {});
    default:
      unsupported("type time");
  }
}

}  // namespace spillway::sql
