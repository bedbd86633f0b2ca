// Opens connections to whichever host of a connection string takes them. Any thread may call it.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "load_generator/connection.h"
#include "load_generator/scram_client.h"

namespace spillway::bench {

// What is used of a libpq connection string or URI: host, port, user, dbname, password, sslmode and
// sslrootcert. A host that begins with a slash is the directory of a Unix socket.
struct Dsn {
  static Result<Dsn> parse(const std::string& text);

  std::vector<io::Address> hosts;
  std::string user;
  std::string database;
  std::string password;
  std::optional<io::TlsContext> tls;
  bool requires_tls = false;
};

class Connector {
 public:
  struct Link {
    Connection connection;
    size_t host = 0;
  };

  Connector(io::Network& network, Dsn dsn) : network_(network), dsn_(std::move(dsn)), scram_(dsn_.password) {}

  // Tries each host once, for `timeout` each. It begins with the one that last took a login, unless that is
  // `suspect`. It fails as invalid_argument or not_permitted if trying again will not help.
  Result<Link> connect(io::Duration timeout, std::optional<size_t> suspect = std::nullopt);

  // Only a primary takes logins. So once another host has, a pool need not wait for each of its idle
  // connections to time out.
  bool is_outdated(const Link& link) const { return link.host != leader_.load(std::memory_order_relaxed); }

 private:
  Result<Connection> log_in(const io::Address& address, io::Deadline deadline);

  io::Network& network_;
  const Dsn dsn_;
  ScramClient scram_;
  std::atomic<size_t> leader_ = 0;
};

inline bool is_lasting(const Status& failure) {
  return failure.is(Code::invalid_argument) || failure.is(Code::not_permitted);
}

}  // namespace spillway::bench
