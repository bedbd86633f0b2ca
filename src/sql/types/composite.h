// Composite reads a value of type record, which is what a function with several outputs returns. The value
// carries the types of its fields, so the codecs need nothing else. Their names are needed only to bind
// (value).field. As in PostgreSQL, the type's modifier is the number under which those are registered.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "sql/types/array.h"
#include "sql/types/type.h"

namespace spillway::sql {

struct CompositeField {
  friend bool operator==(const CompositeField&, const CompositeField&) = default;

  std::string_view name;  // A literal.
  Type type;
};

// Equal lists give equal types. Any thread may call these two. Lists come only from the declarations of
// functions, never from clients, and so are few enough to be kept for good.
Type composite_type(std::span<const CompositeField> fields);
// Empty unless composite_type() made the type.
std::span<const CompositeField> fields_of(Type type);

class Composite {
 public:
  explicit Composite(Value value) : parts_(value) {}

  // There is one value for each of fields_of(type).
  static Value pack(Type type, std::span<const Value> values, Arena& arena);

  size_t size() const { return parts_.size() / 2; }
  Type type_of(size_t field) const;
  Value operator[](size_t field) const { return parts_[2 * field + 1]; }

 private:
  Array parts_;  // For each field, the OID of its type and then its value.
};

}  // namespace spillway::sql
