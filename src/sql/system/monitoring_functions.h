// What monitoring tools ask about the server: since when it runs, and how far its log has come.
#pragma once

#include "sql/system/functions.h"

namespace spillway::sql::system {

Routines monitoring_routines();

}  // namespace spillway::sql::system
