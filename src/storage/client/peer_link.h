// PeerLink is a connection over which a page store, or a tool, copies from a page store. One task
// makes one request at a time. After a failure, make a new link.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <vector>

#include "page/page.h"
#include "storage/placement/placement.h"
#include "storage/service/protocol.h"

namespace spillway::storage {

class PeerLink {
 public:
  using TakePage = absl::FunctionRef<Status(const page::Page& page, Bytes image)>;

  using Vet = std::function<Status(const log::TimelinePoint& of_peer)>;

  // `vet` is shown the store's point at once, and again at the end of each answer:
  // the store has moved on meanwhile, and the pages with it (PV1).
  static Result<PeerLink> connect(io::Environment& environment, const io::Address& address, ClusterId cluster,
                                  Vet vet = nullptr);

  // These tell the state at `position`, or at any later time.
  Result<Placement> read_placement(Lsn position);
  Result<ExtentList> list_extents(Lsn position);
  Result<std::vector<Lsn>> list_versions(ExtentId extent, Lsn position, const Layout& layout);
  // Passes on each page that is recent enough, verified and in order.
  Status copy_extent(const ExtentRequest& request, const Layout& layout, TakePage take);
  // The same at a backup's pace. Returns the versions that all pages had at
  // some time before they were read, and after `position`. A freed page has none.
  Result<std::vector<Lsn>> copy_changes(const ChangesRequest& request, const Layout& layout, TakePage take);
  Result<std::vector<PageDigest>> digest_extent(ExtentId extent, Lsn position, const Layout& layout);

  // The page may be a quarantined one.
  Status read_latest_page(PageId id, Lsn at_least, page::Page& out);
  Status check_files();

 private:
  PeerLink(std::unique_ptr<io::Channel> channel, Vet vet)
      : channel_(std::move(channel)), vet_(std::move(vet)) {}

  Status vet(const log::TimelinePoint& point) const { return vet_ ? vet_(point) : Status(); }
  Status send(MessageKind kind, Bytes request);
  Result<Reply> receive(io::Duration patience = std::chrono::seconds(3));
  Result<std::vector<Lsn>> receive_versions(const Layout& layout);
  Status receive_pages(ExtentId extent, const Layout& layout, TakePage take);

  std::unique_ptr<io::Channel> channel_;
  Vet vet_;
  RequestId request_{};
};

}  // namespace spillway::storage
