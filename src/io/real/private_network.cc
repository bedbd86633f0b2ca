#include "io/real/private_network.h"

#include <sys/socket.h>

#include <array>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>

#include "base/latch.h"
#include "io/real/network.h"
#include "io/tasks/wait_queue.h"

namespace spillway::io {
namespace {

class PrivateNetwork final : public Network {
 public:
  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    const std::lock_guard lock(latch_);
    if (!backlogs_.try_emplace(address).second) return error(Code::unavailable, "{} is in use", address);
    return std::make_unique<Port>(*this, address);
  }

  Result<std::unique_ptr<Socket>> connect(const Address& address, Deadline /*deadline*/) override {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
      return error(Code::unavailable, "connecting to {}: {}", address, std::strerror(errno));
    std::unique_ptr<Socket> near_end = adopt_socket(Descriptor(ends[0]), address);
    std::unique_ptr<Socket> far_end = adopt_socket(Descriptor(ends[1]), {address.host, 0});
    const std::lock_guard lock(latch_);
    const auto backlog = backlogs_.find(address);
    if (backlog == backlogs_.end()) return error(Code::unavailable, "nobody listens on {}", address);
    backlog->second.callers.push_back(std::move(far_end));
    backlog->second.acceptors.wake_one();
    return near_end;
  }

 private:
  struct Backlog {
    std::deque<std::unique_ptr<Socket>> callers;
    WaitQueue acceptors;
  };

  class Port final : public Listener {
   public:
    Port(PrivateNetwork& network, Address address) : network_(network), address_(std::move(address)) {}
    ~Port() override {
      const std::lock_guard lock(network_.latch_);
      network_.backlogs_.erase(address_);
    }

    Result<std::unique_ptr<Socket>> accept(Deadline deadline) override {
      std::unique_lock lock(network_.latch_);
      Backlog& backlog = network_.backlogs_.at(address_);
      while (backlog.callers.empty()) RETURN_IF_ERROR(backlog.acceptors.wait(lock, deadline));
      std::unique_ptr<Socket> caller = std::move(backlog.callers.front());
      backlog.callers.pop_front();
      return caller;
    }

    Address address() const override { return address_; }

   private:
    PrivateNetwork& network_;
    const Address address_;
  };

  Latch latch_;
  std::map<Address, Backlog> backlogs_;
};

}  // namespace

std::unique_ptr<Network> make_private_network() { return std::make_unique<PrivateNetwork>(); }

}  // namespace spillway::io
