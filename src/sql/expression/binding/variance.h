// var_samp, var_pop, stddev_samp and stddev_pop, with the same digits as PostgreSQL gives.
#pragma once

#include <string_view>

#include "sql/expression/binding/aggregate.h"

namespace spillway::sql {

bool is_variance_name(std::string_view name);
// Gives its functions to a call whose name, type and argument are set. Both types are numeric, or both
// float8.
void implement_variance(AggregateCall& call);

}  // namespace spillway::sql
