#include "storage/repair/peers.h"

#include <algorithm>
#include <utility>

namespace spillway::storage {
namespace {

// Long against the time that a hung peer costs.
constexpr io::Duration grudge = std::chrono::seconds(30);

}  // namespace

Peers::Vet Peers::only_of(log::Lineage lineage) {
  return [lineage = std::move(lineage)](const log::TimelinePoint& point) {
    return lineage.includes(point) ? Status() : error(Code::unavailable, "its pages are of another history");
  };
}

Status Peers::ask_any(std::vector<io::Address> addresses, Request request) {
  if (addresses.empty()) return error(Code::unavailable, "no other storage node is known");
  std::ranges::rotate(addresses, addresses.begin() + static_cast<ptrdiff_t>(++turn_ % addresses.size()));
  while (true) {
    const auto best = std::ranges::min_element(addresses, {}, [this](const io::Address& address) {
      const Peer& peer = peers_[address];
      return std::pair(io::now() < peer.asked_last_until, peer.requests);
    });
    Status status = ask(*best, request);
    addresses.erase(best);
    if (status.ok() || status.is(Code::cancelled) || addresses.empty()) return status;
  }
}

Status Peers::ask(const io::Address& address, Request request) {
  Peer& peer = peers_[address];
  ++peer.requests;
  const Status status = try_request(address, peer, request);
  --peer.requests;
  if (!status.ok()) {
    peer.asked_last_until = io::after(status.is(Code::timed_out) ? grudge : io::Duration());
    // If the node has restarted, each of its other links would fail a request too. Closing one suspends.
    std::exchange(peer.idle_links, {}).clear();
  }
  return status.with_context(address.to_string());
}

Status Peers::try_request(const io::Address& address, Peer& peer, Request request) {
  ASSIGN_OR_RETURN(PeerLink link, take_link(address, peer));
  RETURN_IF_ERROR(request(link));
  peer.idle_links.push_back(std::move(link));
  return {};
}

Result<PeerLink> Peers::take_link(const io::Address& address, Peer& peer) {
  if (peer.idle_links.empty()) return PeerLink::connect(environment_, address, cluster_, vet_);
  PeerLink link = std::move(peer.idle_links.back());
  peer.idle_links.pop_back();
  return link;
}

}  // namespace spillway::storage
