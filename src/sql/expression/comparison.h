// The nodes that compare values. Their arguments must already be ordered alike (E3).
#pragma once

#include <optional>
#include <string_view>

#include "sql/expression/expression.h"

namespace spillway::sql {

std::optional<Comparison> comparison_with_symbol(std::string_view symbol);

const Expression* make_comparison(Comparison comparison, const Expression* left, const Expression* right,
                                  Arena& arena);
// any or all.
const Expression* make_quantified(ExpressionKind kind, Comparison comparison, const Expression* left,
                                  const Expression* array, Arena& arena);
// The same for an operator such as LIKE. `test` reads the left side as column 0, and an element as column 1.
const Expression* make_quantified_test(ExpressionKind kind, const Expression* test, const Expression* left,
                                       const Expression* array, Arena& arena);
const Expression* make_is_distinct(const Expression* left, const Expression* right, Arena& arena);

enum class Extreme : uint8_t { least, greatest };
const Expression* make_extreme(Extreme extreme, Type type, Expressions choices, Arena& arena);

}  // namespace spillway::sql
