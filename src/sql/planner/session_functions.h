// The functions that need the session or the catalog, and so are not among the built-in ones.
#pragma once

#include <string_view>

#include "sql/planner/planner.h"

namespace spillway::sql {

// Null if there is none with this name and number of arguments.
const Expression* bind_session_function(std::string_view name, Expressions arguments, Planner& planner);

}  // namespace spillway::sql
