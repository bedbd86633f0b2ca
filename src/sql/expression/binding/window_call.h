// The call of a window function, or of an aggregate with OVER.
#pragma once

#include <optional>
#include <vector>

#include "sql/expression/binding/aggregate.h"
#include "sql/expression/order_key.h"
#include "sql/parser/ast/expressions.h"

namespace spillway::sql {

enum class WindowFunction : uint8_t {
  row_number,
  rank,
  dense_rank,
  percent_rank,
  cume_dist,
  ntile,
  lag,
  lead,
  first_value,
  last_value,
  nth_value,
  aggregate,
};

// Nothing for an aggregate.
std::optional<WindowFunction> window_function_named(std::string_view name);

// One end of a frame.
struct FrameBound {
  const Expression* offset = nullptr;  // Null unless it is PRECEDING or FOLLOWING.
  // For RANGE: the row's key, and that moved by the offset. Both have the same type.
  const Expression* key = nullptr;
  const Expression* limit = nullptr;
};

struct WindowCall {
  std::string_view name;
  WindowFunction function = WindowFunction::aggregate;
  Type type = TypeId::int8;
  std::vector<const Expression*> arguments;  // Of an aggregate: its argument, and then any filter.
  AggregateCall aggregate;
  Domains aggregate_domains = {};
  std::vector<OrderKey> partition;
  std::vector<OrderKey> order;
  ast::WindowFrame frame;
  FrameBound start;
  FrameBound end;
};

}  // namespace spillway::sql
