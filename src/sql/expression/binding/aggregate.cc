#include "sql/expression/binding/aggregate.h"

#include <algorithm>
#include <cmath>

#include "sql/expression/binding/binder.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/binding/variance.h"
#include "sql/expression/casts.h"
#include "sql/expression/tree.h"
#include "sql/types/compare.h"
#include "sql/types/error.h"
#include "sql/types/modifier.h"

namespace spillway::sql {
namespace {

using enum TypeId;

struct FlatAccumulator {
  Int128 sum;
  Value value;
  int64_t count;
  int32_t scale;
  uint32_t value_bytes;
};
using AccumulatorWords = std::array<uint64_t, sizeof(FlatAccumulator) / sizeof(uint64_t)>;

Value kept(const Accumulator& accumulator) {
  return accumulator.value.has_bytes() ? accumulator.value.relocated(accumulator.value_bytes.data())
                                       : accumulator.value;
}

void keep(Accumulator& accumulator, Value value) {
  accumulator.value = value;
  if (value.has_bytes()) accumulator.value_bytes = value.bytes();
}

void add_nothing(const AggregateCall&, Accumulator&, Value) {}

// Fewer than 2^63 numbers of 64 bits cannot overflow 128.
void add_integer(const AggregateCall&, Accumulator& accumulator, Value input) {
  accumulator.sum += input.integer();
}

Numeric sum_of(const Accumulator& accumulator) {
  return {accumulator.sum, accumulator.scale, accumulator.value_bytes};
}

void add_to_sum(Accumulator& accumulator, const Numeric& number) {
  Numeric sum = add(sum_of(accumulator), number);
  accumulator.sum = sum.coefficient;
  accumulator.scale = sum.scale;
  accumulator.value_bytes = std::move(sum.long_digits);
}

void add_numeric(const AggregateCall&, Accumulator& accumulator, Value input) {
  // The usual case: an amount of 64 bits and the sum's own scale, added to a sum that is far from long.
  const bool has_room =
      (accumulator.sum >> 120) == (accumulator.sum >> 127) && accumulator.value_bytes.empty();
  if (has_room && !input.has_bytes() && input.scale() == accumulator.scale) {
    accumulator.sum += input.integer();
  } else {
    add_to_sum(accumulator, input.numeric());
  }
}

void add_floating(const AggregateCall& call, Accumulator& accumulator, Value input) {
  const double before = accumulator.value.floating();
  const double sum = accumulator.count == 0 ? input.floating() : before + input.floating();
  if (std::isinf(sum) && !std::isinf(before) && !std::isinf(input.floating())) {
    fail(sqlstate::numeric_value_out_of_range, "value out of range: overflow");
  }
  accumulator.value = Value::of_floating(call.type.is(float4) ? narrow_to_real(sum) : sum);
}

void add_interval(const AggregateCall&, Accumulator& accumulator, Value input) {
  const Interval sum =
      add(accumulator.count == 0 ? Interval() : kept(accumulator).interval(), input.interval());
  keep(accumulator, Value::of_bytes({reinterpret_cast<const char*>(&sum), sizeof(sum)}));
}

template <int direction>
void add_extreme(const AggregateCall& call, Accumulator& accumulator, Value input) {
  if (accumulator.count == 0 || compare(call.type, input, kept(accumulator)) * direction > 0) {
    keep(accumulator, input);
  }
}

template <typename Operation>
void add_bits(const AggregateCall& /*call*/, Accumulator& accumulator, Value input) {
  keep(accumulator, accumulator.count == 0
                        ? input
                        : Value::of_integer(Operation()(kept(accumulator).integer(), input.integer())));
}

// Migrations take max(ctid) for the newest of some duplicates. No key says which that is, but of one row it
// is clear.
void add_only_row(const AggregateCall& /*call*/, Accumulator& accumulator, Value input) {
  reject(accumulator.count > 0, "ordering by ctid");
  keep(accumulator, input);
}

void combine_sums(const AggregateCall&, Accumulator& accumulator, const Accumulator& later) {
  add_to_sum(accumulator, sum_of(later));
}

// For an aggregate whose state is a value like its inputs.
void combine_kept(const AggregateCall& call, Accumulator& accumulator, const Accumulator& later) {
  call.step(call, accumulator, kept(later));
}

Value finish_count(const AggregateCall&, const Accumulator& accumulator, Arena&) {
  return Value::of_integer(accumulator.count);
}

Value finish_kept(const AggregateCall&, const Accumulator& accumulator, Arena& arena) {
  return kept(accumulator).copy_to(arena);
}

Value finish_sum(const AggregateCall& call, const Accumulator& accumulator, Arena& arena) {
  if (accumulator.count == 0) return Value::null();
  if (call.type.is(numeric)) return Value::of_numeric(sum_of(accumulator), arena);
  if (!call.type.is(int8)) return finish_kept(call, accumulator, arena);
  if (accumulator.sum != static_cast<int64_t>(accumulator.sum)) integer_out_of_range(int8);
  return Value::of_integer(static_cast<int64_t>(accumulator.sum));
}

Value finish_average(const AggregateCall& call, const Accumulator& accumulator, Arena& arena) {
  if (accumulator.count == 0) return Value::null();
  const auto count = static_cast<double>(accumulator.count);
  // PostgreSQL's average starts from 0, and so loses the sign of -0.
  if (call.type.is(float8)) return Value::of_floating((0.0 + accumulator.value.floating()) / count);
  if (call.type.is(interval)) return Value::of_interval(divide(kept(accumulator).interval(), count), arena);
  return Value::of_numeric(divide(sum_of(accumulator), Numeric{accumulator.count}), arena);
}

auto summing_step(Type input) {
  if (is_integer(input)) return add_integer;
  return input.is(numeric) ? add_numeric : is_floating(input) ? add_floating : add_interval;
}

}  // namespace

Routines overloads_of_aggregate(std::string_view name) {
  Routines overloads;
  const auto add_overloads = [&](std::initializer_list<TypeId> inputs,
                                 std::optional<TypeId> result = std::nullopt) {
    for (const TypeId input : inputs) overloads.push_back({name, {input}, result.value_or(input), nullptr});
  };
  if (name == "sum" || name == "avg") {
    add_overloads({int2, int4}, name == "sum" ? int8 : numeric);
    add_overloads({int8, numeric}, numeric);
    add_overloads({float8, interval});
    add_overloads({float4}, name == "sum" ? float4 : float8);
  } else if (name == "min" || name == "max") {
    add_overloads({int2, int4, int8, oid, numeric, float8, text, bpchar, date, timestamp, timestamp_tz,
                   interval, float4, time_of_day, inet, xid8});
  } else if (is_variance_name(name)) {
    add_overloads({int2, int4, int8, numeric}, numeric);
    add_overloads({float4, float8}, float8);
  } else if (name.starts_with("bit_")) {
    add_overloads({int2, int4, int8});
  } else if (name != "count") {
    add_overloads({boolean});
  }
  return overloads;
}

void AggregateCall::merge(Accumulator& accumulator, Accumulator later) const {
  if (accumulator.count == 0) {
    accumulator = std::move(later);
  } else if (later.count > 0) {
    combine(*this, accumulator, later);
    accumulator.count += later.count;
  }
}

// Most aggregates use one or two of the words, so a first byte says which of them are not zero.
void write_accumulator(const Accumulator& accumulator, std::string& out) {
  const auto words = std::bit_cast<AccumulatorWords>(
      FlatAccumulator{accumulator.sum, accumulator.value, accumulator.count, accumulator.scale,
                      static_cast<uint32_t>(accumulator.value_bytes.size())});
  uint8_t present = 0;
  for (size_t index = 0; index < words.size(); ++index) present |= words[index] != 0 ? 1 << index : 0;
  Encoder(out).put(present);
  for (const uint64_t word : words) {
    if (word != 0) Encoder(out).put(word);
  }
  out.append(accumulator.value_bytes);
}

Accumulator read_accumulator(Decoder& in) {
  AccumulatorWords words{};
  const auto present = in.get<uint8_t>();
  for (size_t index = 0; index < words.size(); ++index) {
    if ((present >> index & 1) != 0) words[index] = in.get<uint64_t>();
  }
  const auto flat = std::bit_cast<FlatAccumulator>(words);
  return {flat.sum, flat.count, flat.scale, flat.value, std::string(in.get_raw(flat.value_bytes))};
}

bool is_aggregate_name(std::string_view name) {
  constexpr std::array<std::string_view, 10> names = {"count",    "sum",     "avg",   "min",     "max",
                                                      "bool_and", "bool_or", "every", "bit_and", "bit_or"};
  return std::ranges::count(names, name) > 0 || is_variance_name(name);
}

AggregateCall resolve_aggregate(std::string_view name, Expressions arguments, Binder& binder) {
  AggregateCall call{.name = binder.arena().copy(name),
                     .type = int8,
                     .depends_on_order = false,
                     .step = add_nothing,
                     .combine = combine_sums,
                     .finish = finish_count};
  if (name == "count" && arguments.size() <= 1) {
    call.argument =
        arguments.empty() ? make_constant(int4, Value::of_integer(1), binder.arena()) : arguments[0];
    return call;
  }
  Routines overloads = overloads_of_aggregate(name);
  if ((name == "min" || name == "max") && arguments.size() == 1) {
    const Type type = arguments[0]->type.unmodified();
    if (type.is(enumeration) || type.is(tid) || type.is_array)
      overloads.push_back({name, {type}, type, nullptr});
  }
  const std::optional<Routine> chosen = choose_routine(ExpressionKind::function, name, overloads, arguments);
  if (!chosen) no_such_routine(ExpressionKind::function, name, arguments);
  call.type = chosen->result;
  call.argument = pass_as(arguments[0], chosen->parameters[0], binder);
  if (name == "sum" || name == "avg") {
    call.step = summing_step(chosen->parameters[0]);
    if (call.step == add_floating || call.step == add_interval) call.combine = combine_kept;
    call.depends_on_order = call.step == add_floating;
    call.finish = name == "sum" ? finish_sum : finish_average;
  } else if (is_variance_name(name)) {
    call.argument = pass_as(call.argument, call.type, binder);
    implement_variance(call);
  } else {
    // False sorts before true, so bool_or is a maximum and bool_and a minimum.
    call.step = name == "max" || name == "bool_or" ? add_extreme<1> : add_extreme<-1>;
    if (name == "bit_and") call.step = add_bits<std::bit_and<>>;
    if (name == "bit_or") call.step = add_bits<std::bit_or<>>;
    if (call.type.is(tid)) call.step = add_only_row;
    call.combine = combine_kept;
    call.finish = finish_kept;
  }
  return call;
}

bool equivalent(const AggregateCall& left, const AggregateCall& right) {
  const bool same_filter =
      left.filter == nullptr || right.filter == nullptr
          ? left.filter == right.filter
          : equivalent(*left.filter, *right.filter) && !left.filter->depends_on.is_volatile;
  return left.name == right.name && left.distinct == right.distinct && same_filter &&
         equivalent(*left.argument, *right.argument) && !left.argument->depends_on.is_volatile;
}

}  // namespace spillway::sql
