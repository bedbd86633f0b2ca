#pragma once

#include <memory>

#include "sql/executor/keyed_change.h"

namespace spillway::sql {

struct Plan;

// Null if the plan is anything else.
std::shared_ptr<const KeyedChange> keyed_change_of(const Plan& plan);

}  // namespace spillway::sql
