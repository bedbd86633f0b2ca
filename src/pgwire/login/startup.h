// What a client says first: whether it wants TLS, and then either who it is or whom to cancel.
#pragma once

#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "pgwire/login/greeting.h"
#include "pgwire/wire/link.h"

namespace spillway::pgwire {

struct Startup {
  std::string user;
  std::string database;
  std::vector<std::pair<std::string, std::string>> settings;
  bool is_for_replication = false;
};

// `tls` is null if the server offers none. Nothing beyond these messages is read from the socket.
Result<std::variant<Startup, CancelKey>> read_startup(Link& link, const io::TlsContext* tls,
                                                      io::Deadline deadline);

}  // namespace spillway::pgwire
