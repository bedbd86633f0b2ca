// The parts that several types have in common.
#pragma once

#include "sql/types/codecs/big_endian.h"
#include "sql/types/descriptor.h"
#include "sql/types/integer_key.h"

namespace spillway::sql {

extern const ModifierRules without_modifier;
// For the types whose order is that of Value::integer().
extern const TypeOrder integer_order;
extern const TypeOrder array_order;
// For those whose bytes have no zero.
extern const TypeOrder string_order;

[[noreturn]] void fail_invalid_text(TypeId id, std::string_view text);
[[noreturn]] void fail_text_out_of_range(TypeId id, std::string_view text);
// For a type whose values are only ever written.
Value refuse_text(Type type, std::string_view text, const TimeContext& time, Arena& arena);
Value refuse_binary(Type type, std::string_view bytes, Arena& arena);
// Without spaces around it, and without the plus sign that from_chars would refuse.
std::string_view bare_number(std::string_view text);

int32_t only_modifier(std::span<const int32_t> numbers);
Value leave_unmodified(Type type, Value value, Excess excess, Arena& arena);
std::string spell_unmodified(Type type, std::string_view sql_name);

template <typename Number>
int sign_of_difference(Number left, Number right) {
  return (left > right) - (left < right);
}

size_t integer_key_size(Type type, Bytes key, char flip);
int compare_bytes(Type type, Value left, Value right);
int compare_by_keys(Type type, Value left, Value right);
void append_bytes(Value value, std::string& out);

// The key of one part of an array or a record, which may be NULL. It never begins with a zero.
void append_part_key(Type type, Value value, std::string& key);

template <typename Integer>
void append_low_bytes(Integer bits, size_t count, std::string& key) {
  while (count-- > 0) key.push_back(static_cast<char>(bits >> (8 * count)));
}

template <size_t bytes>
size_t fixed_key_size(Type /*type*/, Bytes /*key*/, char /*flip*/) {
  return bytes;
}

template <typename Integer>
Value parse_binary_integer(Type /*type*/, std::string_view bytes, Arena& /*arena*/) {
  NetworkReader reader(bytes);
  const auto number = reader.read<Integer>();
  reader.expect_end();
  return Value::of_integer(number);
}

template <typename Integer>
void append_binary_integer(Value value, std::string& out) {
  append_big_endian<Integer>(out, static_cast<Integer>(value.integer()));
}

}  // namespace spillway::sql
