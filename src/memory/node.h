// Node is a memory node: a Service behind a port. It has no disk, so it starts with what is in its segment, and stops by
// being destroyed. One worker is all that it needs. Any thread may call it.
#pragma once

#include <functional>
#include <memory>

#include "base/latch.h"
#include "base/metrics.h"
#include "io/channel/channel_server.h"
#include "memory/service.h"
#include "page/transfer/sender.h"

namespace spillway::memory {

struct NodeOptions {
  io::Address listen;
  ClusterId cluster{};
  uint64_t capacity_bytes = 0;
  // Gives the memory for its pages, with whatever an earlier node has left there. Without it they are private.
  std::function<std::shared_ptr<Segment>(size_t bytes)> open_segment;
  Compression compression = Compression::when_full;
};

class Node {
 public:
  static Result<std::unique_ptr<Node>> start(io::Environment& environment, const NodeOptions& options);

  // Before a planned stop. It returns when its owner has moved its pages to the other nodes, or has stopped
  // doing so, as it does if they lack room.
  void hand_over();

  io::Address address() const { return server_->address(); }
  io::ChannelServer& server() const { return *server_; }
  Occupancy occupancy() const;
  void report(MetricsVisitor& visitor) const;

 private:
  struct Primary {
    Epoch epoch;
    log::TimelineId timeline;
    bool is_guest = false;
  };

  Node(io::Environment& environment, const NodeOptions& options, std::shared_ptr<Segment> segment,
       std::unique_ptr<io::ChannelServer> server);

  void serve_primary(io::Channel& channel);
  Result<Primary> greet(io::Channel& channel);
  Status serve_requests(io::Channel& channel);
  Status take_deliveries(io::Channel& source);
  Status read_images(std::span<const page::WantedPage> pages, page::Images& images);
  void release_empty_slots();
  void populate_ahead_of_deliveries(io::Environment& environment);
  void give_way_to_fetches(size_t pages_done);

  mutable Latch latch_;
  Service service_;
  const io::Instant started_ = io::now();
  io::Instant last_served_;              // A primary, of the newest epoch.
  std::vector<io::Channel*> primaries_;  // Oldest first. Only worker 0 uses it.
  io::Mutex background_turn_;
  io::Wakeup has_delivery_;
  page::PageSender sender_;
  const std::unique_ptr<io::ChannelServer> server_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::memory
