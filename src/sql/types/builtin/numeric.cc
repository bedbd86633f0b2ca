
#include "sql/types/builtin/common.h"
#include "sql/types/builtin/registry.h"

namespace spillway::sql {
namespace {

// The first byte of a key.
enum class KeySign : char { negative, zero, positive };
constexpr size_t exponent_bytes = 3;

// A column's scale is applied while reading, so that the input may have any number of decimals.
std::optional<int> declared_scale(Type type) {
  return type.modifier == Type::no_modifier ? std::nullopt : std::optional(numeric_scale(type));
}

Value numeric_from_text(Type type, std::string_view text, const TimeContext& /*time*/, Arena& arena) {
  return Value::of_numeric(parse_numeric(text, declared_scale(type)), arena);
}

void numeric_as_text(Value value, const TimeZone& /*zone*/, std::string& out) {
  append_numeric(value.numeric(), out);
}

Value numeric_from_binary(Type type, std::string_view bytes, Arena& arena) {
  return Value::of_numeric(parse_binary_numeric(bytes, declared_scale(type)), arena);
}

void numeric_as_binary(Value value, std::string& out) { append_binary_numeric(value.numeric(), out); }

int32_t encode_precision(TypeId /*id*/, std::span<const int32_t> numbers) {
  const int32_t precision = numbers[0];
  const int32_t scale = numbers.size() > 1 ? numbers[1] : 0;
  const auto beyond_postgres = [](int32_t number) {
    return std::abs(int64_t{number}) > Numeric::max_precision;
  };
  if (numbers.size() > 2 || precision < 1 || beyond_postgres(precision) || beyond_postgres(scale)) {
    fail(sqlstate::invalid_parameter_value, "invalid NUMERIC type modifier");
  }
  if (scale < 0) unsupported("a negative NUMERIC scale");
  return ((precision << 16) | scale) + modifier_bias;
}

Value apply_precision(Type type, Value value, Excess /*excess*/, Arena& arena) {
  return Value::of_numeric(constrain(value.numeric(), numeric_precision(type), numeric_scale(type)), arena);
}

std::string spell_precision(Type type, std::string_view sql_name) {
  return fmt::format("{}({},{})", sql_name, numeric_precision(type), numeric_scale(type));
}

int compare_numerics(Type /*type*/, Value left, Value right) {
  if (!left.has_bytes() && !right.has_bytes() && left.scale() == right.scale())
    return sign_of_difference(left.integer(), right.integer());
  return compare(left.numeric(), right.numeric());
}

// The sign, the place of the first digit, the digits in pairs without trailing zeros, and a zero byte. All
// but the sign is inverted if the number is negative.
void append_digits_key(bool negative, std::string_view digits, int scale, std::string& key) {
  const int flip = negative ? -1 : 0;
  key.push_back(static_cast<char>(negative ? KeySign::negative : KeySign::positive));
  append_low_bytes((std::ssize(digits) - scale + Numeric::max_scale) ^ flip, exponent_bytes, key);
  digits = digits.substr(0, digits.find_last_not_of('0') + 1);
  for (size_t at = 0; at < digits.size(); at += 2) {
    const int pair = 10 * (digits[at] - '0') + (at + 1 < digits.size() ? digits[at + 1] - '0' : 0);
    key.push_back(static_cast<char>((1 + pair) ^ flip));
  }
  key.push_back(static_cast<char>(flip));
}

void append_numeric_key(Type /*type*/, Value value, std::string& key) {
  if (value.has_bytes()) {
    const Numeric number = value.numeric();
    return append_digits_key(number.coefficient < 0, number.digits(), number.scale, key);
  }
  if (value.integer() == 0) return key.push_back(static_cast<char>(KeySign::zero));
  const bool negative = value.integer() < 0;
  const fmt::format_int text(value.integer());
  append_digits_key(negative, std::string_view(text.data(), text.size()).substr(negative ? 1 : 0),
                    value.scale(), key);
}

size_t numeric_key_size(Type /*type*/, Bytes key, char flip) {
  const auto sign = static_cast<KeySign>(key.front() ^ flip);
  if (sign == KeySign::zero) return 1;
  return key.find(sign == KeySign::negative ? static_cast<char>(~flip) : flip, 1 + exponent_bytes) + 1;
}

constexpr ModifierRules precision_and_scale{encode_precision, apply_precision, spell_precision};
constexpr TypeOrder numeric_order{compare_numerics, append_numeric_key, numeric_key_size,
                                  KeyRecovery::impossible};

}  // namespace

constexpr TypeDescriptor numeric_descriptor{
    .internal_name = "numeric",
    .sql_name = "numeric",
    .array_oid = 1231,
    .declared_size = -1,
    .category = TypeCategory::number,
    .is_preferred = false,
    .parse_text = numeric_from_text,
    .append_text = numeric_as_text,
    .parse_binary = numeric_from_binary,
    .append_binary = numeric_as_binary,
    .modifier = precision_and_scale,
    .order = numeric_order,
    .storage = Storage::numeric,
};

}  // namespace spillway::sql
