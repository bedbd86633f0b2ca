#include "sql/expression/binding/collecting_aggregates.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "base/codec.h"
#include "sql/expression/binding/binder.h"
#include "sql/expression/binding/json_builders.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/tree.h"
#include "sql/rows/key_format.h"
#include "sql/types/array.h"
#include "sql/types/error.h"
#include "sql/types/json/json.h"

namespace spillway::sql {
namespace {

using enum TypeId;

// It is followed by the bytes of the key, of the delimiter and of the value.
struct InputHeader {
  Value value;
  uint32_t key_bytes;
  uint32_t delimiter_bytes;
};

struct Input {
  std::string_view key;
  std::string_view delimiter;
  Value value;
  std::array<uint64_t, 2> key_start = {};  // It settles most comparisons without a cache miss.
};

// The arguments are the value, the delimiter, and for each sort key its value and two constants for its
// order.
Value pack_input(const Expression& node, EvaluationContext& context) {
  const Value value = node.argument(0).evaluate(context);
  const Value delimiter = node.argument(1).evaluate(context);
  std::string keys;
  for (Expressions key = node.arguments.subspan(2); !key.empty(); key = key.subspan(3)) {
    append_key({key[0]->type, true, key[1]->constant.boolean(), key[2]->constant.boolean()},
               key[0] == node.arguments[0] ? value : key[0]->evaluate(context), keys);
    check_value_size(keys.size());
  }
  // Without its address, so that DISTINCT finds equal bytes for equal rows.
  const InputHeader header{value.has_bytes() ? value.relocated(nullptr) : value,
                           static_cast<uint32_t>(keys.size()),
                           static_cast<uint32_t>(delimiter.bytes().size())};
  const std::array<Bytes, 3> parts{keys, delimiter.bytes(), value.has_bytes() ? value.bytes() : Bytes()};
  char* const packed =
      context.arena->allocate(sizeof header + parts[0].size() + parts[1].size() + parts[2].size());
  store(packed, header);
  char* end = packed + sizeof header;
  for (const Bytes part : parts) end = copy_bytes(end, part);
  return Value::of_bytes({packed, end});
}

void collect(const AggregateCall& call, Accumulator& accumulator, Value input) {
  // The state of one group cannot spill, and is larger than the value that it becomes.
  constexpr size_t max_state_bytes = 2 * max_value_bytes;
  if (accumulator.value_bytes.size() + input.bytes().size() > max_state_bytes) {
    fail(sqlstate::out_of_memory, "the inputs of {} exceed {} bytes", call.name, max_state_bytes);
  }
  accumulator.value_bytes += input.bytes();
}

void combine(const AggregateCall& call, Accumulator& accumulator, const Accumulator& later) {
  collect(call, accumulator, Value::of_bytes(later.value_bytes));
}

std::vector<Input> inputs_in_order(const AggregateCall& call, std::string_view packed) {
  const auto take = [&](size_t bytes) {
    return std::exchange(packed, packed.substr(bytes)).substr(0, bytes);
  };
  std::vector<Input> inputs;
  while (!packed.empty()) {
    check_for_interrupts();
    const auto header = load<InputHeader>(take(sizeof(InputHeader)).data());
    Input input{take(header.key_bytes), take(header.delimiter_bytes), header.value};
    if (input.value.has_bytes()) input.value = input.value.relocated(take(input.value.bytes().size()).data());
    input.key.copy(reinterpret_cast<char*>(input.key_start.data()), sizeof input.key_start);
    for (uint64_t& word : input.key_start) word = big_endian(word);
    inputs.push_back(input);
  }
  if (inputs.front().key.empty()) return inputs;
  // Rows with equal keys stay in the order in which they came, which is that of their addresses.
  std::ranges::sort(inputs, [](const Input& left, const Input& right) {
    check_for_interrupts();
    if (left.key_start != right.key_start) return left.key_start < right.key_start;
    if (left.key.size() == right.key.size() && left.key.size() <= sizeof left.key_start)
      return left.key.data() < right.key.data();
    const int order = left.key.compare(right.key);
    return order != 0 ? order < 0 : left.key.data() < right.key.data();
  });
  if (call.distinct) inputs.erase(std::ranges::unique(inputs, {}, &Input::key).begin(), inputs.end());
  return inputs;
}

Value finish_array(const AggregateCall& call, const Accumulator& accumulator, Arena& arena) {
  if (accumulator.count == 0) return Value::null();
  std::vector<Value> elements;
  for (const Input& input : inputs_in_order(call, accumulator.value_bytes)) elements.push_back(input.value);
  return Array::pack(elements, arena);
}

Value finish_string(const AggregateCall& call, const Accumulator& accumulator, Arena& arena) {
  if (accumulator.count == 0) return Value::null();
  std::optional<std::string> joined;
  for (const Input& input : inputs_in_order(call, accumulator.value_bytes)) {
    if (input.value.is_null()) continue;
    (joined ? joined->append(input.delimiter) : joined.emplace()).append(input.value.bytes());
    check_value_size(joined->size());
  }
  return joined ? Value::of_bytes(arena.copy(*joined)) : Value::null();
}

// The delimiter of an element comes before it, and that of a member is its key.
template <bool is_object>
Value finish_json(const AggregateCall& call, const Accumulator& accumulator, Arena& arena) {
  if (accumulator.count == 0) return Value::null();
  std::string out = is_object ? "{ " : "[";
  for (bool is_first = true; const Input& input : inputs_in_order(call, accumulator.value_bytes)) {
    if (!std::exchange(is_first, false))
      out += is_object || input.value.bytes() == "null" ? ", " : input.delimiter;
    if (is_object) out.append(input.delimiter).append(" : ");
    check_value_size(out.append(input.value.bytes()).size());
  }
  out += is_object ? " }" : "]";
  return Value::of_bytes(arena.copy(call.type.is(jsonb) ? canonical_json(out) : out));
}

bool is_json_aggregate(std::string_view name) {
  return name == "json_agg" || name == "jsonb_agg" || name == "json_object_agg" || name == "jsonb_object_agg";
}

// The value and the delimiter.
std::vector<const Expression*> json_inputs(Expressions arguments, Arena& arena) {
  const Expression* value = make_json_value(arguments.back(), arena);
  if (arguments.size() == 2) return {value, make_json_key(arguments[0], arena)};
  const bool breaks_lines = arguments[0]->type.is_array || is_json_row(*arguments[0]);
  return {value, make_constant(text, Value::of_bytes(breaks_lines ? ", \n " : ", "), arena)};
}

// Returns the type of the result. Except for JSON, it leaves the value and the delimiter in `arguments`.
Type settle_arguments(std::string_view name, std::vector<const Expression*>& arguments, Binder& binder) {
  if (is_json_aggregate(name)) {
    if (arguments.size() != (name.ends_with("object_agg") ? 2 : 1))
      no_such_routine(ExpressionKind::function, name, arguments);
    for (const Expression*& argument : arguments) argument = binder.resolve(argument);
    return name.starts_with("jsonb") ? jsonb : json;
  }
  if (name == "array_agg") {
    if (arguments.size() != 1) no_such_routine(ExpressionKind::function, name, arguments);
    const Type element = arguments[0]->type;
    if (element.is(unknown)) fail(sqlstate::ambiguous_function, "function array_agg(unknown) is not unique");
    if (element.is_array) unsupported("an array with several dimensions");
    arguments.push_back(make_constant(text, Value::null(), binder.arena()));
    return element.unmodified().array();
  }
  static const Routines overloads = {{"string_agg", {text, text}, text, nullptr},
                                     {"string_agg", {bytea, bytea}, bytea, nullptr}};
  const std::optional<Routine> chosen = choose_routine(ExpressionKind::function, name, overloads, arguments);
  if (!chosen) no_such_routine(ExpressionKind::function, name, arguments);
  for (const Expression*& argument : arguments) argument = pass_as(argument, chosen->result, binder);
  return chosen->result;
}

// `parts` are the value and the delimiter.
AggregateCall collecting_call(std::string_view name, Type type, std::vector<const Expression*> parts,
                              std::span<const OrderKey> keys, Arena& arena) {
  const auto flag = [&](bool truth) { return make_constant(boolean, Value::of_bool(truth), arena); };
  for (const OrderKey& key : keys)
    parts.insert(parts.end(), {key.value, flag(key.descending), flag(key.nulls_first)});
  return {.name = arena.copy(name),
          .type = type,
          .argument = make_node(
              {.kind = ExpressionKind::function, .type = bytea, .evaluator = pack_input, .name = "ROW"},
              parts, arena),
          .step = collect,
          .combine = combine};
}

// A percentile's fraction, or its array of them, travels as the delimiter, which must have bytes.
Value box_in_array(const Expression& node, EvaluationContext& context) {
  return Array::pack(std::array{node.argument(0).evaluate(context)}, *context.arena);
}

// All rows have the same, and it is as large as the rest of an input.
void collect_with_first_delimiter(const AggregateCall& call, Accumulator& accumulator, Value input) {
  const size_t start = accumulator.value_bytes.size();
  collect(call, accumulator, input);
  if (start == 0) return;
  auto header = load<InputHeader>(input.bytes().data());
  accumulator.value_bytes.erase(start + sizeof header + header.key_bytes,
                                std::exchange(header.delimiter_bytes, 0));
  store(accumulator.value_bytes.data() + start, header);
}

Value percentile_of(const AggregateCall& call, std::span<const Input> sorted, Value given, Arena& arena) {
  if (given.is_null()) return given;
  const double fraction = given.floating();
  if (std::isnan(fraction) || fraction < 0 || fraction > 1)
    fail(sqlstate::numeric_value_out_of_range, "percentile value {} is not between 0 and 1", fraction);
  const auto count = static_cast<double>(sorted.size());
  const auto at = [&](double place) { return sorted[static_cast<size_t>(place)].value; };
  if (call.name == "percentile_disc") return at(std::max(std::ceil(fraction * count) - 1, 0.0));

  const double place = fraction * (count - 1);
  const double share = place - std::floor(place);
  const auto [low, high] = std::pair(at(std::floor(place)), at(std::ceil(place)));
  if (share == 0) return low;
  if (call.type.id == interval)
    return Value::of_interval(add(multiply(subtract(high.interval(), low.interval()), share), low.interval()),
                              arena);
  const double step = share * (high.floating() - low.floating());
  return Value::of_floating(low.floating() + step);
}

Value most_frequent_of(std::span<const Input> sorted) {
  size_t best = 0;
  size_t longest = 0;
  for (size_t start = 0, end = 0; start < sorted.size(); start = end) {
    while (end < sorted.size() && sorted[end].key == sorted[start].key) ++end;
    if (end - start > longest) std::tie(best, longest) = std::pair(start, end - start);
  }
  return sorted[best].value;
}

Value finish_ordered_set(const AggregateCall& call, const Accumulator& accumulator, Arena& arena) {
  if (accumulator.count == 0) return Value::null();
  std::vector<Input> sorted = inputs_in_order(call, accumulator.value_bytes);
  const std::string_view boxed = std::ranges::max(sorted, {}, &Input::delimiter).delimiter;
  std::erase_if(sorted, [](const Input& input) { return input.value.is_null(); });
  if (sorted.empty()) return Value::null();
  if (call.name == "mode") return most_frequent_of(sorted).copy_to(arena);
  const Value given = Array(Value::of_bytes(boxed))[0];
  if (!given.has_bytes()) return percentile_of(call, sorted, given, arena).copy_to(arena);
  const Array fractions(given);
  std::vector<Value> results(fractions.size());
  for (size_t i = 0; i < results.size(); ++i) results[i] = percentile_of(call, sorted, fractions[i], arena);
  return Array::pack(results, arena);
}

Routines ordered_set_overloads(std::string_view name, Type sorted) {
  if (name == "mode") return {{name, {sorted}, sorted, nullptr}};
  Routines overloads;
  for (const Type type :
       name == "percentile_disc" ? std::vector{sorted} : std::vector<Type>{float8, interval}) {
    overloads.push_back({name, {float8, type}, type, nullptr});
    if (!type.is_array) overloads.push_back({name, {Type(float8).array(), type}, type.array(), nullptr});
  }
  return overloads;
}

}  // namespace

bool is_collecting_aggregate(std::string_view name) {
  return name == "array_agg" || name == "string_agg" || is_json_aggregate(name);
}

AggregateCall resolve_collecting_aggregate(std::string_view name, Expressions arguments,
                                           std::span<const OrderKey> order, bool distinct, Binder& binder) {
  Arena& arena = binder.arena();
  std::vector<const Expression*> parts(arguments.begin(), arguments.end());
  const Type type = settle_arguments(name, parts, binder);

  std::vector<OrderKey> keys(order.begin(), order.end());
  for (OrderKey& key : keys) {
    const auto is_key = [&](const Expression* argument) { return equivalent(*argument, *key.value); };
    if (const auto same = std::ranges::find_if(parts, is_key); same != parts.end()) {
      key.value = *same;
    } else if (distinct) {
      fail(sqlstate::invalid_column_reference,
           "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
  }
  // Sorting by all the arguments as well brings duplicates together, and gives PostgreSQL's order.
  for (size_t i = 0; distinct && i < arguments.size(); ++i) keys.push_back({parts[i]});
  if (is_json(type)) parts = json_inputs(parts, arena);
  AggregateCall call = collecting_call(name, type, std::move(parts), keys, arena);
  call.finish = !is_json(type)          ? (type.is_array ? finish_array : finish_string)
                : arguments.size() == 2 ? finish_json<true>
                                        : finish_json<false>;
  return call;
}

bool is_ordered_set_aggregate(std::string_view name) {
  return name == "percentile_cont" || name == "percentile_disc" || name == "mode";
}

AggregateCall resolve_ordered_set_aggregate(std::string_view name, Expressions direct_arguments,
                                            std::span<const OrderKey> order, Binder& binder) {
  Arena& arena = binder.arena();
  std::vector<const Expression*> arguments(direct_arguments.begin(), direct_arguments.end());
  for (const OrderKey& key : order) arguments.push_back(key.value);
  const std::optional<Routine> chosen =
      choose_routine(ExpressionKind::function, name,
                     ordered_set_overloads(name, arguments.back()->type.unmodified()), arguments);
  if (!chosen || order.size() != 1) no_such_routine(ExpressionKind::function, name, arguments);

  OrderKey key = order.front();
  key.value = pass_as(key.value, chosen->parameters.back(), binder);
  const Expression* fractions = make_constant(text, Value::null(), arena);
  if (name != "mode") {
    const Expression* given = pass_as(arguments.front(), chosen->parameters.front(), binder);
    reject(given->depends_on.columns || given->depends_on.is_volatile, "a percentile whose fraction varies");
    fractions = make_node(
        {.kind = ExpressionKind::function, .type = bytea, .evaluator = box_in_array, .name = "ARRAY"},
        {&given, 1}, arena);
  }
  AggregateCall call = collecting_call(name, chosen->result, {key.value, fractions}, {&key, 1}, arena);
  call.step = collect_with_first_delimiter;
  call.finish = finish_ordered_set;
  return call;
}

}  // namespace spillway::sql
