// ScriptedNode is a database node's end of one trunk, whose every frame a test reads and writes itself.
#pragma once

#include <deque>
#include <initializer_list>
#include <memory>
#include <string>

#include "gateway/shared.h"
#include "io/channel/channel_server.h"
#include "io/sim/machine.h"
#include "io/tasks/signal.h"

namespace spillway::gateway {

class ScriptedNode {
 public:
  ScriptedNode(io::Machine& machine, ClusterId cluster);

  io::Machine& machine() const { return machine_; }
  io::Address address() const { return server_->address(); }
  size_t hellos() const { return hellos_; }

  // It welcomes the trunk, now and whenever that calls again.
  void lead(Epoch epoch);
  // It closes the trunk.
  void stand_by();
  void send(std::initializer_list<frames::PrimaryFrame> batch);
  void send_raw(Bytes batch);

  // The frames that have come since the last call, in short, once the network has had time to bring them:
  // "Open(0) Data(0,5)". Data gives its number of bytes, and Resume the offsets answered, received and kept_from.
  std::string frames();
  // The bytes of all Data since the last call.
  std::string take_data() { return std::exchange(data_, {}); }
  const std::string& last_resumed_state() const { return state_; }

 private:
  void serve(io::Channel& channel);
  void note(const frames::GatewayFrame& frame);

  io::Machine& machine_;
  Epoch epoch_{};
  io::Channel* channel_ = nullptr;
  size_t hellos_ = 0;
  std::vector<std::string> summaries_;
  std::string data_;
  std::string state_;
  std::unique_ptr<io::ChannelServer> server_;
};

}  // namespace spillway::gateway
