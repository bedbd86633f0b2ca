// The parameters and variables of the function whose statement is being planned. Each is bound as a
// parameter.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/expression/binding/binder.h"

namespace spillway::sql {

class Variables {
 public:
  // Which is meant by a name that both a variable and a column have.
  enum class Precedence : uint8_t { neither, variable, column };

  virtual ~Variables() = default;

  virtual Precedence precedence() const = 0;
  // For variable, label.variable, row.field or label.row.field. Null if there is none. A row that lacks the
  // field fails, unless the name `has_other_meaning`.
  virtual const Expression* find(std::span<const std::string_view> name, bool has_other_meaning,
                                 Arena& arena) = 0;
  // For row.*. Nothing if no row has that name.
  virtual std::optional<std::vector<RowMember>> expand(std::string_view name, Arena& arena) = 0;
};

}  // namespace spillway::sql
