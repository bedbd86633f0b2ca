// Before 0.5.0, stored SQL kept a name where it now keeps an id (catalog/references.h): in a literal of regtype,
// regproc or regnamespace, and in one that no cast marks as a name. Each use looked the name up anew, so after a
// rename it failed or meant another object.
//   NU1. Each such name becomes the id of what it means at the upgrade, in the schema of its definition or
//        in `public`. The search path under which it was written was never stored.
//   NU2. A name that means nothing there stays as it is. So does one that means an object in each of the two,
//        since a wrong guess would, for example, make a default draw its ids from another sequence.
#pragma once

#include "sql/repair/rebuild.h"

namespace spillway::sql {

// It may be repeated.
Status replace_names_by_ids(const RebuildTools& tools);

}  // namespace spillway::sql
