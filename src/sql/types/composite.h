// Composite reads a value of type record: a row. The value carries the names and types of its fields, so
// printing and comparing it need no catalog. Binding (value).field needs them earlier, and finds them by the
// type's modifier. That is the OID of a table, a view or a composite type; or the negated OID of a function
// with several outputs; or the number that composite_type() gave; or absent.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/array.h"
#include "sql/types/type.h"

namespace spillway::sql {

struct CompositeField {
  friend bool operator==(const CompositeField&, const CompositeField&) = default;

  std::string_view name;
  Type type;
  uint32_t domain = 0;  // Over `type`, or zero. No field of a row that can be stored has one.
};

// Equal lists give equal types. Any thread may call these two. Lists come only from the declarations of
// built-in functions, whose names are literals, and so are few enough to be kept for good.
Type composite_type(std::span<const CompositeField> fields);
// Empty unless composite_type() made the type.
std::span<const CompositeField> fields_of(Type type);

// The names, types and domains of a row's fields, in bytes that need no other memory.
class RowShape {
 public:
  explicit RowShape(std::string_view bytes) : bytes_(bytes) {}
  static std::string encode(std::span<const CompositeField> fields);

  // For bytes that come from outside, before anything else is asked of them.
  bool describes(size_t fields) const;
  std::string_view bytes() const { return bytes_; }
  size_t size() const;
  Type type_of(size_t field) const;
  std::vector<CompositeField> fields() const;

 private:
  std::string_view bytes_;
};

class Composite {
 public:
  explicit Composite(Value value) : parts_(value) {}
  // For a caller that recurses into the fields. A loop can nest rows without end, so it fails with 54001.
  static Composite to_recurse_into(Value value);

  // There is one value for each field.
  static Value pack(RowShape shape, std::span<const Value> values, Arena& arena);
  // For a type that composite_type() has made.
  static Value pack(Type type, std::span<const Value> values, Arena& arena);

  RowShape shape() const { return RowShape(parts_[0].bytes()); }
  size_t size() const { return parts_.size() - 1; }
  Type type_of(size_t field) const { return shape().type_of(field); }
  Value operator[](size_t field) const { return parts_[field + 1]; }
  // Fails with 42804 unless it has a field of that type there, as it may not after an ALTER TABLE.
  Value field_as(size_t field, Type type) const;

 private:
  Array parts_;  // The shape, and then the fields.
};

}  // namespace spillway::sql
