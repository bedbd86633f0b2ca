#include "pgwire/wire/failures.h"

namespace spillway::pgwire {

namespace sqlstate = sql::sqlstate;

sql::Failure malformed(std::string_view message_name) {
  return failure(sqlstate::protocol_violation, "malformed {} message", message_name);
}

sql::Failure link_failure(const Status& status) {
  switch (status.code()) {
    case Code::cancelled:
      return failure(sqlstate::admin_shutdown, "terminating connection because this node no longer leads");
    case Code::invalid_argument:
      return failure(sqlstate::protocol_violation, "{}", status.message());
    case Code::too_large:
      return failure(sqlstate::program_limit_exceeded, "{}", status.message());
    case Code::overloaded:
      return failure(sqlstate::out_of_memory, "{}", status.message());
    default:
      return failure(sqlstate::connection_failure, "{}", status.message());
  }
}

}  // namespace spillway::pgwire
