// Calls of the aggregates that CREATE AGGREGATE makes. array_agg collects a group's inputs, and so takes care
// of DISTINCT, ORDER BY, FILTER, windows and spilling. The aggregate's own functions then run over that
// array.
#pragma once

#include "sql/catalog/stored_function.h"
#include "sql/planner/clause.h"

namespace spillway::sql {

enum class AggregatePart : uint8_t { step, finish };

// A call of that function, over a frame of the state and then the arguments. The aggregate is not
// polymorphic.
const Expression* bind_aggregate_part(const StoredFunction& aggregate, AggregatePart part,
                                      const ast::ObjectName& function, ParseTree::Origin origin,
                                      Planner& outer);

// Null unless the name is that of such an aggregate.
const Expression* bind_stored_aggregate(const ast::FunctionCall& call,
                                        absl::FunctionRef<const Expression*(const ast::Expr&)> bind,
                                        Planner& planner);

}  // namespace spillway::sql
