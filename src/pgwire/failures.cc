#include "pgwire/failures.h"

namespace spillway::pgwire {

namespace sqlstate = sql::sqlstate;

sql::Failure malformed(std::string_view message_name) {
  return failure(sqlstate::kProtocolViolation, "malformed {} message", message_name);
}

sql::Failure link_failure(const Status& status) {
  switch (status.code()) {
    case Code::cancelled:
      return failure(sqlstate::kAdminShutdown, "terminating connection because this node no longer leads");
    case Code::invalid_argument:
      return failure(sqlstate::kProtocolViolation, "{}", status.message());
    case Code::too_large:
      return failure(sqlstate::kProgramLimitExceeded, "{}", status.message());
    case Code::overloaded:
      return failure(sqlstate::kOutOfMemory, "{}", status.message());
    default:
      return failure(sqlstate::kConnectionFailure, "{}", status.message());
  }
}

}  // namespace spillway::pgwire
