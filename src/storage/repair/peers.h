// Peers holds a page store's links to the others, for one task.
//   E1. The peers take turns, so that they share the load.
//   E2. A peer that hangs costs one timeout, and is asked last for a while.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <vector>

#include "storage/client/peer_link.h"

namespace spillway::storage {

class Peers {
 public:
  using Request = absl::FunctionRef<Status(PeerLink&)>;

  Peers(io::Environment& environment, ClusterId cluster, size_t first_turn = 0)
      : environment_(environment), cluster_(cluster), turn_(first_turn) {}

  // Tries one after the other, until the request succeeds.
  Status ask_any(std::vector<io::Address> addresses, Request request);
  Status ask(const io::Address& address, Request request);
  void hang_up() { peers_.clear(); }

 private:
  struct Peer {
    std::optional<PeerLink> link;
    io::Instant asked_last_until;
  };

  Status try_request(const io::Address& address, Request request);

  io::Environment& environment_;
  const ClusterId cluster_;
  std::map<io::Address, Peer> peers_;
  size_t turn_;
};

}  // namespace spillway::storage
