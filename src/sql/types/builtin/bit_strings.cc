// A bit string is held as its text: one character, 0 or 1, for each bit. So it sorts as that text does.
#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/types/builtin/common.h"
#include "sql/types/builtin/registry.h"

namespace spillway::sql {
namespace {

constexpr int32_t longest_bit_string = 8 * 10 * 1024 * 1024;

Value bits_from_text(Type /*type*/, std::string_view text, const TimeContext& /*time*/, Arena& arena) {
  const char prefix = text.empty() ? '\0' : absl::ascii_tolower(text.front());
  if (prefix == 'b' || prefix == 'x') text.remove_prefix(1);
  if (prefix != 'x') {
    if (text.find_first_not_of("01") == std::string_view::npos) return Value::of_bytes(text);
    fail(sqlstate::invalid_text_representation, "a bit string has only the binary digits 0 and 1");
  }
  check_value_size(4 * text.size());
  char* const bits = arena.allocate(4 * text.size());
  for (size_t digit = 0; digit < text.size(); ++digit) {
    const size_t number = std::string_view("0123456789abcdef").find(absl::ascii_tolower(text[digit]));
    if (number == std::string_view::npos)
      fail(sqlstate::invalid_text_representation, "a bit string has only hexadecimal digits after its x");
    for (size_t bit = 0; bit < 4; ++bit) bits[4 * digit + bit] = (number >> (3 - bit) & 1) != 0 ? '1' : '0';
  }
  return Value::of_bytes({bits, 4 * text.size()});
}

void bits_as_text(Value value, const TimeZone& /*zone*/, std::string& out) { out += value.bytes(); }

Value bits_from_binary(Type /*type*/, std::string_view bytes, Arena& arena) {
  NetworkReader reader(bytes);
  const auto length = reader.read<int32_t>();
  if (length < 0) fail(sqlstate::invalid_binary_representation, "invalid length in external bit string");
  const auto count = static_cast<size_t>(length);
  const std::string_view packed = reader.take((count + 7) / 8);
  reader.expect_end();
  check_value_size(count);
  char* const bits = arena.allocate(count);
  for (size_t bit = 0; bit < count; ++bit)
    bits[bit] = (packed[bit / 8] >> (7 - bit % 8) & 1) != 0 ? '1' : '0';
  return Value::of_bytes({bits, count});
}

void bits_as_binary(Value value, std::string& out) {
  const std::string_view bits = value.bytes();
  append_big_endian<int32_t>(out, static_cast<int32_t>(bits.size()));
  for (size_t bit = 0; bit < bits.size(); ++bit) {
    if (bit % 8 == 0) out.push_back(0);
    out.back() = static_cast<char>(out.back() | (bits[bit] & 1) << (7 - bit % 8));
  }
}

int32_t encode_bit_count(TypeId id, std::span<const int32_t> numbers) {
  const int32_t length = only_modifier(numbers);
  if (length >= 1 && length <= longest_bit_string) return length;
  fail(sqlstate::invalid_parameter_value, "length for type {} must be between 1 and {}", internal_name(id),
       longest_bit_string);
}

Value fit_bit_count(Type type, Value value, Excess excess, Arena& arena) {
  constexpr SqlState string_data_length_mismatch{"22026"};
  const std::string_view bits = value.bytes();
  const auto length = static_cast<size_t>(type.modifier);
  if (bits.size() == length || (type.id == TypeId::varbit && bits.size() < length)) return value;
  if (excess == Excess::refuse && type.id == TypeId::varbit)
    fail(sqlstate::string_data_right_truncation, "bit string too long for type {}", to_string(type));
  if (excess == Excess::refuse)
    fail(string_data_length_mismatch, "bit string length {} does not match type {}", bits.size(),
         to_string(type));
  if (bits.size() > length) return Value::of_bytes(bits.substr(0, length));
  check_value_size(length);
  char* const padded = arena.allocate(length);
  std::fill(std::ranges::copy(bits, padded).out, padded + length, '0');
  return Value::of_bytes({padded, length});
}

std::string spell_bit_count(Type type, std::string_view sql_name) {
  return fmt::format("{}({})", sql_name, type.modifier);
}

constexpr ModifierRules bit_count_rules{encode_bit_count, fit_bit_count, spell_bit_count};

}  // namespace

constexpr TypeDescriptor bit_descriptor{
    .internal_name = "bit",
    .sql_name = "bit",
    .array_oid = 1561,
    .declared_size = -1,
    .category = TypeCategory::bit_string,
    .is_preferred = false,
    .parse_text = bits_from_text,
    .append_text = bits_as_text,
    .parse_binary = bits_from_binary,
    .append_binary = bits_as_binary,
    .modifier = bit_count_rules,
    .order = string_order,
    .storage = Storage::sized,
};

constexpr TypeDescriptor varbit_descriptor = [] {
  TypeDescriptor made = bit_descriptor;
  made.internal_name = "varbit";
  made.sql_name = "bit varying";
  made.array_oid = 1563;
  made.is_preferred = true;
  return made;
}();

}  // namespace spillway::sql
