// Access control lists as the catalog shows them: arrays of texts such as "till=a*r/spillway". PostgreSQL has
// the type aclitem for those.
#pragma once

#include "sql/catalog/acl.h"
#include "sql/expression/binding/routine.h"

namespace spillway::sql::system {

class RowWriter;

// The grants on the whole object, or on one column. NULL if they have never been changed.
Value shown_acl(const Acl& acl, Arena& arena, int16_t column = 0);

void fill_default_acls(RowWriter& writer);
// acldefault and aclexplode.
Routines acl_routines();

}  // namespace spillway::sql::system
