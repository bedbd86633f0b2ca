// JDBC sends its machine's time zone at login, so a standby without the zones' files would take over and
// then refuse its clients.
#pragma once

#include "base/status.h"

namespace spillway::cli {

// Sets TZDIR to the files of the release archive if the system has none. Only before threads start.
Status find_time_zones();

}  // namespace spillway::cli
