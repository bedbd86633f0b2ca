// The values of the types that CREATE TYPE ... AS ENUM makes (journal/types-for-schemas.md).
//   EN1. A value holds its label and its rank, so it is printed, compared and indexed without the catalog.
//   EN2. A label keeps its rank for good. A new one gets a rank between those of its neighbours.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/types/composite.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace spillway::sql {

struct EnumLabel {
  int64_t rank = 0;
  std::string text;
};

// What a label in the text of a statement stood for.
struct EnumLiteral {
  Type type;
  EnumLabel label;
};

class EnumValue {
 public:
  explicit EnumValue(Value value) : bytes_(value.bytes()) {}
  static Value pack(const EnumLabel& label, Arena& arena);

  int64_t rank() const;
  std::string_view label() const { return bytes_.substr(std::min(bytes_.size(), sizeof(int64_t))); }

 private:
  std::string_view bytes_;
};

// What reading a value needs from the catalog.
class EnumCatalog {
 public:
  struct Definition {
    std::string_view name;
    std::span<const EnumLabel> labels;  // In their order.
  };

  virtual ~EnumCatalog() = default;
  // Fails with 42704 if the type has been dropped.
  virtual Definition enum_of(Type type) const = 0;
  // Null if the text stands for none.
  const EnumLabel* find_label(Type type, std::string_view text) const;
  // The same for a literal of a statement, which may have been prepared before a value was renamed.
  virtual const EnumLabel* find_literal(Type type, std::string_view text) const {
    return find_label(type, text);
  }
  // Of a record. Empty if its type does not tell them.
  virtual std::vector<CompositeField> row_fields(Type type) const = 0;
};

}  // namespace spillway::sql
