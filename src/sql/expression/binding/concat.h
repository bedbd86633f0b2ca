#pragma once

#include <string_view>

#include "sql/expression/binding/binder.h"

namespace spillway::sql {

// concat and concat_ws take any number of values of any type, and skip NULLs, so they are no
// Routines. Null for any other name, or too few arguments.
const Expression* make_concat(std::string_view name, Expressions arguments, Binder& binder);

}  // namespace spillway::sql
