// MemoryImages gets a storage node's flusher its pages from the memory nodes, as LegoBase does.
//   I1. It takes a copy only if its checksum, id and version are right. Only durable redo reaches a
//       memory node, so that is the page which the flusher would have built.
//   I2. A memory node that is dead or slow delays a flush by a quarter of a second at most.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "cluster/node/role.h"
#include "cluster/registry/registry.h"
#include "io/channel.h"
#include "memory/placement.h"
#include "page/page.h"
#include "storage/flush/image_source.h"

namespace spillway::cluster {

class MemoryImages final : public storage::ImageSource {
 public:
  MemoryImages(io::Environment& environment, const NodeSettings& settings);

  void fetch(std::span<storage::WantedImage> wanted) override;
  void report(MetricsVisitor& visitor) const;

 private:
  using Errands = std::span<storage::WantedImage* const>;

  struct Homes {
    std::vector<memory::Member> members;  // Slot n is member n - 1.
    memory::Placement placement;
  };
  struct IdleChannel {
    io::Address address;
    std::unique_ptr<io::Channel> channel;
    io::Instant since;
  };

  void follow_roster();
  std::shared_ptr<const Homes> homes() const;
  Result<std::unique_ptr<io::Channel>> channel_to(const io::Address& address, io::Deadline deadline);
  Status fetch_from(const io::Address& address, Errands errands, io::Deadline deadline);
  Status exchange(io::Channel& channel, Errands errands, page::Page& scratch, io::Deadline deadline);

  io::Environment& environment_;
  const ClusterId cluster_;
  Registry registry_;
  mutable std::mutex homes_mutex_;
  std::shared_ptr<const Homes> homes_ = std::make_shared<Homes>();
  std::vector<IdleChannel> idle_;

  Counter network_bytes_;
  Counter newer_copies_;
  Counter failures_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
