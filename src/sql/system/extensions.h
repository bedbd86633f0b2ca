// What the catalog shows of the extensions whose functions are built in.
#pragma once

#include "sql/expression/binding/routine.h"

namespace spillway::sql::system {

class RowWriter;

// pg_stat_statements is always listed, with an OID that pg_dump passes over. The others are listed once a
// definition names one of their functions, since a dump must then create them.
void fill_extensions(RowWriter& writer);

Routines extension_routines();

}  // namespace spillway::sql::system
