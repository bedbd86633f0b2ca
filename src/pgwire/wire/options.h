#pragma once

#include <chrono>
#include <cstddef>
#include <memory>
#include <string>

#include "base/units.h"
#include "io/network.h"
#include "io/tasks/clock.h"

namespace spillway::pgwire {

class StrandedCallers;

struct ServerOptions {
  io::Address listen;
  std::string reason_when_closed = "this node is a standby";
  std::shared_ptr<StrandedCallers>
      stranded_callers;  // Hears of those who call while it is closed. May be null.

  // Of the administrator, "spillway". Without one, everyone is let in as an administrator, and the
  // server refuses to listen beyond loopback.
  std::string password;

  // Unknown users get salts made from it. Unless all nodes have the same, a failover changes those salts
  // and not the real ones, which gives the real names away. Random if empty.
  std::string decoy_secret;

  // PEM files. They gain that clients can verify the server.
  // Without them, a server that listens beyond loopback offers TLS with a certificate of its own making. They
  // are off because they need an authority. Give them if clients cross a network that others control.
  std::string certificate_file;
  std::string key_file;
  // Lets clients beyond loopback decline TLS, which on every connection cost the main job 10 to 25%
  // (journal/cost-of-monitoring-and-tls.md). It is off because the network can then read and alter their
  // statements. Turn it on if the network is encrypted by other means.
  bool allows_plain_text = false;

  size_t max_connections = 10'000;
  size_t max_message_bytes = 64 * MiB;
  // Shared by all messages that outgrow a connection's own small buffer.
  size_t large_message_budget_bytes = 192 * MiB;
  io::Duration login_timeout = std::chrono::seconds(10);
  // An idle client of a gateway gives up its task and its executor after so long.
  io::Duration time_until_dormant = std::chrono::seconds(1);
  // A client that takes none of its results, or stops in mid-message, is dropped after this long.
  io::Duration stall_timeout = std::chrono::seconds(60);
};

}  // namespace spillway::pgwire
