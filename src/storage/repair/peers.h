// Peers holds a page store's links to the others. The tasks that call it share one worker.
//   E1. A request goes to the peer that has the fewest of ours under way, and equals take turns. So the peers
//       share the load, and a slow one gets less of it.
//   E2. A peer that hangs costs one timeout, and is asked last for a while.
//   E3. Whoever is going to keep the pages has each peer checked first, and so gets none of another history
//       (PV2).
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "storage/client/peer_link.h"

namespace spillway::storage {

class Peers {
 public:
  using Request = absl::FunctionRef<Status(PeerLink&)>;
  using Vet = PeerLink::Vet;

  Peers(io::Environment& environment, ClusterId cluster, Vet vet = nullptr)
      : environment_(environment), cluster_(cluster), vet_(std::move(vet)) {}

  // For whoever only reads.
  static Vet only_of(log::Lineage lineage);

  // Tries one after the other, until the request succeeds.
  Status ask_any(std::vector<io::Address> addresses, Request request);
  Status ask(const io::Address& address, Request request);
  // No request may be under way.
  void hang_up() { peers_.clear(); }

 private:
  struct Peer {
    std::vector<PeerLink> idle_links;
    size_t requests = 0;
    io::Instant asked_last_until;
  };

  Status try_request(const io::Address& address, Peer& peer, Request request);
  Result<PeerLink> take_link(const io::Address& address, Peer& peer);

  io::Environment& environment_;
  const ClusterId cluster_;
  const Vet vet_;
  std::map<io::Address, Peer> peers_;
  size_t turn_ = 0;
};

}  // namespace spillway::storage
