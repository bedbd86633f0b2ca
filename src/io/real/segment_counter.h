// SegmentCounter adds up what the kernel has sent and lost on the connections that a node has made. Any thread
// may call it.
#pragma once

#include <map>
#include <mutex>

#include "io/network.h"
#include "io/real/descriptor.h"

namespace spillway::io {

class SegmentCounter {
 public:
  // The socket must be removed before it is closed.
  void add(const Descriptor& socket, const Address& peer);
  void remove(const Descriptor& socket);
  // As Network::take_segment_counts().
  std::map<Address, SegmentCounts> take();

 private:
  // The kernel's counters wrap.
  struct Connection {
    Address peer;
    uint32_t sent = 0;
    uint32_t lost = 0;
  };

  void count(int socket, Connection& connection);

  std::mutex mutex_;
  std::map<int, Connection> connections_;
  std::map<Address, SegmentCounts> counts_;
};

}  // namespace spillway::io
