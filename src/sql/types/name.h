#pragma once

#include <cstddef>

namespace spillway::sql {

// Of a table, an index, a user or an application, as in PostgreSQL.
inline constexpr size_t max_name_bytes = 63;

}  // namespace spillway::sql
