// The nodes that do not simply pass NULL on: three-valued logic, tests and choices. Their arguments
// must already have the right types.
#pragma once

#include "sql/expression/expression.h"

namespace spillway::sql {

// logical_and or logical_or, of any number of conditions. Those of the same kind are flattened into it.
const Expression* make_connective(ExpressionKind kind, Expressions conditions, Arena& arena);
const Expression* make_not(const Expression* condition, Arena& arena);

// is_null or is_not_null.
const Expression* make_null_test(ExpressionKind kind, const Expression* operand, Arena& arena);
// IS TRUE or IS FALSE.
const Expression* make_truth_test(bool truth, const Expression* condition, Arena& arena);

const Expression* make_case(Type type, Expressions branches, Arena& arena);
// NULL unless the condition holds, which a null one always does.
const Expression* make_only_if(const Expression* condition, const Expression* value, Arena& arena);
const Expression* make_coalesce(Type type, Expressions choices, Arena& arena);

}  // namespace spillway::sql
