// The functions and operators of arrays, which have one dimension.
#include "sql/expression/arrays.h"

#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/compare.h"
#include "sql/types/descriptor.h"
#include "sql/types/error.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {
namespace {

using enum TypeId;

// NULL for an empty array, and for any dimension but the first.
Value of_dimension(Value array, int64_t dimension, int64_t number) {
  return Array(array).size() > 0 && dimension == 1 ? Value::of_integer(number) : Value::null();
}

int64_t cardinality(Value array) { return std::ssize(Array(array)); }
Value array_length(Value array, int64_t dimension) {
  return of_dimension(array, dimension, cardinality(array));
}
Value array_lower(Value array, int64_t dimension) {
  return of_dimension(array, dimension, Array(array).lower_bound());
}
Value array_upper(Value array, int64_t dimension) {
  return of_dimension(array, dimension, Array(array).lower_bound() + cardinality(array) - 1);
}

Value array_ndims(Value array) { return of_dimension(array, 1, 1); }
Value array_dims(Call call, Value array) {
  if (cardinality(array) == 0) return Value::null();
  return Value::of_bytes(call.arena().copy(
      fmt::format("[{}:{}]", array_lower(array, 1).integer(), array_upper(array, 1).integer())));
}

Value trim_array(Call call, Value array, int64_t count) {
  if (count < 0 || count > cardinality(array))
    fail(SqlState{"2202E"}, "number of elements to trim must be between 0 and {}", cardinality(array));
  const std::vector<Value> elements = elements_of(Array(array));
  return Array::pack(std::span(elements).first(elements.size() - count), call.arena());
}

// The first position, or an array of all. It finds a NULL as well.
template <bool finds_all>
Value array_position(const Expression& node, EvaluationContext& context) {
  const Value array = node.argument(0).evaluate(context);
  const Value wanted = node.argument(1).evaluate(context);
  if (array.is_null()) return array;
  const Array elements(array);
  std::vector<Value> found;
  for (size_t index = 0; index < elements.size(); ++index) {
    if (compare(node.argument(0).type.element(), elements[index], wanted) != 0) continue;
    const Value position = Value::of_integer(static_cast<int64_t>(index) + elements.lower_bound());
    if (!finds_all) return position;
    found.push_back(position);
  }
  return finds_all ? Array::pack(found, *context.arena) : Value::null();
}

Value array_replace(const Expression& node, EvaluationContext& context) {
  const Value array = node.argument(0).evaluate(context);
  const Value old = node.argument(1).evaluate(context);
  const Value replacement = node.argument(2).evaluate(context);
  if (array.is_null()) return array;
  std::vector<Value> elements = elements_of(Array(array));
  std::ranges::replace_if(
      elements, [&](Value element) { return compare(node.type.element(), element, old) == 0; }, replacement);
  return Array::pack(elements, *context.arena, Array(array).lower_bound());
}

// NULL elements are left out, unless a third argument says how to write them.
Value array_to_string(const Expression& node, EvaluationContext& context) {
  const Value array = node.argument(0).evaluate(context);
  const Value delimiter = node.argument(1).evaluate(context);
  const Value for_null = node.arguments.size() > 2 ? node.argument(2).evaluate(context) : Value::null();
  if (array.is_null() || delimiter.is_null()) return Value::null();
  std::string joined;
  std::string_view separator;
  for (const Value element : elements_of(Array(array))) {
    if (element.is_null() && for_null.is_null()) continue;
    joined += std::exchange(separator, delimiter.bytes());
    append_text(element.is_null() ? text : node.argument(0).type.element(),
                element.is_null() ? for_null : element, context.time->zone, joined);
    check_value_size(joined.size());
  }
  return Value::of_bytes(context.arena->copy(joined));
}

// Each side is an array or one element. A NULL array counts as empty, and the first array that is not empty
// gives the lower bound.
Value array_cat(const Expression& node, EvaluationContext& context) {
  std::vector<Value> elements;
  std::optional<int32_t> lower_bound;
  bool is_null = true;
  for (const Expression* side : node.arguments) {
    const Value value = side->evaluate(context);
    is_null &= side->type.is_array && value.is_null();
    if (!side->type.is_array) {
      elements.push_back(value);
    } else if (!value.is_null() && Array(value).size() > 0) {
      if (!lower_bound) lower_bound = Array(value).lower_bound();
      std::ranges::copy(elements_of(Array(value)), std::back_inserter(elements));
    }
  }
  return is_null ? Value::null() : Array::pack(elements, *context.arena, lower_bound.value_or(1));
}

// Whether all, or any, of the elements of `sought` are among those of `array`. A NULL is never found.
template <bool needs_all>
bool has_elements(Call call, Value array, Value sought) {
  const Type type = call.argument_type(0).element();
  const auto key_of = [&](Value element) {
    check_for_interrupts();
    std::string key;
    order_of(type).append_key(type, element, key);
    return key;
  };
  HashSet<std::string> present;
  for (const Value element : elements_of(Array(array))) {
    if (!element.is_null()) present.insert(key_of(element));
  }
  for (const Value element : elements_of(Array(sought))) {
    if ((!element.is_null() && present.contains(key_of(element))) != needs_all) return !needs_all;
  }
  return needs_all;
}

bool is_among(Call call, Value sought, Value array) { return has_elements<true>(call, array, sought); }

}  // namespace

Routines array_routines() {
  constexpr Stability immutable = Stability::immutable;
  constexpr bool accepts_nulls = true;
  return {
      {"||", {any_array, any_array}, any_array, array_cat, immutable, accepts_nulls},
      {"||", {any_array, any_element}, any_array, array_cat, immutable, accepts_nulls},
      {"||", {any_element, any_array}, any_array, array_cat, immutable, accepts_nulls},
      {"@>", {any_array, any_array}, boolean, strict<has_elements<true>>},
      {"<@", {any_array, any_array}, boolean, strict<is_among>},
      {"&&", {any_array, any_array}, boolean, strict<has_elements<false>>},
      {"array_append", {any_array, any_element}, any_array, array_cat, immutable, accepts_nulls},
      {"array_cat", {any_array, any_array}, any_array, array_cat, immutable, accepts_nulls},
      {"array_dims", {any_array}, text, strict<array_dims>},
      {"array_length", {any_array, int4}, int4, strict<array_length>},
      {"array_lower", {any_array, int4}, int4, strict<array_lower>},
      {"array_ndims", {any_array}, int4, strict<array_ndims>},
      {"array_position", {any_array, any_element}, int4, array_position<false>, immutable, accepts_nulls},
      {"array_position", {any_array, any_element, int4}, int4, nullptr},
      {"array_positions",
       {any_array, any_element},
       Type(int4).array(),
       array_position<true>,
       immutable,
       accepts_nulls},
      {"array_prepend", {any_element, any_array}, any_array, array_cat, immutable, accepts_nulls},
      {"array_replace",
       {any_array, any_element, any_element},
       any_array,
       array_replace,
       immutable,
       accepts_nulls},
      {"array_to_string", {any_array, text}, text, array_to_string, Stability::stable},
      {"array_to_string", {any_array, text, text}, text, array_to_string, Stability::stable, accepts_nulls},
      {"array_upper", {any_array, int4}, int4, strict<array_upper>},
      {"cardinality", {any_array}, int4, strict<cardinality>},
      {"trim_array", {any_array, int4}, any_array, strict<trim_array>},
  };
}

}  // namespace spillway::sql
