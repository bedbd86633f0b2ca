#include "gateway/farewell.h"

#include "base/check.h"
#include "pgwire/wire/replies.h"

namespace spillway::gateway {
namespace {

namespace sqlstate = sql::sqlstate;

sql::SqlError error_for(Farewell farewell) {
  switch (farewell) {
    case Farewell::too_many_clients:
      return {sqlstate::too_many_connections, "too many clients for this gateway"};
    case Farewell::login_interrupted:
      return {sqlstate::cannot_connect_now, "the gateway has lost the primary during the login"};
    case Farewell::no_primary:
      return {sqlstate::admin_shutdown, "terminating connection because the gateway finds no primary"};
    case Farewell::session_lost:
      return {sqlstate::admin_shutdown, "terminating connection because its session cannot be resumed"};
    case Farewell::stopping:
      return {sqlstate::admin_shutdown, "terminating connection because the gateway is stopping"};
  }
  UNREACHABLE();
}

std::string spell_fatal(const sql::SqlError& error) {
  pgwire::Replies replies;
  replies.report(pgwire::Severity::fatal, error);
  return std::string(replies.bytes());
}

}  // namespace

std::string spell(Farewell farewell, ClientState client) {
  sql::SqlError error = error_for(farewell);
  if (client == ClientState::logging_in && error.state == sqlstate::admin_shutdown) {
    error.state = sqlstate::cannot_connect_now;  // Only then does libpq try the next host in its list.
  } else if (client == ClientState::in_doubt) {
    error.state = sqlstate::transaction_resolution_unknown;
    error.detail = "A request that has not been answered may or may not have committed.";
  }
  return spell_fatal(error);
}

std::string spell_protocol_violation(std::string_view reason) {
  return spell_fatal({sqlstate::protocol_violation, std::string(reason)});
}

void turn_away(Shared& shared, io::Socket& socket, Bytes last_message) {
  shared.refusals.add();
  socket.write(last_message, io::after(shared.options.login_timeout)).ignore();
}

}  // namespace spillway::gateway
