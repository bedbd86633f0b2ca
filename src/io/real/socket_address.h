// Addresses as the kernel wants them.
#pragma once

#include <sys/socket.h>

#include "io/network.h"

namespace spillway::io {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  sockaddr* raw() { return reinterpret_cast<sockaddr*>(&storage); }
  int family() const { return storage.ss_family; }
  Address to_address() const;
};

// Suspends only for a host name, which is looked up on a thread of its own: a name server that does
// not answer must not stop a worker.
Result<SocketAddress> resolve(const Address& address, Deadline deadline);

}  // namespace spillway::io
