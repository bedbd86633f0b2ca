// Server speaks version 3 of PostgreSQL's protocol (docs/reference/client-protocol.md), one task for each
// connection. It starts as a standby. Any task may call it, but only one at a time.
//   W1. No byte that depends on the database is sent before its session has confirmed it (R5, R6).
//   W2. A commit of unknown fate ends the connection; it is never reported as rolled back.
//   W3. A standby answers 57P03, on which libpq and JDBC try the next host of their list.
//   W4. Whatever one client sends or fails to send, the others do not notice.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/metrics.h"
#include "base/status.h"
#include "io/environment.h"
#include "pgwire/wire/options.h"

namespace spillway::io {
class ChannelServer;
}

namespace spillway::sql {
class Engine;
}

namespace spillway::pgwire {

class Server {
 public:
  static Result<std::unique_ptr<Server>> start(io::Environment& environment, ServerOptions options);
  ~Server();  // Stands by first.

  // Takes clients from gateways too, in every later term. Stop `channels` before this is destroyed.
  void serve_gateways(io::ChannelServer& channels);

  // Lets clients in. `engine` must live until stand_by() has returned.
  void lead(sql::Engine& engine);
  // Before a planned stand_by(). The clients of gateways begin no more transactions, and it waits a second at most
  // for those that are open (N16). It may be called beside the other methods.
  void drain_gateways();
  // Turns new clients away and tells every session to end, rolling back what is open. Then it calls
  // `before_waiting`, and returns when no session uses the engine any more.
  void stand_by(const std::function<void()>& before_waiting = {});

  // While an engine is expected, a client that finds none waits a second before it is turned away. From any
  // thread.
  void expect_engine(bool is_expected);

  io::Address address() const;
  void report(MetricsVisitor& visitor) const;  // From any thread.
  // What overload has done to clients in the last seconds, as the rest of a sentence about this node. Usually empty.
  // From any thread.
  std::string trouble() const;

 private:
  struct Parts;
  explicit Server(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace spillway::pgwire
