// Before 0.5.0, stored SQL kept a name where it now keeps an id (catalog/references.h): in a literal of regtype,
// regproc or regnamespace, and in one that no cast marks as a name. Each use looked the name up anew, so after a
// rename it failed or meant another object.
//   NU1. Each such name becomes the id of what it means at the upgrade, in the schema of its definition or
//        in `public`. The search path under which it was written was never stored.
//   NU2. A name that means nothing there stays as it is. So does one that means an object in each of the two,
//        since a wrong guess would, for example, make a default draw its ids from another sequence.
//        And so does one that has no id to stand for it: a role's, an array type's, or one in an array literal.
//   NU3. From then on, using a name that has stayed is an error if it means a user's object
//        (catalog/unbound_names.h).
#pragma once

#include "sql/repair/rebuild.h"

namespace spillway::sql {

// It may be repeated.
Status replace_names_by_ids(const RebuildTools& tools);

}  // namespace spillway::sql
