// PageSender is the source of transfers: it takes a primary's orders, and sends the pages to the memory
// nodes that they name. Page stores and memory nodes both have one. Its tasks share one worker.
//   X1. Every order gets a report in bounded time, whatever its destination does.
//   X2. It holds one batch of pages for each connection from a primary, and nothing once those are gone.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/metrics.h"
#include "io/channel/channel_server.h"
#include "io/tasks/sync.h"
#include "page/transfer/protocol.h"

namespace spillway::page {

// The images of one batch. Their memory serves the next, since a node gives what it frees back to the kernel
// at once. Faulting it in again was half of what a page cost its source.
class Images {
 public:
  struct Image {
    Origin origin;
    std::string bytes;
  };

  // An empty one, which lasts until the next call. `origin` must cover the page that is put there.
  std::string& add(const Origin& origin) {
    if (count_ == buffers_.size()) buffers_.emplace_back();
    Image& image = buffers_[count_++];
    image.origin = origin;
    image.bytes.clear();
    return image.bytes;
  }
  void remove_last() { --count_; }
  void clear() { count_ = 0; }
  std::span<const Image> all() const { return {buffers_.data(), count_}; }

 private:
  std::vector<Image> buffers_;
  size_t count_ = 0;
};

class PageSender {
 public:
  // Adds an image of each page to `images`, in any order. Leaving out a page that the source has no
  // sound copy of is no error. After an error, the images so far are still sent.
  using ReadImages =
      std::function<Status(std::span<const WantedPage> pages, io::Deadline deadline, Images& images)>;

  PageSender(io::Environment& environment, ClusterId cluster, ReadImages read)
      : environment_(environment), cluster_(cluster), read_(std::move(read)) {}

  // The server must stop before the sender goes.
  void serve(io::ChannelServer& server, io::Service service, size_t worker);

  uint64_t pages_sent() const { return pages_sent_.value(); }

 private:
  // A batch waits for its receipt, so one connection alone would move 32 pages in each round trip.
  static constexpr size_t connections_per_destination = 3;

  struct Destination {
    io::Semaphore connections{connections_per_destination};
    std::vector<std::unique_ptr<io::Channel>> idle_channels;
  };

  Status take_orders(io::Channel& primary);
  Status carry_out(const TransferOrder& order, Images& images);
  Status deliver(const TransferOrder& order, std::span<const Images::Image> images);

  io::Environment& environment_;
  const ClusterId cluster_;
  const ReadImages read_;
  size_t primaries_ = 0;  // Connections, that is.
  std::map<io::Address, Destination> destinations_;
  Counter pages_sent_;
};

}  // namespace spillway::page
