#include "storage/service/protocol.h"

#include "log/protocol/encoding.h"

namespace spillway::storage {

Result<Reply> Reply::parse(const io::Message& message) {
  Decoder in(message.payload);
  Reply reply{.id = in.get<RequestId>(), .kind = static_cast<MessageKind>(message.type)};
  switch (reply.kind) {
    case MessageKind::page:
      reply.content = message.attachment;
      break;
    case MessageKind::data:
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
  return log::decode<log::TimelinePoint>(reply.content, "point of a page store");
}

std::string encode_request(RequestId id, Bytes request) {
  std::string payload;
  Encoder(payload).put(id).put_raw(request);
  return payload;
}

Status send_page(io::Channel& channel, RequestId id, Bytes image, io::Deadline deadline) {
  return channel.send({io::type_of(MessageKind::page), bytes_of(id), image}, deadline);
}

Status send_data(io::Channel& channel, RequestId id, Bytes data, io::Deadline deadline) {
  std::string payload;
  Encoder(payload).put(id).put_raw(data);
  return channel.send({io::type_of(MessageKind::data), payload}, deadline);
}

Status send_refusal(io::Channel& channel, RequestId id, const Status& reason, io::Deadline deadline) {
  std::string payload;
  Encoder(payload).put(id).put(reason.code()).put_sized(reason.message());
  return channel.send({io::type_of(MessageKind::refusal), payload}, deadline);
}

}  // namespace spillway::storage
