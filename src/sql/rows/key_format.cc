// A key is its columns one after another, encoded so that comparing bytes compares values. Sorts, groupings
// and hash joins use the same encoding. Each type's part of it is in its descriptor, under
// `src/sql/types/builtin/`.
//
//   Type                                                 Bytes
//   Integers, boolean, date, time, timestamps, the rank  0x80 + n (or 0x7f - n if negative), then the n
//   of an enum                                           significant bytes, most significant first
//   text, varchar, char                                  The bytes, for char without padding, then 00
//   bit, bit varying                                     As their text
//   bytea                                                The bytes, with 00 written as 00 01, then 00 00
//   uuid                                                 16 bytes
//   numeric                                              The sign (1), which is all of a zero. Then the
//                                                        place of the first digit (3), the digits in pairs
//                                                        without trailing zeros (1 for each pair), and a
//                                                        zero byte, all inverted if it is negative
//   real, double precision                               The bits of the double, with the sign flipped, or
//                                                        all flipped if negative (8)
//   interval                                             Its length in microseconds, plus 2^126 (16)
//   inet, cidr                                           1 for IPv6, or 0; the network; the length of the
//                                                        mask (1); the whole address
//   jsonb                                                A byte for its kind. Then a scalar's key, or else
//                                                        the number of parts, their keys and 00
//   Arrays                                               01 and a key for each element, or 02 for NULL; 00;
//                                                        the lower bound, unless it is empty
//
// A descending column has its bytes inverted. A column that may be NULL is preceded by `01`; NULL itself is
// `00` if it sorts first and `02` if last.
#include "sql/rows/key_format.h"

#include "sql/types/descriptor.h"
#include "sql/types/error.h"
#include "sql/types/integer_key.h"

namespace spillway::sql {
namespace {

constexpr char null_first = 0;
constexpr char not_null = 1;
constexpr char null_last = 2;

void invert_from(size_t start, std::string& key) {
  for (size_t i = start; i < key.size(); ++i) key[i] = static_cast<char>(~key[i]);
}

}  // namespace

KeyField key_field(const Table& table, const IndexColumn& column) {
  return {type_of(table, column), column.is_nullable, column.descending, column.nulls_first};
}

void append_key(const KeyField& field, Value value, std::string& key) {
  if (value.is_null()) {
    if (!field.nullable) fail_damaged_row();  // Only a forged row has a NULL there.
    key.push_back(field.nulls_first ? null_first : null_last);
    return;
  }
  append_not_null_prefix(field, key);
  const size_t start = key.size();
  // Most keys are integers, which are worth sparing a call.
  if (is_integer(field.type)) {
    append_integer_key(value.integer(), key);
  } else {
    order_of(field.type).append_key(field.type, value, key);
  }
  if (field.descending) invert_from(start, key);
}

void append_not_null_prefix(const KeyField& field, std::string& key) {
  if (field.nullable) key.push_back(not_null);
}

void append_text_prefix(const KeyField& field, std::string_view beginning, std::string& key) {
  append_key(field, Value::of_bytes(beginning), key);
  key.pop_back();
}

bool take_null_mark(const KeyField& field, Bytes& key) {
  if (!field.nullable) return false;
  if (key.empty()) fail_damaged_row();
  const bool is_null = key.front() != not_null;
  key.remove_prefix(1);
  return is_null;
}

void skip_key(const KeyField& field, Bytes& key) {
  if (take_null_mark(field, key)) return;
  if (key.empty()) fail_damaged_row();
  const size_t size = order_of(field.type).key_size(field.type, key, field.descending ? '\xff' : 0);
  if (size > key.size()) fail_damaged_row();
  key.remove_prefix(size);
}

void fail_damaged_row() { fail(sqlstate::data_corrupted, "a stored row or key is malformed"); }

}  // namespace spillway::sql
