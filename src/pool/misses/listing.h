// What the primary makes of a memory node's list of its pages. A copy that the directory has no better
// one for is adopted, wherever it is. Any other would only take up room, since no redo follows it there,
// and is dropped. The list is as little trusted as a holder is (D3). Any task may call it.
#pragma once

#include <map>
#include <vector>

#include "memory/remote_tier.h"
#include "pool/eviction/forwarder.h"
#include "pool/misses/versions.h"

namespace spillway::pool {

class Listings {
 public:
  Listings(Directory& directory, Versions& versions, const Forwarder& forwarder, memory::RemoteTier& remote,
           Counters& counters)
      : directory_(directory),
        versions_(versions),
        forwarder_(forwarder),
        remote_(remote),
        counters_(counters) {}

  // No page in use lies beyond Versions::end(). It never suspends, so it sets aside the copies of pages whose
  // versions are not known.
  void reconcile(Bytes listing, memory::Holder node);
  // Learns those versions. This is how a new primary finds the hot part of a database.
  Status reconcile_the_rest(memory::Holder node, io::Environment& environment);

 private:
  // False if the page's version is not known.
  bool try_reconcile(const memory::ListedPage& copy, memory::Holder node);

  Directory& directory_;
  Versions& versions_;
  const Forwarder& forwarder_;
  memory::RemoteTier& remote_;
  Counters& counters_;
  Latch latch_;
  std::map<memory::Holder, std::vector<memory::ListedPage>> set_aside_;
};

}  // namespace spillway::pool
