#include <absl/cleanup/cleanup.h>

#include <cmath>

#include "sql/expression/binding/collecting_aggregates.h"
#include "sql/expression/binding/node_binder.h"
#include "sql/expression/tree.h"

namespace spillway::sql {

std::optional<WindowFunction> window_function_named(std::string_view name) {
  constexpr auto names =
      std::to_array<std::string_view>({"row_number", "rank", "dense_rank", "percent_rank", "cume_dist",
                                       "ntile", "lag", "lead", "first_value", "last_value", "nth_value"});
  const auto* found = std::ranges::find(names, name);
  return found == names.end() ? std::nullopt
                              : std::optional(static_cast<WindowFunction>(found - names.begin()));
}

const Expression* NodeBinder::bind_window_call(std::string_view name, const ast::FunctionCall& call) {
  NodeBinder inner(binder_, scope_);
  WindowCall window{.name = arena_.copy(name),
                    .function = window_function_named(name).value_or(WindowFunction::aggregate)};
  inner.bind_window_arguments(call, window);
  if (call.over == nullptr)
    fail(sqlstate::wrong_object_type, "window function {} requires an OVER clause", name);
  // Its keys pass no collation on to the result.
  const absl::Cleanup restore = [this, had = binder_.has_c_collation()] { binder_.set_has_c_collation(had); };
  window.order = inner.bind_order(call.over->order_by);
  for (const Expression* key : inner.bind_all(call.over->partition_by))
    window.partition.push_back({binder_.resolve(key)});
  window.frame = call.over->frame;
  if (window.frame.unit == ast::WindowFrame::Unit::groups && window.order.empty())
    fail(sqlstate::windowing_error, "GROUPS mode requires an ORDER BY clause");
  window.start = inner.bind_frame_bound(window, window.frame.start, call.over->start_offset);
  window.end = inner.bind_frame_bound(window, window.frame.end, call.over->end_offset);
  if (inner.window_calls_ > 0) fail(sqlstate::windowing_error, "window function calls cannot be nested");
  inner.forbid_sets_since(0, "window function calls");
  ++window_calls_;
  const Expression* result = scope_.window_call(window);
  if (window.function == WindowFunction::aggregate)
    return with_domains(result, window.aggregate_domains, arena_);
  if (window.function <= WindowFunction::ntile) return result;
  const std::array values{window.arguments[0], window.arguments[window.arguments.size() == 3 ? 2 : 0]};
  return with_domains(result, common_domains(values), arena_);
}

void NodeBinder::bind_window_arguments(const ast::FunctionCall& call, WindowCall& window) {
  using enum WindowFunction;
  const std::string_view name = window.name;
  Operands& arguments = window.arguments = bind_arguments(name, call.arguments);
  reject(call.distinct || !call.order_by.empty(),
         "DISTINCT or ORDER BY among the arguments of a window function");
  if (window.function == aggregate) {
    if (!is_aggregate_name(name) && !is_collecting_aggregate(name)) {
      call_function(name, arguments);
      fail(sqlstate::wrong_object_type,
           "OVER specified, but {} is not a window function nor an aggregate function", name);
    }
    window.aggregate = is_collecting_aggregate(name)
                           ? resolve_collecting_aggregate(name, arguments, {}, false, binder_)
                           : resolve_aggregate(name, arguments, binder_);
    window.type = window.aggregate.type;
    window.aggregate_domains = domains_of_aggregate(name, arguments);
    arguments = {window.aggregate.argument};
    if (call.filter != nullptr)
      arguments.push_back(binder_.require(bind(*call.filter), TypeId::boolean, "FILTER"));
    return;
  }
  reject(call.filter != nullptr, "FILTER for a window function that is no aggregate");
  const bool is_shift = window.function == lag || window.function == lead;
  const size_t least = window.function < ntile ? 0 : window.function == nth_value ? 2 : 1;
  if (arguments.size() < least || arguments.size() > (is_shift ? 3 : least))
    no_such_routine(ExpressionKind::function, name, arguments);
  if (const size_t count = window.function == ntile ? 0 : 1; count < arguments.size()) {
    const Expression* number = binder_.coerce(arguments[count], TypeId::int4, Coercion::implicit);
    if (number == nullptr) no_such_routine(ExpressionKind::function, name, arguments);
    arguments[count] = number;
  }
  if (arguments.size() == 3) {
    std::array values{arguments[0], arguments[2]};
    if (!common_type(values)) no_such_routine(ExpressionKind::function, name, arguments);
    binder_.unify(values, name);
    arguments = {values[0], arguments[1], values[1]};
  }
  if (window.function > ntile) {
    window.type = (arguments[0] = binder_.resolve(arguments[0]))->type.unmodified();
  } else if (window.function > dense_rank) {
    window.type = window.function == ntile ? TypeId::int4 : TypeId::float8;
  }
}

FrameBound NodeBinder::bind_frame_bound(const WindowCall& window, ast::WindowFrame::Edge edge,
                                        const ast::Expr* written) {
  if (written == nullptr) return {};
  const Expression* offset = bind(*written);
  if (offset->depends_on.columns)
    fail(sqlstate::invalid_column_reference, "the offset of a frame must not contain variables");
  reject(offset->depends_on.is_volatile, "a volatile offset of a frame");
  if (window.frame.unit != ast::WindowFrame::Unit::range)
    return {binder_.require(offset, TypeId::int8, "ROWS or GROUPS")};

  if (window.order.size() != 1)
    fail(sqlstate::windowing_error, "RANGE with an offset requires exactly one ORDER BY column");
  const Expression* key = window.order[0].value;
  reject(key->depends_on.is_volatile, "RANGE with an offset over a volatile key");
  const bool is_time = is_moment(key->type) || key->type.is(TypeId::interval);
  const Type step = is_time                 ? TypeId::interval
                    : is_integer(key->type) ? TypeId::int8
                                            : key->type.unmodified();
  offset = is_time || category_of(key->type) == TypeCategory::number
               ? binder_.coerce(offset, step, Coercion::implicit)
               : nullptr;
  reject(offset == nullptr, "RANGE with an offset for these types");
  // Beside an infinite key its limit would be NaN.
  reject(is_floating(step) && offset->kind == ExpressionKind::constant &&
             !std::isfinite(offset->constant.floating()),
         "RANGE with an offset that is not finite");
  // The limit may lie beyond the range of the key's type.
  if (is_integer(key->type)) key = binder_.coerce(key, TypeId::numeric, Coercion::implicit);
  const bool adds = (edge == ast::WindowFrame::Edge::following) != window.order[0].descending;
  std::array sides{key, binder_.apply_operator(adds ? "+" : "-", key, offset)};
  binder_.unify(sides, "RANGE");
  return {offset, sides[0], sides[1]};
}

}  // namespace spillway::sql
