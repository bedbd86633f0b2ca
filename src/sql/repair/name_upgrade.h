// Before 0.5.0, stored SQL kept a name where it now keeps an id (catalog/references.h): in a literal of regtype,
// regproc or regnamespace, and in one that no cast marks as a name. Each use looked the name up anew, so after a
// rename it failed or meant another object.
//   NU1. Such a name becomes an id if only one namespace of the database has an object that it can mean. The
//        search paths under which it is used were never stored.
//   NU2. Any other stays as it is, since a wrong guess would, for example, make a default draw its ids from
//        another sequence. So does one that has no id to stand for it, as in an array. ddl/unbound_names.h
//        keeps its meaning.
#pragma once

#include <string>
#include <vector>

#include "sql/repair/rebuild.h"

namespace spillway::sql {

// It may be repeated.
Status replace_names_by_ids(const RebuildTools& tools);

// NU2. For `spillway status`, a sentence about each definition that has such a name of a user's object.
Result<std::vector<std::string>> describe_unbound_names(const RebuildTools& tools);

}  // namespace spillway::sql
