// ChannelServer accepts channels on one port, and gives each to the handler of the service that it
// asked for, in a task of its own. Connections are spread over the workers in turn.
//   S1. A handler sees only peers that have passed the handshake, and whose role may use its service.
//   S2. Stopping or destroying the server cancels the handlers and waits for them. Declare it after
//       whatever they use.
//   S3. Those who have not passed the handshake hold about `stranger_bytes` of memory at most, and a
//       sixteenth of the descriptors.
//   S4. Once a caller has greeted with a ticket (HS5), no number of strangers can push it out.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/ids.h"
#include "io/channel/channel.h"
#include "io/channel/handshake.h"
#include "io/environment.h"
#include "io/lobby.h"
#include "io/log_throttle.h"

namespace spillway::io {

class ChannelServer {
 public:
  // When it returns, what it has sent is flushed and the channel is closed.
  using Handler = std::function<void(Channel&)>;

  static constexpr size_t usual_stranger_bytes = 64 * MiB;

  static Result<std::unique_ptr<ChannelServer>> listen(Environment& environment, const Address& address,
                                                       ClusterId cluster,
                                                       size_t stranger_bytes = usual_stranger_bytes);

  ChannelServer(Environment& environment, std::unique_ptr<Listener> listener, ClusterId cluster,
                size_t stranger_bytes);

  // At any time. Until then, callers of that service are refused as unavailable.
  void serve(Service service, Handler handler, ChannelLimits limits = {});
  // The same, but every channel of the service lives on the given worker.
  void serve_on(size_t worker, Service service, Handler handler, ChannelLimits limits = {});
  // Lets the primary offer this node a way around a cut link (io/detour.h).
  void accept_tunnels() { add_offer(Service::tunnel, {}); }
  void stop() { tasks_.cancel_and_join(); }

  Address address() const { return listener_->address(); }

 private:
  struct Offer {
    Handler handler;
    ChannelLimits limits;
    std::optional<size_t> worker;
  };

  void add_offer(Service service, Offer offer);
  void accept_connections();
  Status serve_connection(std::unique_ptr<Socket> socket);
  Result<Caller> shake_hands(std::unique_ptr<Socket>& socket);
  void log_refusal(const Address& peer, const Status& reason);
  const Offer* find_offer(Service service);

  Environment& environment_;
  const std::unique_ptr<Listener> listener_;
  const ClusterId cluster_;
  Lobby silent_;  // They have yet to greet.
  Lobby greeted_;
  LogThrottle refusals_{std::chrono::seconds(1)};
  Latch latch_;
  std::map<Service, Offer> offers_;
  TaskGroup tasks_;
};

}  // namespace spillway::io
