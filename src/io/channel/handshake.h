// The exchange that opens a channel (docs/internals/channel.md).
//   HS1. It succeeds only between nodes with the same format version and cluster id.
//   HS2. Each end proves its role. The caller's has the right to the service, and the server's is the one
//        that offers it (io/rights.h). A recorded exchange is of no use, to a false caller or server.
//   HS3. The server is the one that listens at the address which was called. So a relay can neither stand in
//        for a node nor lead a caller to another one.
//   HS4. All that follows is encrypted, unless both ends are on loopback. The proofs cover the greetings, so
//        nobody in between can talk the ends out of it.
//   HS5. A caller's greeting holds a ticket, which nobody can make without the file of a role. It can be
//        replayed, so it proves nothing, and only tells a crowded server whom to keep.
// In a cluster without a secret only HS1 holds, and no cryptography runs. That is how simulations stay fast.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "base/ids.h"
#include "io/environment.h"
#include "io/rights.h"

namespace spillway::io {

struct Caller {
  Service service{};
  std::optional<Principal> principal;  // None in a cluster without a secret.
};

// Connects and requests the service. It tries again, a few times, if the server hangs up before its verdict,
// as one does that is crowded by strangers.
Result<std::unique_ptr<Socket>> call_service(Environment& environment, const Address& address,
                                             ClusterId cluster, Service service, Deadline deadline);

// Both may replace `socket` with one that encrypts.
Status request_service(Environment& environment, std::unique_ptr<Socket>& socket, const Address& called,
                       ClusterId cluster, Service service, Deadline deadline);
Result<Caller> grant_service(Environment& environment, std::unique_ptr<Socket>& socket,
                             const Address& listening, ClusterId cluster,
                             absl::FunctionRef<bool(Service)> is_offered,
                             absl::FunctionRef<void(bool has_ticket)> on_greeting, Deadline deadline);

}  // namespace spillway::io
