#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "io/network.h"
#include "io/tasks/clock.h"

namespace spillway::gateway {

struct Options {
  ClusterId cluster{};
  std::string name = "gateway";  // For the primary's log.
  // The addresses at which nodes call the database nodes. It is called every so often, on the worker that
  // started the gateway, and must not suspend.
  std::function<std::vector<io::Address>()> databases;

  io::Address listen;
  // If given, it also listens there, on the Unix socket .s.PGSQL.<port>, where libpq looks for one.
  std::string socket_directory;
  // PEM files. Without them, a gateway that listens beyond loopback offers TLS with a certificate of its own
  // making.
  std::string certificate_file;
  std::string key_file;

  size_t max_connections = 10'000;
  // To the primary, from each worker. With zero there are as many as it takes to reach all of the primary's
  // workers. Fewer are busier, and so cheaper, which pays where there are many gateways.
  size_t links_per_worker = 0;
  // For all the unanswered requests that outgrow a connection's own small buffer.
  size_t large_request_budget_bytes = 256 * MiB;

  io::Duration login_timeout = std::chrono::seconds(10);
  // How long a client waits for a primary, before it is closed.
  io::Duration hold_timeout = std::chrono::seconds(60);
  // How long drain() lets clients stay.
  io::Duration drain_timeout = std::chrono::seconds(30);
};

}  // namespace spillway::gateway
