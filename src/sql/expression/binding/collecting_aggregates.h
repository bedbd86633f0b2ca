// array_agg, string_agg, the percentiles and their kin, which keep all their inputs, and whose result depends
// on their order.
#pragma once

#include <span>
#include <string_view>

#include "sql/expression/binding/aggregate.h"
#include "sql/expression/order_key.h"

namespace spillway::sql {

bool is_collecting_aggregate(std::string_view name);

// To the executor it is an aggregate like any other. Its one argument is the row's sort key, value and
// delimiter in one string of bytes, and its state is those strings one after another.
AggregateCall resolve_collecting_aggregate(std::string_view name, Expressions arguments,
                                           std::span<const OrderKey> order, bool distinct, Binder& binder);

// For WITHIN GROUP.
bool is_ordered_set_aggregate(std::string_view name);
AggregateCall resolve_ordered_set_aggregate(std::string_view name, Expressions direct_arguments,
                                            std::span<const OrderKey> order, Binder& binder);

}  // namespace spillway::sql
