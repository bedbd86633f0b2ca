// Service `fleet`, on keepers' nodes, one request at a time. The reply has the request's type.
//
//   Request                                              Reply
//   1 fetch_redo: position, wanted shards                oldest position kept; the checkpoint; end; the
//                                                        wanted records and those of the placement, each
//                                                        after its LSN. It waits 50 ms for redo
//   2 report: role, address, zone, applied, can apply    the keeper's log-limit, zone and applied position,
//   until, replay from, sound shards, shards of which    and the other keepers
//   it has pages, point, id, name
//   3 describe                                           its own report, the pages in an extent, the
//                                                        placement, and the last report of each other store
//                                                        with its age
//   4 settings: nothing, or the primary's record:        the record that it has saved, its flags, its limit,
//   epoch, version, limit and archive, the flags that    and whether a primary has told it since it started.
//   have had their effect, signature                     The node's file settings holds a CRC-32C, the
//                                                        format version (1) and that record
//   5 fetch_log: position                                the timeline; whether that log is gone; and whole
//                                                        groups as the attachment. It waits 250 ms for log
//
// A reply to either fetch ends with a flag. If that is set, the reply for the log after it follows unasked.
// To end such a stream early, the caller closes the connection.
#include "storage/fleet/fleet_protocol.h"

#include "log/groups.h"

namespace spillway::storage {

std::string KeeperList::encode() const {
  std::string bytes;
  Encoder out(bytes);
  out.put(log_limit_bytes).put_sized(zone).put(applied);
  for (const io::Address& keeper : keepers) write_field(out, keeper);
  return bytes;
}

Result<KeeperList> KeeperList::decode(Bytes bytes) {
  Decoder in(bytes);
  KeeperList list{
      .log_limit_bytes = in.get<uint64_t>(), .zone = std::string(in.get_sized()), .applied = in.get<Lsn>()};
  if (list.log_limit_bytes == 0) in.fail();
  while (!in.at_end() && list.keepers.size() < max_stores) {
    read_field(in, list.keepers.emplace_back());
  }
  RETURN_IF_ERROR(in.finish("list of keepers"));
  return list;
}

std::string FleetView::encode() const {
  std::string bytes = encode_fields(own);
  Encoder out(bytes);
  out.put(extent_pages).put_sized(placement ? placement->encode() : "");
  for (const Sighting& other : others) write_field(out, other);
  return bytes;
}

Result<FleetView> FleetView::decode(Bytes bytes) {
  Decoder in(bytes);
  FleetView view;
  read_field(in, view.own);
  view.extent_pages = in.get<uint32_t>();
  if (const Bytes encoded = in.get_sized(); !encoded.empty()) {
    ASSIGN_OR_RETURN(Placement placement, Placement::decode(encoded));
    view.placement = std::make_shared<const Placement>(std::move(placement));
  }
  while (!in.at_end()) read_field(in, view.others.emplace_back());
  if (view.extent_pages == 0) in.fail();
  RETURN_IF_ERROR(in.finish("view of the page stores"));
  return view;
}

template <typename Reply>
Result<Reply> KeeperLink::hang_up_on_failure(Result<Reply> reply) {
  if (reply.ok()) return reply;
  streamed_.reset();
  channel_.reset();
  return reply.status().with_context(address_.to_string());
}

Result<RedoReply> KeeperLink::fetch_redo(const RedoRequest& request, io::Deadline deadline) {
  return hang_up_on_failure(next_redo(request, deadline));
}

Result<LogReply> KeeperLink::fetch_log(const LogRequest& request, io::Deadline deadline) {
  return hang_up_on_failure(next_log(request, deadline));
}

Result<RedoReply> KeeperLink::next_redo(const RedoRequest& request, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const io::Message message,
                   exchange(FleetMessage::fetch_redo, encode_fields(request), deadline));
  ASSIGN_OR_RETURN(RedoReply reply, decode_fields<RedoReply>(message.payload, "excerpt of the log"));
  if (reply.lineage == lineage_.recent()) {
    reply.lineage = lineage_;
  } else {
    lineage_ = reply.lineage;
  }
  if (reply.has_more)
    streamed_.emplace(FleetMessage::fetch_redo, encode_fields(RedoRequest{reply.end, request.wanted}));
  return reply;
}

Result<LogReply> KeeperLink::next_log(const LogRequest& request, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const io::Message message,
                   exchange(FleetMessage::fetch_log, encode_fields(request), deadline));
  ASSIGN_OR_RETURN(LogReply reply, decode_fields<LogReply>(message.payload, "stretch of the log"));
  ASSIGN_OR_RETURN(const size_t checked, log::checked_groups_size(message.attachment));
  if (checked != message.attachment.size()) return error(Code::corrupt, "it has sent part of a group");
  reply.groups = message.attachment;
  if (reply.has_more)
    streamed_.emplace(FleetMessage::fetch_log, encode_fields(LogRequest{request.from + checked}));
  return reply;
}

Result<KeeperList> KeeperLink::report(const StoreReport& report, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const Bytes reply, call(FleetMessage::report, encode_fields(report), deadline));
  return KeeperList::decode(reply);
}

Result<FleetView> KeeperLink::describe(io::Deadline deadline) {
  ASSIGN_OR_RETURN(const Bytes reply, call(FleetMessage::describe, {}, deadline));
  return FleetView::decode(reply);
}

Result<Bytes> KeeperLink::call(FleetMessage kind, Bytes request, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const io::Message reply, hang_up_on_failure(exchange(kind, request, deadline)));
  return reply.payload;
}

void KeeperLink::end_stream() {
  if (std::exchange(streamed_, std::nullopt)) channel_.reset();
}

Result<io::Message> KeeperLink::exchange(FleetMessage kind, Bytes request, io::Deadline deadline) {
  const bool is_streamed = streamed_ && streamed_->first == kind && streamed_->second == request;
  if (!is_streamed) end_stream();
  streamed_.reset();
  if (!channel_) {
    ASSIGN_OR_RETURN(channel_, io::Channel::connect(environment_, address_, cluster_, io::Service::fleet,
                                                    deadline, fleet_channel_limits));
  }
  if (!is_streamed) RETURN_IF_ERROR(channel_->send({io::type_of(kind), request}, deadline));
  ASSIGN_OR_RETURN(const io::Message reply, channel_->receive(deadline));
  if (reply.type != io::type_of(kind)) return error(Code::invalid_argument, "it answered another request");
  return reply;
}

}  // namespace spillway::storage
