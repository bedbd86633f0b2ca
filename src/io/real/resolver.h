// Resolver turns host names into addresses. Any thread may call it.
//   RS1. Only the first use of a name waits for the name server. Later ones get the last answer at once, and
//        have it refreshed aside. So a slow or dead name server delays no failover.
//   RS2. A lookup goes on when its caller has given up, and serves the next.
//   RS3. Lookups run on a few threads of their own, which start when needed. One that cannot start is an
//        error for its caller, not the end of the process.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/real/socket_address.h"

namespace spillway::io {

class Resolver {
 public:
  // Blocks. It fails as not_found if there is no such name, and as unavailable if nobody could tell.
  using LookUp = std::function<Result<std::vector<SocketAddress>>(const std::string& host)>;

  static constexpr Duration refresh_interval = std::chrono::seconds(1);
  static constexpr size_t max_threads = 8;

  explicit Resolver(LookUp look_up = look_up_host);

  // At least one. IPv4 comes first, so that a listener and its callers agree on what a name means.
  Result<std::vector<SocketAddress>> resolve(const Address& address, Deadline deadline);
  // Later calls of resolve() put this address of the host last.
  void note_failure(const std::string& host, const SocketAddress& address);

  // Names a recent lookup that was slow or got no answer. Empty if there was none.
  std::string trouble() const;

 private:
  struct Shared;

  const std::shared_ptr<Shared> shared_;  // With the threads, for which nobody waits.
};

}  // namespace spillway::io
