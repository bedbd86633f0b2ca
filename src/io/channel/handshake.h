// The exchange that opens a channel (docs/channel.md). Private to this layer.
//   A1. It succeeds only between nodes with the same format version and cluster id.
//   A2. Each end proves that it knows the cluster's secret, without revealing it, over numbers that
//       both have just chosen. So a recorded exchange is of no use, to a false client or server.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "io/channel/channel.h"

namespace spillway::io {

// Both may replace `socket` with one that encrypts.
Status request_service(Environment& environment, std::unique_ptr<Socket>& socket, ClusterId cluster,
                       Service service, Deadline deadline);
Result<Service> grant_service(Environment& environment, std::unique_ptr<Socket>& socket, ClusterId cluster,
                              absl::FunctionRef<bool(Service)> is_offered, Deadline deadline);

}  // namespace spillway::io
