// Node is a memory node: a Service behind a port. It has no disk, so it starts empty, and stops by
// being destroyed. One worker is all that it needs. Any thread may call it.
#pragma once

#include <memory>

#include "base/latch.h"
#include "base/metrics.h"
#include "io/channel/channel_server.h"
#include "memory/service.h"

namespace spillway::memory {

struct NodeOptions {
  io::Address listen;
  ClusterId cluster{};
  uint64_t capacity_bytes = 0;
};

class Node {
 public:
  static Result<std::unique_ptr<Node>> start(io::Environment& environment, const NodeOptions& options);

  io::Address address() const { return server_->address(); }
  Occupancy occupancy() const;
  void report(MetricsVisitor& visitor) const;

 private:
  Node(Incarnation incarnation, size_t capacity_pages, std::unique_ptr<io::ChannelServer> server);

  void serve_primary(io::Channel& channel);
  Result<Epoch> greet(io::Channel& channel);
  Status serve_requests(io::Channel& channel);

  mutable Latch latch_;
  Service service_;
  io::Instant last_served_;  // A primary, of the newest epoch.
  const std::unique_ptr<io::ChannelServer> server_;
};

}  // namespace spillway::memory
