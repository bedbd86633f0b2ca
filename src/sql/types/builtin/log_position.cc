#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "sql/types/builtin/common.h"
#include "sql/types/builtin/registry.h"

namespace spillway::sql {
namespace {

Value position_from_text(Type type, std::string_view text, const TimeContext& /*time*/, Arena& /*arena*/) {
  const size_t slash = std::min(text.find('/'), text.size());
  const auto half = [&](std::string_view digits) -> int64_t {
    uint32_t number = 0;
    const char* const end = digits.data() + digits.size();
    if (digits.empty() || digits.size() > 8 || std::from_chars(digits.data(), end, number, 16).ptr != end)
      fail_invalid_text(type.id, text);
    return number;
  };
  const int64_t high = half(text.substr(0, slash));
  const int64_t low = half(text.substr(std::min(slash + 1, text.size())));
  if (high > INT32_MAX) fail_text_out_of_range(type.id, text);  // No log gets there, and it would sort first.
  return Value::of_integer(high << 32 | low);
}

void position_as_text(Value value, const TimeZone& /*zone*/, std::string& out) {
  out += fmt::format("{:X}/{:X}", value.integer() >> 32, value.integer() & UINT32_MAX);
}

}  // namespace

constexpr TypeDescriptor pg_lsn_descriptor{
    .internal_name = "pg_lsn",
    .sql_name = "pg_lsn",
    .array_oid = 3221,
    .declared_size = 8,
    .category = TypeCategory::other,
    .is_preferred = false,
    .parse_text = position_from_text,
    .append_text = position_as_text,
    .parse_binary = parse_binary_integer<int64_t>,
    .append_binary = append_binary_integer<int64_t>,
    .modifier = without_modifier,
    .order = integer_order,
    .storage = Storage::eight_bytes,
};

}  // namespace spillway::sql
