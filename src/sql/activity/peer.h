// Peer is what a session needs of the way to its client, apart from the messages. Any thread may call it, and
// no call waits.
#pragma once

#include <optional>

#include "io/network.h"

namespace spillway::sql {

class Peer {
 public:
  virtual ~Peer() = default;

  virtual io::Address address() const = 0;
  // Of the gateway on whose word the address rests. Empty for a client that has come directly.
  virtual std::string gateway_host() const { return {}; }
  // Whether the client has closed its end, or is known to be dead, even if some of its bytes are still unread.
  virtual bool has_gone() const = 0;
  // As io::Socket::probe_peer() and stop_probing().
  virtual io::Silence probe() = 0;
  virtual void stop_probing() = 0;
  // Ends a wait for the client's next message, and keeps later ones from waiting. Replies go on.
  virtual void stop_listening() = 0;
  // The same for replies too. What has been sent is still delivered.
  virtual void hang_up() = 0;
  // For a gateway's client that is being served: the offset in its bytes from which the work under way would be
  // done again, were the session resumed.
  virtual std::optional<uint64_t> request_under_way() const { return std::nullopt; }
};

}  // namespace spillway::sql
