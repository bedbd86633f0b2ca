// Making a value fit a type's range, and its modifier: varchar(n), numeric(p, s) and the like.
#pragma once

#include "sql/types/arena.h"
#include "sql/types/descriptor.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace spillway::sql {

inline Value apply_modifier(Type type, Value value, Excess excess, Arena& arena) {
  if (type.modifier == Type::no_modifier) return value;
  return descriptor_of(type.id).modifier.apply(type, value, excess, arena);
}

constexpr bool is_in_range(TypeId integer_type, int64_t number) {
  if (integer_type == TypeId::int2) return number == static_cast<int16_t>(number);
  return integer_type != TypeId::int4 || number == static_cast<int32_t>(number);
}

[[noreturn]] void integer_out_of_range(TypeId integer_type);

inline Value checked_integer(TypeId integer_type, int64_t number) {
  if (!is_in_range(integer_type, number)) integer_out_of_range(integer_type);
  return Value::of_integer(number);
}

}  // namespace spillway::sql
