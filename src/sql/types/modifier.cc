#include "sql/types/modifier.h"

#include <algorithm>

#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

// Spaces beyond the limit are dropped in silence, as the standard demands.
std::string_view limit_length(Type type, std::string_view text, Excess excess) {
  const std::string_view kept = first_characters(text, maximum_length(type));
  if (excess == Excess::refuse && kept.size() < text.size() && without_padding(text).size() > kept.size()) {
    fail(sqlstate::string_data_right_truncation, "value too long for type {}", to_string(type));
  }
  return kept;
}

std::string_view pad(std::string_view text, size_t characters, Arena& arena) {
  const size_t spaces = characters - character_count(text);
  if (spaces == 0) return text;
  char* padded = arena.allocate(text.size() + spaces);
  std::fill_n(std::ranges::copy(text, padded).out, spaces, ' ');
  return {padded, text.size() + spaces};
}

}  // namespace

Value apply_modifier(Type type, Value value, Excess excess, Arena& arena) {
  if (type.modifier == Type::no_modifier) return value;
  switch (type.id) {
    case TypeId::varchar:
      return Value::of_bytes(limit_length(type, value.bytes(), excess));
    case TypeId::bpchar:
      return Value::of_bytes(pad(limit_length(type, value.bytes(), excess), maximum_length(type), arena));
    case TypeId::numeric:
      return Value::of_numeric(constrain(value.numeric(), numeric_precision(type), numeric_scale(type)),
                               arena);
    default:
      return Value::of_integer(round_timestamp(value.integer(), type.modifier));
  }
}

void integer_out_of_range(TypeId integer_type) {
  fail(sqlstate::numeric_value_out_of_range, "{} out of range", to_string(integer_type));
}

}  // namespace spillway::sql
