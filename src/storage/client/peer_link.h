// PeerLink is a connection over which a page store, or a tool, copies from a page store. One task
// makes one request at a time. After a failure, make a new link.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "page/page.h"
#include "storage/placement/placement.h"
#include "storage/service/protocol.h"

namespace spillway::storage {

class PeerLink {
 public:
  using TakePage = absl::FunctionRef<Status(const page::Page& page, Bytes image)>;

  static Result<PeerLink> connect(io::Environment& environment, const io::Address& address,
                                  ClusterId cluster);

  // These three tell the state at `position`, or at any later time.
  Result<Placement> read_placement(Lsn position);
  Result<ExtentList> list_extents(Lsn position);
  // Passes on each page, verified and in order.
  Status copy_extent(ExtentId extent, Lsn position, Haste haste, const Layout& layout, TakePage take);

  Status read_latest_page(PageId id, Lsn at_least, page::Page& out);

 private:
  explicit PeerLink(std::unique_ptr<io::Channel> channel) : channel_(std::move(channel)) {}

  Status send(MessageKind kind, Bytes request);
  Result<Reply> receive();

  std::unique_ptr<io::Channel> channel_;
  RequestId request_{};
};

}  // namespace spillway::storage
