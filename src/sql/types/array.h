// Array reads the value of a one-dimensional array. The elements and all their bytes lie in one
// piece without pointers, so an array is copied like any other value.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include "sql/types/arena.h"
#include "sql/types/value.h"

namespace spillway::sql {

class Array {
 public:
  explicit Array(Value array) : bytes_(array.bytes()) {}

  static Value pack(std::span<const Value> elements, Arena& arena, int32_t lower_bound = 1);

  // For one that comes from outside, before anything else is asked of it.
  bool is_within_its_bytes() const;

  size_t size() const;
  // The subscript of its first element in SQL. Only the catalog's vectors start at another than 1.
  int32_t lower_bound() const;
  Value operator[](size_t index) const;

 private:
  std::string_view bytes_;
};

}  // namespace spillway::sql
