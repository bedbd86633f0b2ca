// Peer is what a session needs of the way to its client, apart from the messages. Any thread may call it, and
// no call waits.
#pragma once

#include <string>
#include <tuple>

#include "io/network.h"

namespace spillway::sql {

// Offsets in the bytes of a gateway's client.
struct RequestSpan {
  uint64_t begin = 0;
  uint64_t end = 0;

  static auto fields(auto& r) { return std::tie(r.begin, r.end); }
};

class Peer {
 public:
  virtual ~Peer() = default;

  virtual io::Address address() const = 0;
  // The machine that has to reach this node: the client's own, or its gateway's.
  virtual std::string nearest_host() const = 0;
  // Whether the client has closed its end, or is known to be dead, even if some of its bytes are still unread.
  virtual bool has_gone() const = 0;
  // As io::Socket::probe_peer() and stop_probing().
  virtual io::Silence probe() = 0;
  virtual void stop_probing() = 0;
  // Ends a wait for the client's next message, and keeps later ones from waiting. Replies go on.
  virtual void stop_listening() = 0;
  // The same for replies too. What has been sent is still delivered.
  virtual void hang_up() = 0;
  // From the request that is being served to the end of what has been read. Empty for a direct client.
  virtual RequestSpan request_under_way() const { return {}; }
};

}  // namespace spillway::sql
