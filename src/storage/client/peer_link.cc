#include "storage/client/peer_link.h"

namespace spillway::storage {
namespace {

constexpr io::Duration time_to_connect = std::chrono::seconds(1);
constexpr io::Duration time_to_send = std::chrono::seconds(3);
// The store reads the whole extent first, and shares its pace with any backup that is running.
constexpr io::Duration time_to_digest = std::chrono::seconds(20);

}  // namespace

Result<PeerLink> PeerLink::connect(io::Environment& environment, const io::Address& address,
                                   ClusterId cluster, Vet vet) {
  ASSIGN_OR_RETURN(auto channel, io::Channel::connect(environment, address, cluster, io::Service::page_peer,
                                                      io::after(time_to_connect), page_channel_limits));
  PeerLink link(std::move(channel), std::move(vet));
  if (!link.vet_) return link;
  RETURN_IF_ERROR(link.send(MessageKind::read_point, {}));
  RETURN_IF_ERROR(link.receive(time_to_connect).status());
  return link;
}

Result<Placement> PeerLink::read_placement(Lsn position) {
  RETURN_IF_ERROR(send(MessageKind::read_placement, bytes_of(ExtentRequest{.position = position})));
  ASSIGN_OR_RETURN(const Reply reply, receive());
  return Placement::decode(reply.content);
}

Result<ExtentList> PeerLink::list_extents(Lsn position) {
  RETURN_IF_ERROR(send(MessageKind::list_extents, bytes_of(ExtentRequest{.position = position})));
  ASSIGN_OR_RETURN(const Reply reply, receive());
  Decoder in(reply.content);
  ExtentList list{in.get<ShardSet>(), in.get_vector<ExtentId>()};
  RETURN_IF_ERROR(in.finish("list of extents"));
  return list;
}

Result<std::vector<Lsn>> PeerLink::list_versions(ExtentId extent, Lsn position, const Layout& layout) {
  RETURN_IF_ERROR(send(MessageKind::list_versions, bytes_of(ExtentRequest{extent, position})));
  return receive_versions(layout);
}

Status PeerLink::copy_extent(const ExtentRequest& request, const Layout& layout, TakePage take) {
  RETURN_IF_ERROR(send(MessageKind::copy_extent, bytes_of(request)));
  return receive_pages(request.extent, layout, take);
}

Result<std::vector<Lsn>> PeerLink::copy_changes(const ChangesRequest& request, const Layout& layout,
                                                TakePage take) {
  RETURN_IF_ERROR(send(MessageKind::copy_changes, bytes_of(request)));
  ASSIGN_OR_RETURN(std::vector<Lsn> versions, receive_versions(layout));
  RETURN_IF_ERROR(receive_pages(request.extent, layout, take));
  return versions;
}

Result<std::vector<PageDigest>> PeerLink::digest_extent(ExtentId extent, Lsn position, const Layout& layout) {
  RETURN_IF_ERROR(send(MessageKind::digest_extent, bytes_of(ExtentRequest{extent, position})));
  ASSIGN_OR_RETURN(const Reply reply, receive(time_to_digest));
  Decoder in(reply.content);
  std::vector<PageDigest> digests;
  while (!in.at_end()) {
    if (digests.emplace_back(in.get<PageDigest>()).slot >= layout.extent_pages) in.fail();
  }
  RETURN_IF_ERROR(in.finish("digest of an extent"));
  return digests;
}

Status PeerLink::check_files() {
  RETURN_IF_ERROR(send(MessageKind::check_files, {}));
  return receive(time_to_digest).status();
}

Result<std::vector<Lsn>> PeerLink::receive_versions(const Layout& layout) {
  ASSIGN_OR_RETURN(const Reply reply, receive());
  Decoder in(reply.content);
  std::vector<Lsn> versions(layout.extent_pages);
  for (Lsn& version : versions) version = in.get<Lsn>();
  RETURN_IF_ERROR(in.finish("list of versions"));
  return versions;
}

Status PeerLink::receive_pages(ExtentId extent, const Layout& layout, TakePage take) {
  const auto page = std::make_unique<page::Page>();
  for (PageId least = layout.first_page(extent);; least = page->id() + 1) {
    ASSIGN_OR_RETURN(const Reply reply, receive());
    if (reply.kind == MessageKind::data) return {};
    RETURN_IF_ERROR(page->read_image(reply.content));
    if (page->id() < least || layout.extent_of(page->id()) != extent || page->is_slice()) {
      return error(Code::corrupt, "page {} does not belong here in a copy of extent {}", page->id(), extent);
    }
    RETURN_IF_ERROR(take(*page, reply.content));
  }
}

Status PeerLink::read_latest_page(PageId id, Lsn at_least, page::Page& out) {
  RETURN_IF_ERROR(send(MessageKind::read_latest_page, bytes_of(PageRequest{id, at_least})));
  ASSIGN_OR_RETURN(const Reply reply, receive());
  RETURN_IF_ERROR(out.read_image(reply.content));
  if (out.id() == id && out.lsn() >= at_least) return vet(reply.point);
  return error(Code::corrupt, "asked for page {} at {}, got page {} at {}", id, at_least, out.id(),
               out.lsn());
}

Status PeerLink::send(MessageKind kind, Bytes request) {
  request_ = RequestId{raw(request_) + 1};
  return channel_->send({io::type_of(kind), encode_request(request_, request)}, io::after(time_to_send));
}

Result<Reply> PeerLink::receive(io::Duration patience) {
  ASSIGN_OR_RETURN(const io::Message message, channel_->receive(io::after(patience)));
  ASSIGN_OR_RETURN(Reply reply, Reply::parse(message));
  if (reply.id != request_) return error(Code::invalid_argument, "a page store answered another request");
  RETURN_IF_ERROR(reply.refusal);
  // A run of pages ends with one of these. A backup saves each point that it is shown.
  if (reply.kind == MessageKind::data) RETURN_IF_ERROR(vet(reply.point));
  return reply;
}

}  // namespace spillway::storage
