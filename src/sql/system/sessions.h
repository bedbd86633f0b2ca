// What the catalog shows of the sessions and their locks, and the functions that stop a session. As in
// PostgreSQL:
//   - Everybody sees who is logged in, and all locks. What a session does is seen by its own user, by members
//   of
//     pg_read_all_stats or pg_monitor, and by the administrator.
//   - A session is stopped by its own user or by the administrator, and unless it is the administrator's, by
//   members
//     of pg_signal_backend.
#pragma once

#include "sql/system/functions.h"

namespace spillway::sql::system {

class RowWriter;

// In place of the text of another user's statement.
inline constexpr std::string_view hidden_statement = "<insufficient privilege>";

void fill_activity(RowWriter& writer);
void fill_locks(RowWriter& writer);

Routines session_control_routines();

}  // namespace spillway::sql::system
