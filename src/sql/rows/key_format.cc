#include "sql/rows/key_format.h"

#include <bit>
#include <cmath>

#include "base/bytes.h"
#include "base/check.h"
#include "sql/types/array.h"
#include "sql/types/compare.h"
#include "sql/types/composite.h"
#include "sql/types/object_reference.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

constexpr char null_first = 0;
constexpr char not_null = 1;
constexpr char null_last = 2;

constexpr size_t numeric_key_bytes = 19;
constexpr size_t wide_key_bytes = 16;

enum class KeyForm : uint8_t {
  integer,
  text,
  bytea,
  uuid,
  floating,
  numeric,
  interval,
  array,
  reference,
  composite
};

KeyForm form_of(Type type) {
  if (is_ordered_as_integer(type)) return KeyForm::integer;
  if (type.is_array) return KeyForm::array;
  if (is_object_reference(type)) return KeyForm::reference;
  switch (type.id) {
    case TypeId::record:
      return KeyForm::composite;
    case TypeId::bytea:
      return KeyForm::bytea;
    case TypeId::uuid:
      return KeyForm::uuid;
    case TypeId::float8:
      return KeyForm::floating;
    case TypeId::numeric:
      return KeyForm::numeric;
    case TypeId::interval:
      return KeyForm::interval;
    default:
      return KeyForm::text;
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
  store(bytes + 1, big_endian(bits));
  char* start = bytes + sizeof bits - count;
  *start = static_cast<char>(number < 0 ? key_zero_tag - 1 - count : key_zero_tag + count);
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
  append_low_bytes(magnitude * power_of_ten(Numeric::max_digits - digits), wide_key_bytes, key);
  if (negative) invert_from(start, key);
}

void append_array(Type type, const Array& array, std::string& key) {
  for (size_t i = 0; i < array.size(); ++i) append_key({type.element()}, array[i], key);
  key.push_back(0);
  if (array.size() > 0) append_integer(array.lower_bound(), key);
}

void append_composite(const Composite& composite, std::string& key) {
  for (size_t i = 0; i < composite.size(); ++i) append_key({composite.type_of(i)}, composite[i], key);
  key.push_back(0);
}

void append_ascending(Type type, Value value, std::string& key) {
  switch (form_of(type)) {
    case KeyForm::integer:
      return append_integer(value.integer(), key);
    case KeyForm::text:
      key.append(type.is(TypeId::bpchar) ? without_padding(value.bytes()) : value.bytes());
      return key.push_back(0);
    case KeyForm::bytea:
      return append_bytea(value.bytes(), key);
    case KeyForm::uuid:
      key.append(value.bytes());
      return;
    case KeyForm::floating:
      return append_float(value.floating(), key);
    case KeyForm::numeric:
      return append_numeric_key(value.numeric(), key);
    case KeyForm::interval:
      return append_low_bytes(value.interval().span_micros() + (Int128{1} << 126), wide_key_bytes, key);
    case KeyForm::array:
      return append_array(type, Array(value), key);
    case KeyForm::reference:
      return append_integer(ObjectReference(value).oid(), key);
    case KeyForm::composite:
      return append_composite(Composite(value), key);
  }
}

// `flip` is what the bytes were XORed with.
size_t encoded_size(Type type, Bytes key, char flip) {
  switch (form_of(type)) {
    case KeyForm::integer: {
      const auto tag = static_cast<uint8_t>(key.front() ^ flip);
      return 1 + (tag < key_zero_tag ? key_zero_tag - 1 - tag : tag - key_zero_tag);
    }
    case KeyForm::text:
      return key.find(flip) + 1;
    case KeyForm::bytea:
      return key.find(std::string(2, flip)) + 2;
    case KeyForm::floating:
      return sizeof(double);
    case KeyForm::numeric:
      return numeric_key_bytes;
    case KeyForm::uuid:
    case KeyForm::interval:
      return wide_key_bytes;
    case KeyForm::array:
    case KeyForm::reference:
    case KeyForm::composite:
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
    key.push_back(field.nulls_first ? null_first : null_last);
    return;
  }
  append_not_null_prefix(field, key);
  const size_t start = key.size();
  append_ascending(field.type, value, key);
  if (field.descending) invert_from(start, key);
}

void append_not_null_prefix(const KeyField& field, std::string& key) {
  if (field.nullable) key.push_back(not_null);
}

void append_text_prefix(const KeyField& field, std::string_view beginning, std::string& key) {
  append_key(field, Value::of_bytes(beginning), key);
  key.pop_back();
}

void skip_key(const KeyField& field, Bytes& key) {
  if (field.nullable) {
    const bool is_null = key.front() != not_null;
    key.remove_prefix(1);
    if (is_null) return;
  }
  key.remove_prefix(encoded_size(field.type, key, field.descending ? '\xff' : 0));
}

bool is_recoverable_from_key(Type type) {
  const KeyForm form = form_of(type);
  return form == KeyForm::integer || form == KeyForm::uuid ||
         (form == KeyForm::text && !type.is(TypeId::bpchar));
}

}  // namespace spillway::sql
