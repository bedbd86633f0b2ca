// pg_current_wal_lsn and its kin, by which monitoring tools follow the log.
#pragma once

#include "sql/system/functions.h"

namespace spillway::sql::system {

Routines log_position_routines();

}  // namespace spillway::sql::system
