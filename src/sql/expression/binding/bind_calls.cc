#include <algorithm>

#include "base/check.h"
#include "sql/expression/binding/collecting_aggregates.h"
#include "sql/expression/binding/concat.h"
#include "sql/expression/binding/json_builders.h"
#include "sql/expression/binding/node_binder.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/binding/stand_ins.h"
#include "sql/expression/tree.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

using enum TypeId;

}  // namespace

namespace {

constexpr std::array<std::string_view, 7> interval_units = {"years", "months", "weeks", "days",
                                                            "hours", "mins",   "secs"};

// make_interval is the one built-in function that is mostly called with names.
ast::FunctionCall with_all_units(ast::FunctionCall call, Arena& arena) {
  const ast::Expr zero{{arena.make(ast::Literal{ast::Literal::Kind::integer})}};
  std::vector all(interval_units.size(), zero);
  const size_t positional = call.arguments.size() - call.argument_names.size();
  for (size_t i = 0; i < call.arguments.size(); ++i) {
    const size_t place =
        i < positional
            ? i
            : std::ranges::find(interval_units, call.argument_names[i - positional]) - interval_units.begin();
    if (call.is_variadic || place >= all.size() || all[place].content != zero.content)
      fail(sqlstate::undefined_function, "make_interval does not take these arguments");
    all[place] = call.arguments[i];
  }
  call.arguments = {arena.copy(std::span<const ast::Expr>(all)).data(), all.size()};
  call.argument_names = {};
  return call;
}

}  // namespace

bool is_builtin_function(const ast::ObjectName& name) {
  return (may_be_builtin(name) || is_extension_function(name.name)) &&
         (is_postgres_function(name.name) || !routines_named(name.name).empty());
}

std::optional<Type> conversion_named(std::string_view name) {
  for (const TypeId id : {date, text, int2, int4, int8, float8, boolean, timestamp_tz, pg_lsn}) {
    if (name == internal_name(id)) return id;
  }
  return std::nullopt;
}

const Expression* NodeBinder::bind(const ast::FunctionCall& call) {
  // JDBC sends a parameter of type void for the result, and for each OUT parameter.
  const auto is_output = [&](const ast::Expr& argument) {
    return argument.is<ast::ParameterRef>() && bind(argument)->type.is(void_type);
  };
  if (call.argument_names.empty() && std::ranges::any_of(call.arguments, is_output)) {
    std::vector<ast::Expr> inputs(call.arguments.begin(), call.arguments.end());
    std::erase_if(inputs, is_output);
    ast::FunctionCall shorter = call;
    shorter.arguments = {inputs.data(), inputs.size()};
    return bind(shorter);
  }
  const std::string_view name = call.name.name;
  const bool has_own_binding =
      may_be_builtin(call.name) && (is_aggregate_name(name) || is_collecting_aggregate(name) ||
                                    window_function_named(name) || name == "make_interval");
  const bool is_builtin = has_own_binding && !has_closer_overload(call);
  if (const Expression* stored =
          is_builtin ? nullptr
                     : scope_.stored_aggregate(call, [this](const ast::Expr& part) { return bind(part); }))
    return stored;
  if (name == "make_interval" && is_builtin &&
      (!call.is_positional() || call.arguments.size() < interval_units.size()))
    return bind(with_all_units(call, arena_));
  if (call.over != nullptr && has_own_binding && !is_builtin)
    fail(sqlstate::wrong_object_type,
         "OVER specified, but {} is not a window function nor an aggregate function", name);
  if (call.over != nullptr) return bind_window_call(builtin_name(call.name), call);
  reject(call.is_within_group && window_function_named(name), "a hypothetical-set aggregate");
  if (call.is_within_group != is_ordered_set_aggregate(name))
    fail(sqlstate::wrong_object_type, "{} {} WITHIN GROUP", name,
         call.is_within_group ? "cannot have" : "requires");
  if (call.is_within_group) return bind_aggregate(name, call);
  if (is_builtin && call.is_positional()) {
    if (window_function_named(name)) return bind_window_call(name, call);
    if (is_aggregate_name(name) || is_collecting_aggregate(name)) return bind_aggregate(name, call);
  }
  const size_t earlier_set_calls = set_calls_;
  const bool is_stored = scope_.has_stored_functions(call);
  const Operands arguments = is_stored ? bind_all(call.arguments) : bind_arguments(name, call.arguments);
  const size_t set_calls_in_arguments = set_calls_ - earlier_set_calls;
  const Expression* result = call_any_function(call, arguments);
  if (set_calls_in_arguments > 0 && set_calls_ > earlier_set_calls + set_calls_in_arguments) {
    unsupported("a set as the argument of a function that returns a set");
  }
  if (call.star || call.distinct || call.filter != nullptr || !call.order_by.empty()) {
    fail(sqlstate::wrong_object_type, "{} is not an aggregate function", name);
  }
  return result;
}

// The arguments are bound here only for their types, and only if a user has made a function of that name.
bool NodeBinder::has_closer_overload(const ast::FunctionCall& call) {
  if (!scope_.has_stored_functions(call)) return false;
  const Operands arguments = NodeBinder(binder_, scope_).bind_all(call.arguments);
  Routines rivals = call.is_positional() ? stand_ins_for(call.name.name, arguments) : Routines();
  const auto is_unit = [](std::string_view name) { return std::ranges::count(interval_units, name) > 0; };
  if (call.name.name == "make_interval" && arguments.size() <= interval_units.size() &&
      std::ranges::all_of(call.argument_names, is_unit)) {
    std::vector<Type>& parameters = rivals.emplace_back().parameters;
    const size_t positional = arguments.size() - call.argument_names.size();
    for (size_t i = 0; i < arguments.size(); ++i) {
      const std::string_view unit =
          i < positional ? interval_units.at(i) : call.argument_names[i - positional];
      parameters.emplace_back(unit == "secs" ? float8 : int4);
    }
  }
  return scope_.prefers_stored_function(call, arguments, rivals);
}

const Expression* NodeBinder::call_any_function(const ast::FunctionCall& call, Expressions arguments) {
  const std::string_view name = call.name.name;
  const std::span<const Routine> of_system = scope_.system_routines(call.name);
  const bool has_builtins = may_be_builtin(call.name) || is_extension_function(name);
  if (scope_.has_stored_functions(call)) {
    std::span<const Routine> rivals = of_system.empty() && has_builtins ? routines_named(name) : of_system;
    const Routines stand_ins = has_builtins ? stand_ins_for(name, arguments) : Routines();
    if (rivals.empty()) rivals = stand_ins;
    if (!call.is_positional()) rivals = {};
    if (const Expression* stored = scope_.stored_call(call, arguments, rivals)) {
      if (stored->kind == ExpressionKind::column) ++set_calls_;
      return stored;
    }
  }
  reject(!call.is_positional() && has_builtins && is_postgres_function(name),
         "a named or VARIADIC argument of a built-in function");
  if (call.is_positional() && arguments.size() == 1 && of_system.empty() && !is_builtin_function(call.name)) {
    if (const Expression* converted = call_type(call, arguments.front())) return converted;
  }
  if (!call.is_positional() || (!has_builtins && of_system.empty()))
    no_such_routine(ExpressionKind::function, name, arguments);
  return of_system.empty() ? call_function(name, arguments) : call_routine(name, of_system, arguments);
}

// As in mood('sad'). Null unless the name is a type's, and the cast needs no function of its own.
const Expression* NodeBinder::call_type(const ast::FunctionCall& call, const Expression* argument) {
  NamedType named;
  try {
    named = scope_.type({.name = call.name});
  } catch (const SqlError& error) {
    if (error.state != sqlstate::undefined_object && error.state != sqlstate::feature_not_supported) throw;
    return nullptr;
  }
  const Type type = named.type;
  const bool is_plain = argument->type.is(unknown) || argument->type.unmodified() == type.unmodified() ||
                        category_of(argument->type) == TypeCategory::string ||
                        category_of(type) == TypeCategory::string;
  if (!is_plain || type.is(record)) return nullptr;
  reject(call.is_in_stored_text, "a type's name as a function in a stored expression");
  return cast_to_named_type(argument, named);
}

// A whole row that becomes JSON at once need not be packed first.
NodeBinder::Operands NodeBinder::bind_arguments(std::string_view function, ast::Exprs list) {
  if (!converts_to_json(function)) return bind_all(list);
  Operands arguments;
  for (const ast::Expr& node : list) {
    const std::optional<std::vector<RowMember>> row = scope_.row_value(node);
    arguments.push_back(row && scope_.row_witness(node) == nullptr ? make_json_row(*row, arena_)
                                                                   : bind(node));
  }
  return arguments;
}

const Expression* NodeBinder::call_unlisted_function(std::string_view name, Expressions arguments) {
  if (const Expression* built = make_json_call(name, arguments, binder_)) return built;
  if (const Expression* planned = scope_.function(name, arguments)) return planned;
  return make_concat(name, arguments, binder_);
}

const Expression* NodeBinder::call_function(std::string_view name, Expressions arguments) {
  if (const Expression* special = call_unlisted_function(name, arguments)) return special;
  if (const std::optional<Type> type = conversion_named(name); type && arguments.size() == 1) {
    if (const Expression* converted = binder_.coerce(arguments[0], *type, Coercion::explicit_cast)) {
      return converted;
    }
    no_such_routine(ExpressionKind::function, name, arguments);
  }
  const std::span<const Routine> candidates = routines_named(name);
  if (candidates.empty() && is_postgres_function(name)) unsupported(fmt::format("function {}", name));
  return call_routine(name, candidates, arguments);
}

const Expression* NodeBinder::call_routine(std::string_view name, std::span<const Routine> candidates,
                                           Expressions arguments) {
  const std::optional<Routine> chosen = choose_routine(ExpressionKind::function, name, candidates, arguments);
  if (!chosen) no_such_routine(ExpressionKind::function, name, arguments);
  const Expression* call = make_call(ExpressionKind::function, *chosen, arguments, binder_);
  if (chosen->generator == nullptr) return call;
  ++set_calls_;
  return with_domains(scope_.set_call({call, chosen->generator, chosen->successor}), chosen->result_domains,
                      arena_);
}

void NodeBinder::forbid_sets_since(size_t earlier_set_calls, std::string_view construct) const {
  if (set_calls_ == earlier_set_calls) return;
  fail(sqlstate::feature_not_supported, "set-returning functions are not allowed in {}", construct);
}

std::vector<OrderKey> NodeBinder::bind_order(ast::List<ast::SortItem> items) {
  std::vector<OrderKey> keys;
  for (const ast::SortItem& item : items) {
    keys.push_back({binder_.resolve(bind(*item.value)), item.descending, item.nulls_first});
  }
  return keys;
}

const Expression* NodeBinder::bind_aggregate(std::string_view name, const ast::FunctionCall& call) {
  const bool collects = is_collecting_aggregate(name);
  if (!call.order_by.empty() && !collects && !call.is_within_group)
    unsupported(fmt::format("ORDER BY in {}", name));
  NodeBinder inner(binder_, scope_);
  inner.inside_aggregate_ = true;
  scope_.begin_aggregate();
  const Operands arguments = inner.bind_arguments(name, call.arguments);
  const Expression* filter =
      call.filter == nullptr ? nullptr : binder_.require(inner.bind(*call.filter), boolean, "FILTER");
  const bool has_c_collation = binder_.has_c_collation();
  const std::vector<OrderKey> order = inner.bind_order(call.order_by);
  if (!call.is_within_group)
    binder_.set_has_c_collation(has_c_collation);  // The result is not made of the keys.
  AggregateCall aggregate =
      call.is_within_group ? resolve_ordered_set_aggregate(name, arguments, order, binder_)
      : collects           ? resolve_collecting_aggregate(name, arguments, order, call.distinct, binder_)
                           : resolve_aggregate(name, arguments, binder_);
  if (arguments.empty() && !call.star && !call.is_within_group) {
    fail(sqlstate::wrong_object_type, "{}(*) must be used to call a parameterless aggregate function", name);
  }
  if (inside_aggregate_) fail(sqlstate::grouping_error, "aggregate function calls cannot be nested");
  if (inner.window_calls_ > 0) {
    fail(sqlstate::grouping_error, "aggregate function calls cannot contain window function calls");
  }
  inner.forbid_sets_since(0, "aggregate function calls");
  aggregate.filter = filter;
  aggregate.distinct = call.distinct;
  if (aggregate.distinct) aggregate.argument = binder_.resolve(aggregate.argument);
  const Expressions inputs = call.is_within_group ? Expressions(&order.front().value, 1) : arguments;
  return with_domains(scope_.aggregate(aggregate), domains_of_aggregate(name, inputs), arena_);
}

// Only those that are polymorphic in PostgreSQL pass a domain on.
Domains NodeBinder::domains_of_aggregate(std::string_view name, Expressions inputs) {
  const Domains given = common_domains(inputs);
  if (name == "array_agg") return {.of_elements = given.own};
  if (name == "min" || name == "max") return {.of_elements = given.of_elements};
  return name == "mode" ? given : Domains();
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
    case localtime:
      return now_as(time_of_day);
    case localtimestamp:
      return now_as(timestamp);
    case current_role:
    case current_user:
    case user:
      return call_function("current_user", {});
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
