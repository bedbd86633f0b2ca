// Requests and replies travel over a channel, and begin with an 8-byte number that the caller chose.
//
//   Service    Request                                        Reply
//   pages      1 read_page: page, version                     page: exactly that version
//   pages      37 exchange_doubts: the size and checksum of   data: the oldest doubts that are left, each
//              an answer that has been recorded               as in page/doubt.cc
//   pages      2 read_versions: first page, count, position   data: versions, as far as the store holds the
//                                                             pages
//   pages      34 read_outlines: first page, count, position  data: for each leaf, a checksum of its tree
//                                                             and fences (4), its entries (2) and their
//                                                             bytes (2). It is for verify, at a backup's
//                                                             pace
//   Both       3 read_latest_page: page, least version        page, even if it is quarantined
//   Both       36 read_point, first on a connection           an empty data
//   page_peer  4 read_placement: 0, position, 0, 0            data: the placement
//   page_peer  5 list_extents: 0, position, 0, 0              data: listed shards, sized extent ids
//   page_peer  6 copy_extent: extent, position, is urgent,    a page for each that is as recent, then an
//              least version                                  empty data
//   page_peer  7 list_versions: extent, position, 0, 0        data: the version of each page, freed or not
//   page_peer  35 check_files                                 an empty data, if both manifests and a
//                                                             keeper's control file are whole on the disk,
//                                                             and no file has been removed. It is for verify
//
// `page` (64) has the image as its attachment; `data` is 65. In both, the point of the store's pages (24)
// follows the number. A `refusal` (66) has a code and a text, and may
// take the place of any reply. A store waits 20 ms for redo that a primary's request needs, and 500 ms for a
// peer's. The code `conflict` says that the version has been folded into a later image, and `corrupt` that
// the page is quarantined. A malformed request closes the connection.
#include "storage/service/protocol.h"

#include "log/protocol/encoding.h"

namespace spillway::storage {

Result<Reply> Reply::parse(const io::Message& message) {
  Decoder in(message.payload);
  Reply reply{.id = in.get<RequestId>(), .kind = static_cast<MessageKind>(message.type)};
  switch (reply.kind) {
    case MessageKind::page:
      log::encoding::read(in, reply.point);
      reply.content = message.attachment;
      break;
    case MessageKind::data:
      log::encoding::read(in, reply.point);
      reply.content = in.get_raw(in.rest().size());
      break;
    case MessageKind::refusal: {
      // A conflict and a quarantine tell the caller something about the page. All else is about this node.
      const auto given = in.get<Code>();
      const Code code = given == Code::conflict || given == Code::corrupt ? given : Code::unavailable;
      reply.refusal = Status(code, std::string(in.get_sized()));
      break;
    }
    default:
      in.fail();
  }
  RETURN_IF_ERROR(in.finish("reply from a page store"));
  return reply;
}

Result<log::TimelinePoint> ask_for_point(io::Channel& channel, io::Deadline deadline) {
  RETURN_IF_ERROR(channel.send({io::type_of(MessageKind::read_point), encode_request({}, {})}, deadline));
  ASSIGN_OR_RETURN(const io::Message message, channel.receive(deadline));
  ASSIGN_OR_RETURN(const Reply reply, Reply::parse(message));
  RETURN_IF_ERROR(reply.refusal);
  return reply.point;
}

std::string encode_request(RequestId id, Bytes request) {
  std::string payload;
  Encoder(payload).put(id).put_raw(request);
  return payload;
}

Status send_page(io::Channel& channel, RequestId id, log::TimelinePoint point, Bytes image,
                 io::Deadline deadline) {
  const struct {
    RequestId id;
    log::TimelinePoint point;
  } payload{id, point};
  return channel.send({io::type_of(MessageKind::page), bytes_of(payload), image}, deadline);
}

Status send_data(io::Channel& channel, RequestId id, log::TimelinePoint point, Bytes data,
                 io::Deadline deadline) {
  std::string payload;
  Encoder(payload).put(id).put(point).put_raw(data);
  return channel.send({io::type_of(MessageKind::data), payload}, deadline);
}

Status send_refusal(io::Channel& channel, RequestId id, const Status& reason, io::Deadline deadline) {
  std::string payload;
  Encoder(payload).put(id).put(reason.code()).put_sized(reason.message());
  return channel.send({io::type_of(MessageKind::refusal), payload}, deadline);
}

}  // namespace spillway::storage
