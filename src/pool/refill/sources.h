// Sources are the nodes of one kind that a refill gives its orders to: the stores, or the memory nodes
// that hand pages on. Its callers share one worker.
//   SO1. A source has a bounded number of orders at a time, each on a connection of its own. So each
//        works as fast as it can, and one that is slow or frozen soon gets no more.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "io/tasks/signal.h"
#include "page/transfer/protocol.h"

namespace spillway::pool {

class Sources {
 public:
  Sources(io::Environment& environment, ClusterId cluster, io::Service service)
      : environment_(environment), cluster_(cluster), service_(service) {}

  // Waits until one of them can take another order, and reserves that. It prefers the least busy of those
  // that have not failed lately.
  Result<io::Address> reserve(std::span<const io::Address> candidates, io::Deadline deadline);
  void release(const io::Address& address);

  // Under a reservation.
  Status give_order(const io::Address& address, const page::TransferOrder& order);

 private:
  struct Source {
    size_t reserved = 0;
    io::Instant avoided_until;
    std::vector<std::unique_ptr<io::Channel>> idle_channels;
  };

  Result<std::unique_ptr<io::Channel>> take_channel(const io::Address& address);

  io::Environment& environment_;
  const ClusterId cluster_;
  const io::Service service_;
  std::map<io::Address, Source> sources_;
  io::Signal released_;
};

}  // namespace spillway::pool
