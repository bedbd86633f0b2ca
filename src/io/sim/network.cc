#include "io/sim/network.h"

namespace spillway::io {

void SimulatedNetwork::cut(const std::string& one, const std::string& other) {
  cut_one_way(one, other);
  cut_one_way(other, one);
}

void SimulatedNetwork::cut_one_way(const std::string& from, const std::string& to) {
  cuts_.emplace(from, to);
}

void SimulatedNetwork::isolate(const std::string& host) { isolated_.insert(host); }

void SimulatedNetwork::heal() {
  cuts_.clear();
  isolated_.clear();
  healed_.notify();
  for (const auto& connection : live_connections()) {
    for (Endpoint& end : connection->ends) end.changed.notify();
  }
}

void SimulatedNetwork::limit_bandwidth(const std::string& host, uint64_t bytes_per_second) {
  if (bytes_per_second > 0) bandwidths_[host] = bytes_per_second;
  if (bytes_per_second > 0 || bandwidths_.erase(host) == 0) return;
  // What has queued up goes on at once.
  for (const auto& connection : live_connections()) {
    if (connection->ends[0].address.host != host && connection->ends[1].address.host != host) continue;
    const Instant soon = timeline_.time() + delay_.most;
    for (Endpoint& end : connection->ends) {
      for (Segment& segment : end.incoming) segment.arrival = std::min(segment.arrival, soon);
      end.wire_is_free_at = {};
      end.changed.notify();
    }
  }
}

void SimulatedNetwork::reset_connections(const std::string& host, const std::string& peer) {
  for (const auto& connection : live_connections()) {
    const auto ends_at = [&](const std::string& name) {
      return connection->ends[0].address.host == name || connection->ends[1].address.host == name;
    };
    if (!ends_at(host) || (!peer.empty() && !ends_at(peer))) continue;
    for (Endpoint& end : connection->ends) {
      end.closed = true;
      end.changed.notify();
    }
  }
}

bool SimulatedNetwork::carries(const std::string& from, const std::string& to) const {
  return from == to || !(isolated_.contains(from) || isolated_.contains(to) ||
                         (!cuts_.empty() && cuts_.contains({from, to})));
}

uint64_t SimulatedNetwork::bandwidth(const std::string& from, const std::string& to) const {
  uint64_t least = 0;
  for (const auto& [host, limit] : bandwidths_) {
    if (from != to && (host == from || host == to) && (least == 0 || limit < least)) least = limit;
  }
  return least;
}

Duration SimulatedNetwork::draw_delay(const std::string& from, const std::string& to) {
  Duration delay = timeline_.draw(delay_);
  for (const auto& [host, extra] : extra_delays_) {
    if (host == from || host == to) delay += timeline_.draw(extra);
  }
  return delay;
}

std::shared_ptr<Connection> SimulatedNetwork::add_connection(const Address& client, const Address& server) {
  std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
  auto connection = std::make_shared<Connection>();
  connection->ends[0].address = client;
  connection->ends[1].address = server;
  connections_.push_back(connection);
  return connection;
}

std::vector<std::shared_ptr<Connection>> SimulatedNetwork::live_connections() {
  std::vector<std::shared_ptr<Connection>> live;
  for (const auto& connection : connections_) {
    if (auto locked = connection.lock()) live.push_back(std::move(locked));
  }
  return live;
}

// Of what the host had sent, only a prefix had left it.
void SimulatedNetwork::power_off(const std::string& host) {
  for (const auto& connection : live_connections()) {
    for (const size_t side : {0, 1}) {
      Endpoint& dying = connection->ends[side];
      Endpoint& peer = connection->ends[1 - side];
      if (dying.address.host != host || dying.closed) continue;
      dying.closed = true;
      peer.incoming.resize(timeline_.random().below(peer.incoming.size() + 1));
      peer.hangup_arrival = timeline_.time() + draw_delay(host, peer.address.host);
      dying.changed.notify();
      peer.changed.notify();
    }
  }
  std::erase_if(listeners_, [&](const auto& listener) {
    const auto& [address, backlog] = listener;
    if (address.host != host) return false;
    backlog->closed = true;
    backlog->changed.notify();
    return true;
  });
}

uint16_t SimulatedNetwork::unused_port() {
  constexpr uint16_t first_ephemeral_port = 32768;
  return first_ephemeral_port + ports_given_++ % first_ephemeral_port;
}

}  // namespace spillway::io
