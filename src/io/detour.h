// Detour lets a storage node reach another through the primary while the link between the two is cut. Without
// it, two keepers that hold a majority could neither copy pages nor agree on freeing log. Storage nodes do
// not know who leads, so the primary keeps an idle connection to each (storage/fleet/tunnels.h), and the node
// says on it where it wants to go. Any thread may call it.
//   DT1. A tunnel carries bytes. The two ends shake hands and encrypt as ever, so the primary can neither
//        read nor forge what they say (R12).
//   DT2. The direct way is tried first, each time. Bulk data avoids the primary whenever it can (R13).
#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <memory>

#include "base/latch.h"
#include "io/log_throttle.h"
#include "io/network.h"
#include "io/tasks/wait_queue.h"

namespace spillway::io {

class Detour {
 public:
  // Both ends give an idle connection up after this long, since it may have broken unnoticed.
  static constexpr Duration idle_life = std::chrono::seconds(10);

  // Returns when the connection has been taken or is too old.
  void offer(std::unique_ptr<Socket> idle);

  using Connect = absl::FunctionRef<Result<std::unique_ptr<Socket>>(Deadline)>;
  using ShakeHands = absl::FunctionRef<Status(std::unique_ptr<Socket>&)>;
  // Calls `direct`. If that has been failing for a while, it also tries a tunnel.
  Result<std::unique_ptr<Socket>> reach(const Address& address, Deadline deadline, Connect direct,
                                        ShakeHands shake_hands);

  // For the primary: where the node at the other end of an idle connection wants to go.
  static Result<Address> read_destination(Socket& idle);

 private:
  struct Offer {
    std::unique_ptr<Socket> socket;
    Wakeup taken;
  };

  bool is_cut_off_from(const Address& address);
  Result<std::unique_ptr<Socket>> open_tunnel(const Address& address, Deadline deadline);

  Latch latch_;
  std::list<Offer*> offers_;  // Newest last.
  WaitQueue waiting_for_offer_;
  Instant offered_until_;
  std::map<Address, Instant> failing_since_;
  LogThrottle warnings_{std::chrono::seconds(60)};
};

}  // namespace spillway::io
