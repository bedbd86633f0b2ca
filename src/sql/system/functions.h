// The functions that describe the catalog, such as format_type and pg_get_indexdef.
#pragma once

#include "sql/expression/binding/routine.h"

namespace spillway::sql::system {

Routines description_routines();
Routines information_schema_routines();

}  // namespace spillway::sql::system
