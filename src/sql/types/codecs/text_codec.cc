#include <array>
#include <charconv>
#include <cmath>

#include "sql/types/codecs/array_codec.h"
#include "sql/types/codecs/byte_string.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/codecs/composite_codec.h"
#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/modifier.h"
#include "sql/types/object_reference.h"
#include "sql/types/text_scanner.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

using enum TypeId;

[[noreturn]] void reject(TypeId id, std::string_view text) {
  check_utf8(text);
  fail(sqlstate::invalid_text_representation, "invalid input syntax for type {}: \"{}\"", to_string(id),
       text);
}

[[noreturn]] void reject_size(TypeId id, std::string_view text) {
  check_utf8(text);
  fail(sqlstate::numeric_value_out_of_range, "value \"{}\" is out of range for type {}", text, to_string(id));
}

// from_chars takes a minus sign but no plus sign.
std::string_view bare_number(std::string_view text) {
  text = trimmed(text);
  return text.starts_with('+') && !text.starts_with("+-") ? text.substr(1) : text;
}

int64_t parse_integer(TypeId id, std::string_view text) {
  const std::string_view digits = bare_number(text);
  int64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error == std::errc::result_out_of_range || !is_in_range(id, number)) reject_size(id, text);
  if (error != std::errc() || end != digits.end()) reject(id, text);
  return number;
}

int64_t parse_oid(std::string_view text) {
  const int64_t number = parse_integer(oid, text);
  if (number != static_cast<uint32_t>(number) && number != static_cast<int32_t>(number)) {
    reject_size(oid, text);
  }
  return static_cast<uint32_t>(number);
}

double parse_floating(std::string_view text) {
  const std::string_view digits = bare_number(text);
  double number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error == std::errc::result_out_of_range) reject_size(float8, text);
  if (error != std::errc() || end != digits.end()) reject(float8, text);
  return number;
}

bool parse_boolean(std::string_view text) {
  const std::string_view word = trimmed(text);
  const auto abbreviates = [&](std::string_view whole) {
    return equals_ignoring_case(word,
                                whole.substr(0, std::max<size_t>(word.size(), whole[0] == 'o' ? 2 : 1)));
  };
  if (abbreviates("true") || abbreviates("yes") || abbreviates("on") || word == "1") return true;
  if (abbreviates("false") || abbreviates("no") || abbreviates("off") || word == "0") return false;
  reject(boolean, text);
}

std::string_view clip_name(std::string_view text) {
  size_t end = std::min<size_t>(text.size(), declared_size(name) - 1);
  while (end < text.size() && is_continuation_byte(text[end])) --end;
  return text.substr(0, end);
}

Value parse_unmodified(Type type, std::string_view text, const TimeContext& time, Arena& arena) {
  switch (type.id) {
    case oid:
      return Value::of_integer(parse_oid(text));
    case boolean:
      return Value::of_bool(parse_boolean(text));
    case float8:
      return Value::of_floating(parse_floating(text));
    case numeric:
      if (type.modifier == Type::no_modifier) return Value::of_numeric(parse_numeric(text), arena);
      return Value::of_numeric(parse_numeric(text, numeric_scale(type)), arena);
    case date:
      return Value::of_integer(parse_date(text, time));
    case timestamp:
      return Value::of_integer(parse_timestamp(text, time));
    case timestamp_tz:
      return Value::of_integer(parse_timestamp_with_zone(text, time));
    case interval:
      return Value::of_interval(parse_interval(text), arena);
    case bytea:
      return Value::of_bytes(parse_bytea(text, arena));
    case uuid:
      if (const std::optional<std::string_view> bytes = parse_uuid(text, arena)) {
        return Value::of_bytes(*bytes);
      }
      reject(uuid, text);
    case single_char:
      if (!text.empty() && (text[0] == '\\' || (text[0] & 0x80) != 0)) {
        unsupported("a \"char\" that is not plain ASCII");
      }
      return Value::of_bytes(text.substr(0, 1));
    case name:
      return Value::of_bytes(clip_name(text));
    case regclass:
    case regtype:
    case regnamespace:
    case regproc:
    case record:
      unsupported(fmt::format("input of type {}", to_string(type)));
    default:
      return Value::of_bytes(text);
  }
}

// The shortest digits that read back exactly, with an exponent outside 0.0001 to 10^15.
void append_floating(double number, std::string& out) {
  if (!std::isfinite(number)) {
    out += std::isnan(number) ? "NaN" : number < 0 ? "-Infinity" : "Infinity";
    return;
  }
  const bool plain = number == 0 || (std::abs(number) >= 1e-4 && std::abs(number) < 1e15);
  std::array<char, 40> text;
  const auto format = plain ? std::chars_format::fixed : std::chars_format::scientific;
  out.append(text.data(), std::to_chars(text.begin(), text.end(), number, format).ptr);
}

}  // namespace

Value parse_text(Type type, std::string_view text, const TimeContext& time, Arena& arena) {
  check_for_interrupts();
  // Integers are the commonest parameters, and one that parses is plain ASCII.
  if (is_integer(type)) return Value::of_integer(parse_integer(type.id, text));
  check_utf8(text);
  if (is_vector(type)) return parse_text_vector(type.id, text, arena);
  if (type.is_array) return parse_text_array(type.element(), text, time, arena);
  return apply_modifier(type, parse_unmodified(type, text, time, arena), Excess::refuse, arena);
}

void append_text(Type type, Value value, const TimeZone& zone, std::string& out) {
  check_for_interrupts();
  if (is_vector(type)) return append_text_vector(Array(value), out);
  if (type.is_array) return append_text_array(type.element(), Array(value), zone, out);
  switch (type.id) {
    case int2:
    case int4:
    case int8:
    case oid: {
      const fmt::format_int digits(value.integer());
      out.append(digits.data(), digits.size());
      return;
    }
    case boolean:
      return out.push_back(value.boolean() ? 't' : 'f');
    case float8:
      return append_floating(value.floating(), out);
    case numeric:
      return append_numeric(value.numeric(), out);
    case date:
      return append_date(value.integer(), out);
    case timestamp:
      return append_timestamp(value.integer(), out);
    case timestamp_tz:
      return append_timestamp_with_zone(value.integer(), zone, out);
    case interval:
      return append_interval(value.interval(), out);
    case bytea:
      out += "\\x";
      return append_hex(value.bytes(), out);
    case uuid:
      return append_uuid(value.bytes(), out);
    case regclass:
    case regtype:
    case regnamespace:
    case regproc:
      out += ObjectReference(value).name();
      return;
    case record:
      return append_text_composite(Composite(value), zone, out);
    default:
      out += value.bytes();
  }
}

}  // namespace spillway::sql
