// The state that the two ends of a simulated connection share. Its times are the timeline's.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "io/network.h"
#include "io/tasks/signal.h"

namespace spillway::io {

struct Segment {
  Instant arrival;
  std::string bytes;
};

// One end, and what is on its way to it.
struct Endpoint {
  Address address;
  std::deque<Segment> incoming;
  size_t incoming_bytes = 0;
  Instant wire_is_free_at;                // When all that was sent to it has left, if bandwidth is limited.
  std::optional<Instant> hangup_arrival;  // When it learns that the other end has closed.
  bool closed = false;
  Signal changed;
};

struct Connection {
  std::array<Endpoint, 2> ends;  // The client's, then the server's.
};

// Connections that a listener has not yet accepted.
struct Backlog {
  std::deque<std::unique_ptr<Socket>> sockets;
  bool closed = false;
  Signal changed;
};

}  // namespace spillway::io
