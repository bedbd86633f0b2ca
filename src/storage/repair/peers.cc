#include "storage/repair/peers.h"

#include <algorithm>

namespace spillway::storage {
namespace {

// Long against the time that a hung peer costs.
constexpr io::Duration grudge = std::chrono::seconds(30);

}  // namespace

Status Peers::ask_any(std::vector<io::Address> addresses, Request request) {
  if (addresses.empty()) return error(Code::unavailable, "no other storage node is known");
  std::ranges::rotate(addresses, addresses.begin() + static_cast<ptrdiff_t>(++turn_ % addresses.size()));
  std::ranges::partition(
      addresses, [&](const io::Address& address) { return io::now() >= peers_[address].asked_last_until; });
  Status status;
  for (const io::Address& address : addresses) {
    status = ask(address, request);
    if (status.ok() || status.is(Code::cancelled)) break;
  }
  return status;
}

Status Peers::ask(const io::Address& address, Request request) {
  const Status status = try_request(address, request);
  if (!status.ok()) {
    peers_[address] = {.asked_last_until = io::after(status.is(Code::timed_out) ? grudge : io::Duration())};
  }
  return status.with_context(address.to_string());
}

Status Peers::try_request(const io::Address& address, Request request) {
  std::optional<PeerLink>& link = peers_[address].link;
  if (!link) {
    ASSIGN_OR_RETURN(link, PeerLink::connect(environment_, address, cluster_));
  }
  return request(*link);
}

}  // namespace spillway::storage
