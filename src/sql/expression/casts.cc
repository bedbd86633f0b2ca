#include "sql/expression/casts.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>

#include "sql/expression/arrays.h"
#include "sql/expression/records.h"
#include "sql/expression/strict.h"
#include "sql/expression/tree.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/json/json.h"
#include "sql/types/modifier.h"
#include "sql/types/network_address.h"
#include "sql/types/object_reference.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

using enum Coercion;
using enum Stability;
using enum TypeId;

struct Cast {
  Coercion coercion;
  Evaluator evaluator;
  Stability stability = immutable;
};

Value unchanged(const Expression& node, EvaluationContext& context) {
  return node.argument(0).evaluate(context);
}

Value narrow_integer(Call call, int64_t number) { return checked_integer(call.result_type(), number); }
Numeric integer_to_numeric(int64_t number) { return {number}; }
double integer_to_floating(int64_t number) { return static_cast<double>(number); }
bool integer_to_boolean(int64_t number) { return number != 0; }
int64_t oid_to_int4(int64_t oid) { return static_cast<int32_t>(oid); }

int64_t integer_to_oid(Call call, int64_t number) {
  const auto oid = static_cast<uint32_t>(number);
  if (call.argument_type(0).is(int8) && oid != number) integer_out_of_range(TypeId::oid);
  return oid;
}

Value numeric_to_integer(Call call, const Numeric& number) {
  const std::optional<int64_t> whole = round_to_int64(number);
  if (!whole) integer_out_of_range(call.result_type());
  return checked_integer(call.result_type(), *whole);
}

Value floating_to_integer(Call call, double number) {
  const double whole = std::rint(number);
  if (!(whole >= -0x1p63 && whole < 0x1p63)) integer_out_of_range(call.result_type());
  return checked_integer(call.result_type(), static_cast<int64_t>(whole));
}

Numeric floating_to_numeric(Call call, double number) {
  return parse_numeric(fmt::format("{:.{}g}", number, call.argument_type(0).is(float4) ? 6 : 15));
}

double integer_to_real(int64_t number) { return static_cast<float>(number); }

int64_t clock_of_moment(Call call, int64_t moment) {
  return floor_modulo(
      call.argument_type(0).is(timestamp_tz) ? local_timestamp(moment, call.time().zone) : moment,
      micros_per_day);
}

Value moment_to_clock(Call call, int64_t moment) {
  return is_finite_timestamp(moment) ? Value::of_integer(clock_of_moment(call, moment)) : Value::null();
}

Interval clock_to_interval(int64_t micros) { return {.micros = micros}; }
int64_t interval_to_clock(Interval span) { return floor_modulo(span.micros, micros_per_day); }

Value inet_to_cidr(Call call, Value address) {
  return NetworkAddress::of(address).network().to_value(call.arena());
}
std::string network_to_text(Value address) { return NetworkAddress::of(address).with_mask(); }

// The last bits of the number, with as many copies of its sign before them as the type has room for.
std::string integer_to_bits(Call call, int64_t number) {
  const int32_t length = std::max(call.node.type.modifier, 1);
  check_value_size(static_cast<size_t>(length));
  std::string bits;
  for (int32_t place = length; place-- > 0;)
    bits.push_back((number >> std::min(place, 63) & 1) != 0 ? '1' : '0');
  return bits;
}

int64_t bits_to_integer(Call call, std::string_view bits) {
  if (std::ssize(bits) > 8 * int64_t{declared_size(call.node.type)}) integer_out_of_range(call.result_type());
  uint64_t number = 0;
  for (const char digit : bits) number = number << 1 | (digit == '1' ? 1 : 0);
  return call.result_type() == int4 ? static_cast<int32_t>(number) : static_cast<int64_t>(number);
}

bool is_integer_to_bits(Type from, Type to) { return to.is(bit) && (from.is(int4) || from.is(int8)); }

Value jsonb_to_scalar(Call call, std::string_view text) {
  const Json value(text);
  const TypeId to = call.result_type();
  if (value.kind() != (to == boolean ? Json::Kind::boolean : Json::Kind::number)) {
    fail(sqlstate::invalid_parameter_value, "cannot cast jsonb {} to type {}", value.kind_name(),
         to_string(to));
  }
  return is_integer(to) ? numeric_to_integer(call, parse_numeric(text))
                        : parse_text(to, text, {}, call.arena());
}

std::string_view boolean_to_text(bool truth) { return truth ? "true" : "false"; }

Value through_text(Call call, Value value) {
  std::string text;
  append_text(call.argument_type(0), value, call.time().zone, text);
  return parse_text(call.node.type, call.arena().copy(text), call.time(), call.arena());
}

Value between_strings(Call call, std::string_view text) {
  if (call.argument_type(0).is(bpchar)) text = without_padding(text);
  const bool has_fixed_size = declared_size(call.node.type) > 0;
  return has_fixed_size ? parse_text(call.node.type, text, {}, call.arena()) : Value::of_bytes(text);
}

int64_t between_moments(Call call, int64_t moment) {
  const Type from = call.argument_type(0);
  const TypeId to = call.result_type();
  const TimeZone zone = from.is(timestamp_tz) || to == timestamp_tz ? call.time().zone : TimeZone();
  if (from.is(date)) return start_of_date(moment, zone);
  if (to == date) return date_of_timestamp(moment, zone);
  return to == timestamp ? local_timestamp(moment, zone) : instant_of_timestamp(moment, zone);
}

template <Excess excess>
Value enforce_modifier(Call call, Value value) {
  return apply_modifier(call.node.type, value, excess, call.arena());
}

Value read_literal_once(const Expression& node, EvaluationContext& context) {
  return context.cache->once(&node, [&] {
    const LiteralTime parsed = context.time->for_literals();
    const TimeContext time{
        .zone = parsed.zone, .transaction_start = parsed.transaction_start, .enums = context.time->enums};
    EvaluationContext as_written = context;
    as_written.time = &time;
    return strict<through_text>(node, as_written);
  });
}

Value reference_to(Call call, uint32_t oid) {
  return ObjectReference::pack(oid, call.host().object_name(call.result_type(), oid), call.arena());
}

Value integer_to_reference(Call call, int64_t number) {
  return reference_to(call, integer_to_oid(call, number));
}

template <auto find>
Value name_to_reference(Call call, std::string_view text) {
  if (text == "-") return reference_to(call, 0);
  if (!text.empty() && std::ranges::all_of(text, absl::ascii_isdigit)) {
    return reference_to(call, parse_text(TypeId::oid, text, {}, call.arena()).integer());
  }
  return reference_to(call, (call.host().*find)(call.result_type(), text));
}

// A condition such as attrelid = 'payment'::regclass would otherwise look the name up for each row.
template <auto look_up>
Value look_up_once_if_possible(const Expression& node, EvaluationContext& context) {
  if (!node.depends_on.same_for_all_rows()) return strict<look_up>(node, context);
  return context.cache->once(&node, [&] { return strict<look_up>(node, context); });
}

int64_t reference_to_integer(Call call, Value reference) {
  const uint32_t oid = ObjectReference(reference).oid();
  return call.result_type() == int4 ? oid_to_int4(oid) : oid;
}

std::optional<Cast> cast_to_reference(Type from, Type to) {
  if (is_integer(from) || from.is(TypeId::oid)) {
    return Cast{implicit, look_up_once_if_possible<integer_to_reference>, stable};
  }
  if (category_of(from) != TypeCategory::string) return std::nullopt;
  const bool is_implicit = to.is(regclass) && (from.is(TypeId::text) || from.is(varchar));
  return Cast{is_implicit ? implicit : explicit_cast,
              look_up_once_if_possible<name_to_reference<&FunctionHost::find_object>>, stable};
}

std::optional<Cast> cast_from_reference(Type to) {
  if (to.is(TypeId::oid)) return Cast{implicit, strict<reference_to_integer>};
  if (to.is(int4) || to.is(int8)) return Cast{assignment, strict<reference_to_integer>};
  if (category_of(to) == TypeCategory::string) return Cast{assignment, strict<through_text>};
  return std::nullopt;
}

std::optional<Cast> cast_between_numbers(Type from, Type to) {
  if (is_integer(from)) {
    if (is_subtype(from, to)) return Cast{implicit, unchanged};
    if (is_integer(to)) return Cast{assignment, strict<narrow_integer>};
    if (to.is(TypeId::oid)) return Cast{implicit, strict<integer_to_oid>};
    if (to.is(float4)) return Cast{implicit, strict<integer_to_real>};
    return Cast{implicit, to.is(numeric) ? strict<integer_to_numeric> : strict<integer_to_floating>};
  }
  if (from.is(TypeId::oid) && to.is(int4)) return Cast{assignment, strict<oid_to_int4>};
  if (from.is(TypeId::oid) && to.is(int8)) return Cast{assignment, unchanged};
  if (from.is(TypeId::oid) || to.is(TypeId::oid)) return std::nullopt;
  if (from.is(numeric) && is_floating(to)) return Cast{implicit, strict<through_text>};
  if (to.is(float8)) return Cast{implicit, unchanged};
  if (to.is(float4)) return Cast{assignment, strict<narrow_to_real>};
  if (to.is(numeric)) return Cast{assignment, strict<floating_to_numeric>};
  return Cast{assignment, from.is(numeric) ? strict<numeric_to_integer> : strict<floating_to_integer>};
}

// The casts of time, JSON, bit strings and network addresses that do not simply go through text.
std::optional<Cast> find_special_cast(Type from, Type to) {
  if (to.is(time_of_day)) {
    if (from.is(interval)) return Cast{assignment, strict<interval_to_clock>};
    if (from.is(timestamp)) return Cast{assignment, strict<moment_to_clock>};
    if (from.is(timestamp_tz)) return Cast{assignment, strict<moment_to_clock>, stable};
  }
  if (from.is(time_of_day) && to.is(interval)) return Cast{implicit, strict<clock_to_interval>};
  if (is_json(from) && is_json(to)) return Cast{assignment, to.is(json) ? unchanged : strict<through_text>};
  if (from.is(jsonb) && (to.is(boolean) || to.is(numeric) || is_integer(to) || is_floating(to))) {
    return Cast{explicit_cast, strict<jsonb_to_scalar>};
  }
  if (is_integer_to_bits(from, to)) return Cast{explicit_cast, strict<integer_to_bits>};
  if (from.is(bit) && (to.is(int4) || to.is(int8))) return Cast{explicit_cast, strict<bits_to_integer>};
  if (category_of(from) == TypeCategory::bit_string && category_of(to) == TypeCategory::bit_string)
    return Cast{implicit, unchanged};
  if (category_of(from) != TypeCategory::network) return std::nullopt;
  if (to.is(inet)) return Cast{implicit, unchanged};
  if (to.is(cidr)) return Cast{assignment, strict<inet_to_cidr>};
  if (to.is(TypeId::text) || to.is(varchar) || to.is(bpchar))
    return Cast{assignment, strict<network_to_text>};
  return std::nullopt;
}

// For two different types that are not both arrays.
std::optional<Cast> find_cast(Type from, Type to) {
  if (is_object_reference(to)) return cast_to_reference(from, to);
  if (is_object_reference(from)) return cast_from_reference(to);
  if (const std::optional<Cast> special = find_special_cast(from, to)) return special;
  if (from.is(record) && to.is(record)) {
    if (!to.has_named_rows()) return Cast{implicit, unchanged};
    return from.has_named_rows() ? std::nullopt : std::optional(Cast{implicit, reshape_row, stable});
  }
  const TypeCategory source = category_of(from);
  const TypeCategory target = category_of(to);
  if (source == target && source == TypeCategory::number) return cast_between_numbers(from, to);
  if (source == target && source == TypeCategory::string) {
    const bool leaves_catalog = (from.is(name) || from.is(single_char)) && !to.is(TypeId::text);
    return Cast{leaves_catalog || to.is(single_char) ? assignment : implicit, strict<between_strings>};
  }
  if (is_moment(from) && is_moment(to)) {
    return Cast{from.is(date) || to.is(timestamp_tz) ? implicit : assignment, strict<between_moments>,
                from.is(timestamp_tz) || to.is(timestamp_tz) ? stable : immutable};
  }
  if (from.is(boolean) && to.is(int4)) return Cast{explicit_cast, unchanged};
  if (from.is(int4) && to.is(boolean)) return Cast{explicit_cast, strict<integer_to_boolean>};
  if (from.is(boolean) && target == TypeCategory::string && !to.is(name)) {
    return Cast{assignment, strict<boolean_to_text>};
  }
  if (source != TypeCategory::string && target != TypeCategory::string) return std::nullopt;
  const auto follows_settings = [](Type type) {
    return type.is_array || type.is(interval) || type.is(enumeration) || type.is(record) ||
           category_of(type) == TypeCategory::date_time;
  };
  return Cast{target == TypeCategory::string ? assignment : explicit_cast, strict<through_text>,
              follows_settings(from) || follows_settings(to) ? stable : immutable};
}

const Expression* wrap(const Expression* operand, Type to, Evaluator evaluator, Stability stability,
                       Arena& arena) {
  return make_node({.kind = ExpressionKind::cast,
                    .stability = stability,
                    .is_strict = true,
                    .type = to,
                    .evaluator = evaluator},
                   {&operand, 1}, arena);
}

bool depends_on_session(Type type, std::string_view text, Value in_utc_at_zero, Arena& arena) {
  if (type.id == record) return true;  // Any of its fields may.
  if (category_of(type.element()) != TypeCategory::date_time) return false;
  // It has been accepted already.
  const TimeContext elsewhere{
      .zone = TimeZone::fixed(1), .transaction_start = 1000 * micros_per_day, .is_stored_text = true};
  try {
    const Value other = parse_text(type, text, elsewhere, arena);
    return type.is_array ? other.bytes() != in_utc_at_zero.bytes()
                         : other.integer() != in_utc_at_zero.integer();
  } catch (const SqlError&) {
    return true;  // The very first moment is out of range in a zone further east.
  }
}

// Whether DateStyle decides what a literal means, or whether it is valid, as it does for 13/4/2026.
bool depends_on_field_order(Type type, std::string_view text, bool is_stored_text, Arena& arena) {
  if (category_of(type.element()) != TypeCategory::date_time) return false;
  std::vector<std::optional<std::string>> readings;
  for (const TimeStyle::Order order : {TimeStyle::Order::mdy, TimeStyle::Order::dmy, TimeStyle::Order::ymd}) {
    TimeContext time{.zone = {}, .is_stored_text = is_stored_text};
    time.zone.style.order = order;
    std::optional<std::string>& reading = readings.emplace_back();
    try {
      const Value value = parse_text(type, text, time, arena);
      append_binary(type, value, reading.emplace());
    } catch (const SqlError&) {
      continue;
    }
  }
  return readings[0] != readings[1] || readings[0] != readings[2];
}

}  // namespace

double narrow_to_real(double number) {
  const auto narrow = static_cast<float>(number);
  if (std::isinf(narrow) && !std::isinf(number))
    fail(sqlstate::numeric_value_out_of_range, "value out of range: overflow");
  if (narrow == 0 && number != 0) fail(sqlstate::numeric_value_out_of_range, "value out of range: underflow");
  return narrow;
}

bool is_subtype(Type from, Type to) {
  if (from.is_array != to.is_array) return false;
  if (is_integer(from.element()) && is_integer(to.element())) {
    return declared_size(from.id) <= declared_size(to.id);
  }
  if (from.id == enumeration || to.has_named_rows()) return from == to;
  return from.id == to.id || (from.id == float4 && to.id == float8) || (from.id == cidr && to.id == inet) ||
         (to.id == TypeId::text && (from.id == varchar || from.id == name || from.id == single_char));
}

bool can_cast(Type from, Type to, Coercion coercion) {
  if (from.is(unknown) || from.unmodified() == to.unmodified()) return true;
  if (from.is_array && to.is_array) return can_cast(from.element(), to.element(), coercion);
  const std::optional<Cast> cast = find_cast(from, to);
  return cast && cast->coercion <= coercion;
}

const Expression* make_cast(const Expression* operand, Type to, Coercion coercion, Arena& arena) {
  // PostgreSQL converts the character's code, not its digits.
  if ((operand->type.is(single_char) && to.is(int4)) || (operand->type.is(int4) && to.is(single_char))) {
    unsupported(R"(a cast between "char" and integer)");
  }
  if (operand->type.unmodified() != to.unmodified() && !(operand->type.is_array && to.is_array)) {
    const Cast cast = find_cast(operand->type, to).value();
    operand = wrap(operand, is_integer_to_bits(operand->type, to) ? to : to.unmodified(), cast.evaluator,
                   cast.stability, arena);
  }
  if (operand->type == to) return operand;
  if (to.is_array) {
    const Expression* element = make_column(0, operand->type.element(), "", arena);
    return make_array_cast(operand, make_cast(element, to.element(), coercion, arena), arena);
  }
  if (to.modifier == Type::no_modifier) {
    return coercion == explicit_cast ? wrap(operand, to, unchanged, immutable, arena) : operand;
  }
  return wrap(operand, to,
              coercion == explicit_cast ? strict<enforce_modifier<Excess::cut>>
                                        : strict<enforce_modifier<Excess::refuse>>,
              immutable, arena);
}

const Expression* make_stored_reference(const Expression* name, Type to, Arena& arena) {
  if (to.is_array) {
    const Expression* element = make_column(0, TypeId::text, "", arena);
    return make_array_cast(name, make_stored_reference(element, to.element(), arena), arena);
  }
  Expression cast = *make_cast(name, to, Coercion::explicit_cast, arena);
  cast.evaluator = look_up_once_if_possible<name_to_reference<&FunctionHost::find_stored_object>>;
  return make_node(cast, cast.arguments, arena);
}

const Expression* make_literal(const Expression& quoted, Type type, const TimeContext& in_utc, Arena& arena) {
  if (quoted.constant.is_null()) return make_constant(type, Value::null(), arena);
  if (depends_on_field_order(type, quoted.constant.bytes(), in_utc.is_stored_text, arena))
    return wrap(&quoted, type, read_literal_once, stable, arena);
  const Value value = parse_text(type, quoted.constant.bytes(), in_utc, arena);
  if (!depends_on_session(type, quoted.constant.bytes(), value, arena)) {
    return make_constant(type, value, arena);
  }
  return wrap(&quoted, type, read_literal_once, stable, arena);
}

std::optional<Type> common_type(Expressions expressions) {
  Type chosen;
  for (const Expression* expression : expressions) {
    const Type type = expression->type.unmodified();
    if (type.is(unknown)) continue;
    if (!chosen.is(unknown) &&
        (category_of(type) != category_of(chosen) || type.is_array != chosen.is_array)) {
      return std::nullopt;
    }
    if (!is_preferred(chosen) && can_cast(chosen, type, implicit) && !can_cast(type, chosen, implicit)) {
      chosen = type;
    }
  }
  return chosen.is(unknown) ? TypeId::text : chosen;
}

}  // namespace spillway::sql
