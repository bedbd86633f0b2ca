#include <charconv>

#include "sql/types/builtin/common.h"
#include "sql/types/builtin/registry.h"
#include "sql/types/modifier.h"

namespace spillway::sql {
namespace {

Value integer_from_text(Type type, std::string_view text, const TimeContext& /*time*/, Arena& /*arena*/) {
  const std::string_view digits = bare_number(text);
  int64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error == std::errc::result_out_of_range || !is_in_range(type.id, number))
    fail_text_out_of_range(type.id, text);
  if (error != std::errc() || end != digits.end()) fail_invalid_text(type.id, text);
  return Value::of_integer(number);
}

Value oid_from_text(Type type, std::string_view text, const TimeContext& time, Arena& arena) {
  const int64_t number = integer_from_text(type, text, time, arena).integer();
  if (number != static_cast<uint32_t>(number) && number != static_cast<int32_t>(number))
    fail_text_out_of_range(type.id, text);
  return Value::of_integer(static_cast<uint32_t>(number));
}

void integer_as_text(Value value, const TimeZone& /*zone*/, std::string& out) {
  const fmt::format_int digits(value.integer());
  out.append(digits.data(), digits.size());
}

}  // namespace

constexpr TypeDescriptor int2_descriptor{
    .internal_name = "int2",
    .sql_name = "smallint",
    .array_oid = 1005,
    .declared_size = 2,
    .category = TypeCategory::number,
    .is_preferred = false,
    .parse_text = integer_from_text,
    .append_text = integer_as_text,
    .parse_binary = parse_binary_integer<int16_t>,
    .append_binary = append_binary_integer<int16_t>,
    .modifier = without_modifier,
    .order = integer_order,
    .storage = Storage::two_bytes,
};

constexpr TypeDescriptor int4_descriptor{
    .internal_name = "int4",
    .sql_name = "integer",
    .array_oid = 1007,
    .declared_size = 4,
    .category = TypeCategory::number,
    .is_preferred = false,
    .parse_text = integer_from_text,
    .append_text = integer_as_text,
    .parse_binary = parse_binary_integer<int32_t>,
    .append_binary = append_binary_integer<int32_t>,
    .modifier = without_modifier,
    .order = integer_order,
    .storage = Storage::four_bytes,
};

constexpr TypeDescriptor int8_descriptor{
    .internal_name = "int8",
    .sql_name = "bigint",
    .array_oid = 1016,
    .declared_size = 8,
    .category = TypeCategory::number,
    .is_preferred = false,
    .parse_text = integer_from_text,
    .append_text = integer_as_text,
    .parse_binary = parse_binary_integer<int64_t>,
    .append_binary = append_binary_integer<int64_t>,
    .modifier = without_modifier,
    .order = integer_order,
    .storage = Storage::eight_bytes,
};

constexpr TypeDescriptor oid_descriptor{
    .internal_name = "oid",
    .sql_name = "oid",
    .array_oid = 1028,
    .declared_size = 4,
    .category = TypeCategory::number,
    .is_preferred = true,
    .parse_text = oid_from_text,
    .append_text = integer_as_text,
    .parse_binary = parse_binary_integer<uint32_t>,
    .append_binary = append_binary_integer<uint32_t>,
    .modifier = without_modifier,
    .order = integer_order,
    .storage = Storage::eight_bytes,
};

}  // namespace spillway::sql
