#include "io/network.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>

#include "io/detour.h"

namespace spillway::io {

Result<Address> Address::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon == std::string_view::npos || colon == 0 ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return error(Code::invalid_argument, "\"{}\" is not an address: expected HOST:PORT", text);
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return Address{std::string(host), static_cast<uint16_t>(port)};
}

std::string Address::to_string() const {
  return (host.find(':') == std::string::npos ? host : "[" + host + "]") + ":" + std::to_string(port);
}

bool Address::is_loopback() const {
  in_addr ipv4{};
  if (inet_pton(AF_INET, host.c_str(), &ipv4) == 1) return ntohl(ipv4.s_addr) >> 24 == IN_LOOPBACKNET;
  in6_addr ipv6{};
  if (inet_pton(AF_INET6, host.c_str(), &ipv6) != 1) return host == "localhost";
  return IN6_IS_ADDR_LOOPBACK(&ipv6) || (IN6_IS_ADDR_V4MAPPED(&ipv6) && ipv6.s6_addr[12] == IN_LOOPBACKNET);
}

Status Socket::read_exactly(std::span<char> buffer, Deadline deadline) {
  while (!buffer.empty()) {
    ASSIGN_OR_RETURN(const size_t count, read_some(buffer, deadline));
    buffer = buffer.subspan(count);
  }
  return {};
}

Network::Network() : detour_(std::make_unique<Detour>()) {}

Network::~Network() = default;

}  // namespace spillway::io
