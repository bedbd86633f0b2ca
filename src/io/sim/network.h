// The wires between simulated machines, which it knows by name. It behaves as TCP does:
//   - Bytes arrive in order or not at all, in pieces of any size.
//   - A cut link is silent. Nobody is told, and what was sent arrives when the link is healed.
//   - A sender waits once 1 MiB of what it sent is unread.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/network.h"
#include "io/sim/connection.h"
#include "io/sim/timeline.h"

namespace spillway::io {

class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Timeline& timeline) : timeline_(timeline) {}

  void cut(const std::string& one, const std::string& other);
  void cut_one_way(const std::string& from, const std::string& to);
  void isolate(const std::string& host);
  // Ends all cuts and isolations. Delays stay.
  void heal();

  // One way. At first it is 20 to 200 us everywhere.
  void set_delay(Delay delay) { delay_ = delay; }
  // Added to everything that the host sends or receives. Delay{} ends it.
  void slow_down(const std::string& host, Delay extra) { extra_delays_[host] = extra; }
  // Each of the host's connections then carries only so much in each direction. Zero ends the limit.
  void limit_bandwidth(const std::string& host, uint64_t bytes_per_second);

  // At first, one read in ten gives only a part of what has arrived.
  void set_short_reads(bool happen) { has_short_reads_ = happen; }

  bool carries(const std::string& from, const std::string& to) const;

  // Breaks all of the host's connections, losing what is under way.
  // With `peer`, only those to that host.
  void reset_connections(const std::string& host, const std::string& peer = "");

 private:
  friend class NetworkCard;
  friend class SimulatedListener;
  friend class SimulatedSocket;

  // Zero if there is no limit.
  uint64_t bandwidth(const std::string& from, const std::string& to) const;
  Duration draw_delay(const std::string& from, const std::string& to);
  std::shared_ptr<Connection> add_connection(const Address& client, const Address& server);
  std::vector<std::shared_ptr<Connection>> live_connections();
  void power_off(const std::string& host);
  uint16_t unused_port();

  Timeline& timeline_;
  Delay delay_{std::chrono::microseconds(20), std::chrono::microseconds(200)};
  bool has_short_reads_ = true;
  std::map<std::string, Delay> extra_delays_;
  std::map<std::string, uint64_t> bandwidths_;
  std::set<std::pair<std::string, std::string>> cuts_;
  std::set<std::string> isolated_;
  Signal healed_;

  std::map<Address, std::shared_ptr<Backlog>> listeners_;
  std::vector<std::weak_ptr<Connection>> connections_;
  uint32_t ports_given_ = 0;
};

}  // namespace spillway::io
