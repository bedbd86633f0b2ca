// The likes of nextval, concat and count are in no list of routines, but a user's function may overload them.
#pragma once

#include <string_view>

#include "sql/expression/binding/routine.h"

namespace spillway::sql {

// Their parameters in PostgreSQL, only for a choice between them and a user's functions.
Routines stand_ins_for(std::string_view name, Expressions arguments);

}  // namespace spillway::sql
