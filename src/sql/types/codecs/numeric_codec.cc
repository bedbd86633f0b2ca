#include <algorithm>

#include "sql/types/codecs/big_endian.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/numeric.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

// The binary form counts in groups of four decimal digits.
constexpr int group_digits = 4;
constexpr uint16_t positive_sign = 0x0000;
constexpr uint16_t negative_sign = 0x4000;
constexpr uint16_t special_signs = 0xc000;
constexpr uint16_t largest_binary_scale = 0x3fff;

[[noreturn]] void reject_special_value() { unsupported("a numeric that is NaN or infinite"); }

[[noreturn]] void reject_text(std::string_view text) {
  TextScanner scanner(trimmed(text));
  scanner.sign();
  for (const std::string_view special : {"nan", "inf", "infinity"}) {
    if (equals_ignoring_case(scanner.rest(), special)) reject_special_value();
  }
  fail(sqlstate::invalid_text_representation, "invalid input syntax for type numeric: \"{}\"", text);
}

// The number whole.decimals times 10^exponent, rounded to `scale`.
Numeric assemble(int sign, std::string_view whole, std::string_view decimals, int64_t exponent,
                 int64_t scale) {
  if (scale > Numeric::max_scale) numeric_overflow();
  const auto written = static_cast<int64_t>(whole.size() + decimals.size());
  const auto digit_at = [&](int64_t position) {
    if (position < 0 || position >= written) return 0;
    const auto index = static_cast<size_t>(position);
    return (index < whole.size() ? whole[index] : decimals[index - whole.size()]) - '0';
  };
  const int64_t kept = static_cast<int64_t>(whole.size()) + exponent + scale;
  int64_t first = 0;
  while (first < written && digit_at(first) == 0) ++first;
  if (first == written) return {0, static_cast<int>(scale)};
  if (kept - first - scale > Numeric::max_whole_digits) numeric_overflow();

  Numeric size{0, static_cast<int>(scale)};
  if (kept - first <= Numeric::max_short_digits) {
    for (int64_t position = first; position < kept; ++position)
      size.coefficient = size.coefficient * 10 + digit_at(position);
  } else {
    size.coefficient = 1;
    for (int64_t position = first; position < kept; ++position) {
      check_for_interrupts();
      size.long_digits += static_cast<char>('0' + digit_at(position));
    }
  }
  if (digit_at(kept) >= 5) size = add(size, {1, size.scale});
  size.coefficient *= sign;
  return size;
}

// All the digits, with at least one before the decimal point.
std::string padded_digits(const Numeric& number) {
  std::string digits = number.digits();
  if (std::ssize(digits) <= number.scale) digits.insert(0, number.scale + 1 - digits.size(), '0');
  return digits;
}

}  // namespace

Numeric parse_numeric(std::string_view text, std::optional<int> scale) {
  TextScanner scanner(trimmed(text));
  const int sign = scanner.sign();
  const std::string_view whole = scanner.digits();
  const std::string_view decimals = scanner.skip('.') ? scanner.digits() : "";
  if (whole.empty() && decimals.empty()) reject_text(text);
  int64_t exponent = 0;
  if (scanner.skip('e') || scanner.skip('E')) {
    const int exponent_sign = scanner.sign();
    if (!is_digit(scanner.peek())) reject_text(text);
    exponent = saturated_value(scanner.digits());
    if (exponent >= std::numeric_limits<int32_t>::max() / 2) numeric_overflow();
    exponent *= exponent_sign;
  }
  if (!scanner.done()) reject_text(text);
  const int64_t written_scale = std::max<int64_t>(static_cast<int64_t>(decimals.size()) - exponent, 0);
  return assemble(sign, whole, decimals, exponent, scale ? *scale : written_scale);
}

void append_numeric(const Numeric& number, std::string& out) {
  if (number.coefficient < 0) out += '-';
  out += padded_digits(number);
  if (number.scale > 0) out.insert(out.end() - number.scale, '.');
}

Numeric parse_binary_numeric(std::string_view bytes, std::optional<int> scale) {
  NetworkReader reader(bytes);
  const auto groups = reader.read<uint16_t>();
  const auto weight = reader.read<int16_t>();
  const auto sign = reader.read<uint16_t>();
  const auto sent_scale = reader.read<uint16_t>();
  if ((sign & special_signs) == special_signs) reject_special_value();
  if ((sign != positive_sign && sign != negative_sign) || sent_scale > largest_binary_scale) {
    fail(sqlstate::invalid_binary_representation, "invalid sign or scale in external \"numeric\" value");
  }
  std::string digits;
  for (int group = 0; group < groups; ++group) {
    const auto value = reader.read<uint16_t>();
    if (value > 9999) {
      fail(sqlstate::invalid_binary_representation, "invalid digit in external \"numeric\" value");
    }
    fmt::format_to(std::back_inserter(digits), "{:04}", value);
  }
  reader.expect_end();
  const int exponent = (weight + 1) * group_digits;
  // Digits beyond the scale that was sent do not count, not even for rounding.
  digits.resize(std::min<size_t>(digits.size(), std::max(exponent + sent_scale, 0)));
  return assemble(sign == negative_sign ? -1 : 1, "", digits, exponent, scale.value_or(sent_scale));
}

void append_binary_numeric(const Numeric& number, std::string& out) {
  std::string digits = padded_digits(number);
  const int whole_digits = static_cast<int>(digits.size()) - number.scale;
  digits.insert(0, -whole_digits & (group_digits - 1), '0');
  digits.append(-number.scale & (group_digits - 1), '0');
  int weight = (whole_digits - 1) / group_digits;
  std::string_view groups = digits;
  for (; groups.starts_with("0000"); --weight) groups.remove_prefix(group_digits);
  while (groups.ends_with("0000")) groups.remove_suffix(group_digits);

  append_big_endian<uint16_t>(out, groups.size() / group_digits);
  append_big_endian<int16_t>(out, static_cast<int16_t>(groups.empty() ? 0 : weight));
  append_big_endian<uint16_t>(out, number.coefficient < 0 ? negative_sign : positive_sign);
  append_big_endian<uint16_t>(out, number.scale);
  for (; !groups.empty(); groups.remove_prefix(group_digits)) {
    append_big_endian<uint16_t>(out, saturated_value(groups.substr(0, group_digits)));
  }
}

}  // namespace spillway::sql
