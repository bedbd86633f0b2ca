// Values as bytes whose order is that of the values (docs/sql-storage.md).
//   K1. Equal values have the same bytes, whatever their width, scale or padding.
//   K2. No value's bytes are a prefix of another's, so fields can follow one another.
#pragma once

#include <string>
#include <vector>

#include "spillway/keys.h"
#include "sql/catalog/table.h"
#include "sql/types/value.h"

namespace spillway::sql {

struct KeyField {
  Type type;
  bool nullable = true;
  bool descending = false;
  bool nulls_first = false;
};

KeyField key_field(const Table& table, const IndexColumn& column);

void append_key(const KeyField& field, Value value, std::string& key);
// What every value of the field but NULL begins with.
void append_not_null_prefix(const KeyField& field, std::string& key);
// What every text with this beginning begins with.
void append_text_prefix(const KeyField& field, std::string_view beginning, std::string& key);

// Removes one field from the front of `key`.
void skip_key(const KeyField& field, Bytes& key);

// Whether a value can be had back from its ascending key, without copying.
bool is_recoverable_from_key(Type type);

inline constexpr uint8_t key_zero_tag = 0x80;

// An integer is a tag that gives its sign and length, then its significant bytes.
inline int64_t take_integer_key(const char*& at) {
  const auto tag = static_cast<uint8_t>(*at++);
  const bool negative = tag < key_zero_tag;
  uint64_t bits = negative ? ~uint64_t{0} : 0;
  for (const char* end = at + (negative ? key_zero_tag - 1 - tag : tag - key_zero_tag); at != end; ++at) {
    bits = bits << 8 | static_cast<uint8_t>(*at);
  }
  return static_cast<int64_t>(bits);
}

}  // namespace spillway::sql
