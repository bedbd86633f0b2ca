// strict<function> is the Evaluator of a plain C++ function, which never sees a NULL.
//
// The function takes bool, int64_t, double, std::string_view, Numeric, Interval or Value, after a
// Call if it needs one, and returns one of the same or a std::string.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "sql/expression/expression.h"

namespace spillway::sql {

struct Call {
  Arena& arena() const { return *context.arena; }
  const TimeContext& time() const { return *context.time; }
  FunctionHost& host() const { return *context.host; }
  TypeId result_type() const { return node.type.id; }
  Type argument_type(size_t position) const { return node.argument(position).type; }

  const Expression& node;
  EvaluationContext& context;
};

namespace strict_internal {

inline Value box(Value value, Call) { return value; }
inline Value box(bool truth, Call) { return Value::of_bool(truth); }
inline Value box(int64_t number, Call) { return Value::of_integer(number); }
inline Value box(double number, Call) { return Value::of_floating(number); }
inline Value box(std::string_view bytes, Call) { return Value::of_bytes(bytes); }
inline Value box(const std::string& bytes, Call call) { return Value::of_bytes(call.arena().copy(bytes)); }
inline Value box(const Numeric& number, Call call) { return Value::of_numeric(number, call.arena()); }
inline Value box(const Interval& interval, Call call) { return Value::of_interval(interval, call.arena()); }

template <typename T>
using As = std::type_identity<T>;

inline Value unbox(Value value, As<Value>) { return value; }
inline bool unbox(Value value, As<bool>) { return value.boolean(); }
inline int64_t unbox(Value value, As<int64_t>) { return value.integer(); }
inline double unbox(Value value, As<double>) { return value.floating(); }
inline std::string_view unbox(Value value, As<std::string_view>) { return value.bytes(); }
inline Numeric unbox(Value value, As<Numeric>) { return value.numeric(); }
inline Interval unbox(Value value, As<Interval>) { return value.interval(); }

template <typename... Parameters, size_t... positions>
[[gnu::always_inline]] inline Value apply(auto function, Call call, std::index_sequence<positions...>) {
  [[maybe_unused]] const std::array<Value, sizeof...(Parameters)> values = {
      call.node.argument(positions).evaluate(call.context)...};
  if ((values[positions].is_null() || ...)) return Value::null();
  return box(function(unbox(values[positions], As<std::remove_cvref_t<Parameters>>())...), call);
}

template <typename Result, typename... Parameters>
[[gnu::always_inline]] inline Value invoke(Result (*function)(Parameters...), Call call) {
  return apply<Parameters...>(function, call, std::index_sequence_for<Parameters...>());
}

template <typename Result, typename... Parameters>
[[gnu::always_inline]] inline Value invoke(Result (*function)(Call, Parameters...), Call call) {
  return apply<Parameters...>([&](const auto&... arguments) { return function(call, arguments...); }, call,
                              std::index_sequence_for<Parameters...>());
}

}  // namespace strict_internal

template <auto implementation>
Value strict(const Expression& node, EvaluationContext& context) {
  return strict_internal::invoke(+implementation, Call{node, context});
}

}  // namespace spillway::sql
