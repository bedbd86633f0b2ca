// One simulated machine's way into the network.
#pragma once

#include <string>

#include "io/sim/network.h"

namespace spillway::io {

// A listener always binds to this machine, whatever host it names. "127.0.0.1" is this machine.
class NetworkCard final : public Network {
 public:
  NetworkCard(SimulatedNetwork& network, std::string host) : network_(network), host_(std::move(host)) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address) override;
  Result<std::unique_ptr<Socket>> connect(const Address& address, Deadline deadline) override;

  void power_off();
  void power_on() { powered_ = true; }

 private:
  Status make_round_trip(const Address& address, Deadline deadline);

  SimulatedNetwork& network_;
  const std::string host_;
  bool powered_ = true;
};

}  // namespace spillway::io
