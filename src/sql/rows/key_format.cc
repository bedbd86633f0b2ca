#include "sql/rows/key_format.h"

#include <bit>
#include <cmath>

#include "base/bytes.h"
#include "base/check.h"
#include "sql/types/array.h"
#include "sql/types/compare.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

constexpr char kNullFirst = 0;
constexpr char kNotNull = 1;
constexpr char kNullLast = 2;

constexpr size_t kNumericKeyBytes = 19;
constexpr size_t kWideKeyBytes = 16;

enum class KeyForm : uint8_t { kInteger, kText, kBytea, kUuid, kFloat, kNumeric, kInterval, kArray };

KeyForm form_of(Type type) {
  if (is_ordered_as_integer(type)) return KeyForm::kInteger;
  if (type.is_array) return KeyForm::kArray;
  switch (type.id) {
    case TypeId::kBytea:
      return KeyForm::kBytea;
    case TypeId::kUuid:
      return KeyForm::kUuid;
    case TypeId::kFloat8:
      return KeyForm::kFloat;
    case TypeId::kNumeric:
      return KeyForm::kNumeric;
    case TypeId::kInterval:
      return KeyForm::kInterval;
    default:
      return KeyForm::kText;
  }
}

template <typename Integer>
void append_low_bytes(Integer bits, size_t count, std::string& key) {
  while (count-- > 0) key.push_back(static_cast<char>(bits >> (8 * count)));
}

void invert_from(size_t start, std::string& key) {
  for (size_t i = start; i < key.size(); ++i) key[i] = static_cast<char>(~key[i]);
}

void append_integer(int64_t number, std::string& key) {
  const auto bits = static_cast<uint64_t>(number);
  const size_t count = (std::bit_width(number < 0 ? ~bits : bits) + 7) / 8;
  char bytes[1 + sizeof bits];
  store(bytes + 1, __builtin_bswap64(bits));
  char* start = bytes + sizeof bits - count;
  *start = static_cast<char>(number < 0 ? kKeyZeroTag - 1 - count : kKeyZeroTag + count);
  key.append(start, count + 1);
}

// A zero byte is followed by 1 within the value, and by another zero at its end.
void append_bytea(Bytes bytes, std::string& key) {
  for (const char byte : bytes) {
    key.push_back(byte);
    if (byte == 0) key.push_back(1);
  }
  key.append(2, 0);
}

void append_float(double number, std::string& key) {
  constexpr uint64_t sign = uint64_t{1} << 63;
  const auto bits = std::bit_cast<uint64_t>(number == 0 ? 0.0 : number);
  const uint64_t ordered = number < 0 ? ~bits : bits | sign;
  append_low_bytes(std::isnan(number) ? UINT64_MAX : ordered, sizeof bits, key);
}

// The sign, the place of the first digit, and the digits moved as far left as they go.
void append_numeric_key(const Numeric& number, std::string& key) {
  constexpr int exponent_bias = 0x8000;
  const bool negative = number.coefficient < 0;
  const Int128 magnitude = negative ? -number.coefficient : number.coefficient;
  const int digits = digit_count(magnitude);
  key.push_back(negative ? 0 : 1);
  const size_t start = key.size();
  append_low_bytes(magnitude == 0 ? 0 : exponent_bias + digits - number.scale, 2, key);
  append_low_bytes(magnitude * power_of_ten(Numeric::kMaxDigits - digits), kWideKeyBytes, key);
  if (negative) invert_from(start, key);
}

void append_array(Type type, const Array& array, std::string& key) {
  for (size_t i = 0; i < array.size(); ++i) append_key({type.element()}, array[i], key);
  key.push_back(0);
}

void append_ascending(Type type, Value value, std::string& key) {
  switch (form_of(type)) {
    case KeyForm::kInteger:
      return append_integer(value.integer(), key);
    case KeyForm::kText:
      key.append(type.is(TypeId::kChar) ? without_padding(value.bytes()) : value.bytes());
      return key.push_back(0);
    case KeyForm::kBytea:
      return append_bytea(value.bytes(), key);
    case KeyForm::kUuid:
      key.append(value.bytes());
      return;
    case KeyForm::kFloat:
      return append_float(value.floating(), key);
    case KeyForm::kNumeric:
      return append_numeric_key(value.numeric(), key);
    case KeyForm::kInterval:
      return append_low_bytes(value.interval().span_micros() + (Int128{1} << 126), kWideKeyBytes, key);
    case KeyForm::kArray:
      return append_array(type, Array(value), key);
  }
}

// `flip` is what the bytes were XORed with.
size_t encoded_size(Type type, Bytes key, char flip) {
  switch (form_of(type)) {
    case KeyForm::kInteger: {
      const auto tag = static_cast<uint8_t>(key.front() ^ flip);
      return 1 + (tag < kKeyZeroTag ? kKeyZeroTag - 1 - tag : tag - kKeyZeroTag);
    }
    case KeyForm::kText:
      return key.find(flip) + 1;
    case KeyForm::kBytea:
      return key.find(std::string(2, flip)) + 2;
    case KeyForm::kFloat:
      return sizeof(double);
    case KeyForm::kNumeric:
      return kNumericKeyBytes;
    case KeyForm::kUuid:
    case KeyForm::kInterval:
      return kWideKeyBytes;
    case KeyForm::kArray:
      break;
  }
  UNREACHABLE();
}

}  // namespace

KeyField key_field(const Table& table, const IndexColumn& column) {
  const Column& definition = table.columns[column.column];
  return {definition.type, !definition.not_null, column.descending, column.nulls_first};
}

void append_key(const KeyField& field, Value value, std::string& key) {
  if (value.is_null()) {
    CHECK(field.nullable);
    key.push_back(field.nulls_first ? kNullFirst : kNullLast);
    return;
  }
  append_not_null_prefix(field, key);
  const size_t start = key.size();
  append_ascending(field.type, value, key);
  if (field.descending) invert_from(start, key);
}

void append_not_null_prefix(const KeyField& field, std::string& key) {
  if (field.nullable) key.push_back(kNotNull);
}

void append_text_prefix(const KeyField& field, std::string_view beginning, std::string& key) {
  append_key(field, Value::of_bytes(beginning), key);
  key.pop_back();
}

void skip_key(const KeyField& field, Bytes& key) {
  if (field.nullable) {
    const bool is_null = key.front() != kNotNull;
    key.remove_prefix(1);
    if (is_null) return;
  }
  key.remove_prefix(encoded_size(field.type, key, field.descending ? '\xff' : 0));
}

bool is_recoverable_from_key(Type type) {
  const KeyForm form = form_of(type);
  return form == KeyForm::kInteger || form == KeyForm::kUuid ||
         (form == KeyForm::kText && !type.is(TypeId::kChar));
}

}  // namespace spillway::sql
