// What pg_cancel_backend and pg_terminate_backend do to a session, which may be a gateway's.
//   SG1. The answer true waits until the next primary is sure to know of the signal (activity/stops.h).
//   SG2. A gateway that misses the answer does not have the signal sent again, when it could hit another statement.
#pragma once

#include <cstdint>

namespace spillway::sql {
class Execution;
}

namespace spillway::sql::system {

enum class Signal : uint8_t { cancel, terminate };

// False, with a warning, if there is no such session, or its gateway might bring it back.
bool send_signal(const Execution& execution, int32_t backend_id, Signal signal);

}  // namespace spillway::sql::system
