#include "cli/node/systemd.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstddef>
#include <cstdlib>
#include <string_view>

namespace spillway::cli {

bool runs_under_systemd() { return std::getenv("NOTIFY_SOCKET") != nullptr; }

// The protocol is one datagram (sd_notify(3)), which is not worth libsystemd and the libraries that it needs.
void tell_systemd_of_start() {
  const char* const path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = std::string_view(path).copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';

  constexpr std::string_view message = "READY=1";
  const int sender = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  sendto(sender, message.data(), message.size(), 0, reinterpret_cast<const sockaddr*>(&address),
         offsetof(sockaddr_un, sun_path) + length);
  close(sender);
}

}  // namespace spillway::cli
