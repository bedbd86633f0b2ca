// A call goes on while others alter a table whose row type it uses, and its next statement sees that change.
#pragma once

#include <span>

#include "sql/catalog/schema.h"
#include "sql/types/arena.h"
#include "sql/types/value.h"

namespace spillway::sql::procedural {

// A value of that type with the fields that `now` gives it. Each field goes with its column's number, by the
// one of the `earlier` schemas that the row was made under. Fails with 40001 if there is none. A value keeps
// its type, so that using it fails if its column has another.
Value with_present_fields(Value row, Type type, std::span<const Schema* const> earlier, const Schema& now,
                          Arena& arena);

// For a result, whose caller finds the fields by their earlier places. Fails with 40001 if one has moved or
// has another type.
void require_same_places(Type type, const Schema& earlier, const Schema& now);

}  // namespace spillway::sql::procedural
