// The functions that need the session or the catalog, and so are not among the built-in ones.
#pragma once

#include <string_view>

#include "sql/expression/binding/routine.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

// Null if there is none with this name and number of arguments.
const Expression* bind_session_function(std::string_view name, Expressions arguments, Planner& planner);

// The only function of the catalog that the condition of a trigger may call.
const Routine& trigger_depth_routine();

}  // namespace spillway::sql
