// NU3 in repair/name_upgrade.h.
#pragma once

#include <string_view>

#include "spillway/database.h"
#include "sql/catalog/schema.h"

namespace spillway::sql {

// For a literal of stored SQL that has been found to name a user's object. Fails with 55000, and tells which
// definitions hold it, unless the upgrade has yet to try to put an id in its place.
void refuse_unbound_name(Database& database, const Schema& schema, std::string_view name);

}  // namespace spillway::sql
