// Value is one SQL value in 16 bytes, so that it travels in two registers.
//   V1. It does not know its type: that comes from the column or expression that produced it.
//   V2. It owns nothing. Its bytes lie in a row, a message or an Arena, which must outlive it.
//
//   bool, the integers, oid         integer()
//   date                            integer(): days since 2000-01-01
//   timestamp, timestamptz          integer(): microseconds since 2000-01-01 (UTC, for the latter)
//   time                            integer(): microseconds since midnight
//   real, double precision          floating()
//   json, jsonb                     bytes(): see json/json.h
//   inet, cidr; enums               see network_address.h; see enumeration.h
//   text, varchar, char, name       bytes(): valid UTF-8; char(n) includes its padding
//   bit, bit varying                bytes(): 0 or 1 for each bit
//   jsonpath                        bytes(): see json/json_path.h
//   bytea, uuid                     bytes()
//   numeric, interval               numeric(), interval()
//   regclass and its kin            see object_reference.h
//   record                          see composite.h
//   arrays                          see array.h
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "sql/types/arena.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"

namespace spillway::sql {

class Value {
 public:
  constexpr Value() = default;

  static constexpr Value null() { return {}; }
  static constexpr Value of_bool(bool truth) { return of_integer(truth ? 1 : 0); }
  static constexpr Value of_integer(int64_t number) { return {number, word_flag}; }
  static constexpr Value of_floating(double number) { return of_integer(std::bit_cast<int64_t>(number)); }
  static Value of_bytes(std::string_view bytes) {
    return {std::bit_cast<int64_t>(bytes.data()), bytes_flag | (bytes.size() << size_shift)};
  }
  static Value of_interval(const Interval& interval, Arena& arena) { return of_object(interval, arena); }
  // Touches the arena only for a coefficient beyond 64 bits.
  static Value of_numeric(const Numeric& number, Arena& arena) {
    if (number.is_long()) [[unlikely]] {
      return of_long_numeric(number, arena);
    }
    const auto narrow = static_cast<int64_t>(number.coefficient);
    Value value = narrow == number.coefficient ? of_integer(narrow) : of_object(number.coefficient, arena);
    value.tag_ |= static_cast<uint64_t>(number.scale) << scale_shift;
    return value;
  }

  // `coefficient` is an integer, the bytes of an Int128, or the sign and digits of a long number as text.
  static constexpr Value of_scaled(Value coefficient, uint16_t scale) {
    return {coefficient.word_, coefficient.tag_ | uint64_t{scale} << scale_shift};
  }

  constexpr bool is_null() const { return tag_ == 0; }
  // For conditions, where NULL counts as false.
  constexpr bool is_true() const { return word_ != 0; }
  constexpr bool boolean() const { return word_ != 0; }
  constexpr int64_t integer() const { return word_; }
  constexpr double floating() const { return std::bit_cast<double>(word_); }
  std::string_view bytes() const { return {std::bit_cast<const char*>(word_), tag_ >> size_shift}; }
  Interval interval() const { return object<Interval>(); }
  Numeric numeric() const {
    if (is_long_numeric()) [[unlikely]] {
      return long_numeric();
    }
    return {has_bytes() ? object<Int128>() : word_, scale()};
  }
  // These two are for a numeric.
  constexpr uint16_t scale() const { return static_cast<uint16_t>(tag_ >> scale_shift); }
  constexpr bool is_long_numeric() const { return tag_ >> size_shift > sizeof(Int128); }

  // Whatever the type, bytes() is all that the value points at.
  constexpr bool has_bytes() const { return (tag_ & bytes_flag) != 0; }
  // The same value, over a copy of its bytes that the caller made.
  Value relocated(const char* copy) const { return {std::bit_cast<int64_t>(copy), tag_}; }
  Value copy_to(Arena& arena) const { return has_bytes() ? relocated(arena.copy(bytes()).data()) : *this; }

 private:
  friend class Array;

  static constexpr uint64_t word_flag = 1;
  static constexpr uint64_t bytes_flag = 2;
  static constexpr int scale_shift = 16;
  static constexpr int size_shift = 32;

  constexpr Value(int64_t word, uint64_t tag) : word_(word), tag_(tag) {}

  static Value of_long_numeric(const Numeric& number, Arena& arena);
  Numeric long_numeric() const;

  template <typename T>
  static Value of_object(const T& object, Arena& arena) {
    return of_bytes(arena.copy({reinterpret_cast<const char*>(&object), sizeof(T)}));
  }

  template <typename T>
  T object() const {
    T copy;
    std::memcpy(&copy, bytes().data(), sizeof(T));
    return copy;
  }

  int64_t word_ = 0;
  uint64_t tag_ = 0;
};

static_assert(sizeof(Value) == 16 && std::is_trivially_copyable_v<Value>);

}  // namespace spillway::sql
