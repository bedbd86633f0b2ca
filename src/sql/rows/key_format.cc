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
