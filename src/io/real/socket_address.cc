#include "io/real/socket_address.h"

#include <netdb.h>

#include <array>
#include <cstring>
#include <thread>

#include "io/tasks/wakeup.h"

namespace spillway::io {
namespace {

// Prefers IPv4, so that a listener and its callers agree on what a name means.
int look_up(const Address& address, int flags, SocketAddress& result) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int code = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  if (code != 0) return code;
  const addrinfo* chosen = found;
  while (chosen->ai_family != AF_INET && chosen->ai_next != nullptr) chosen = chosen->ai_next;
  std::memcpy(&result.storage, chosen->ai_addr, chosen->ai_addrlen);
  result.size = chosen->ai_addrlen;
  freeaddrinfo(found);
  return 0;
}

}  // namespace

Address SocketAddress::to_address() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(reinterpret_cast<const sockaddr*>(&storage), size, host.data(), host.size(), port.data(),
              port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), static_cast<uint16_t>(std::atoi(port.data()))};
}

Result<SocketAddress> resolve(const Address& address, Deadline deadline) {
  if (SocketAddress numeric; look_up(address, AI_NUMERICHOST, numeric) == 0) return numeric;

  struct Lookup {
    SocketAddress result;
    int code = 0;
    Wakeup finished;
  };
  const auto lookup = std::make_shared<Lookup>();
  // A lookup that is given up ends by the resolver's own time limits.
  std::thread([lookup, address] {
    lookup->code = look_up(address, 0, lookup->result);
    lookup->finished.wake();
  }).detach();
  RETURN_IF_ERROR(lookup->finished.wait(deadline).with_context(fmt::format("looking up {}", address.host)));
  if (lookup->code != 0) {
    return error(Code::unavailable, "looking up {}: {}", address.host, gai_strerror(lookup->code));
  }
  return lookup->result;
}

}  // namespace spillway::io
