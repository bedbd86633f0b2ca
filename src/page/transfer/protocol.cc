// The messages. Sizes in brackets are in bytes, and numbers are little-endian.
//
//   Type            From     To       Payload                                                     Attachment
//   1 order         primary  source   ticket (8), size of the home's host (4), host, port (2),
//                                     size of the list (4), and for each page its id (8) and
//                                     least version (8)
//   2 report        source   primary  nothing, or why the order failed
//   3 page          source   home     ticket (8), timeline (8), position (8)                      the image
//   4 end of batch  source   home
//   5 receipt       home     source
#include "page/transfer/protocol.h"

#include "base/codec.h"

namespace spillway::page {

std::string TransferOrder::encode() const {
  std::string bytes;
  Encoder(bytes).put(ticket).put_sized(destination.host).put(destination.port).put_vector(pages);
  return bytes;
}

Result<TransferOrder> TransferOrder::decode(Bytes bytes) {
  Decoder in(bytes);
  TransferOrder order{.ticket = in.get<Ticket>(),
                      .destination = {std::string(in.get_sized()), in.get<uint16_t>()},
                      .pages = in.get_vector<WantedPage>()};
  if (order.pages.size() > max_pages) in.fail();
  RETURN_IF_ERROR(in.finish("order to transfer pages"));
  return order;
}

Status give_order(io::Channel& source, const TransferOrder& order) {
  constexpr io::Duration slack = std::chrono::milliseconds(500);
  const io::Deadline deadline =
      io::after(TransferOrder::time_to_read + TransferOrder::time_to_deliver + slack);
  RETURN_IF_ERROR(source.send({io::type_of(TransferMessage::order), order.encode()}, deadline));
  ASSIGN_OR_RETURN(const io::Message report, source.receive(deadline));
  if (report.type != io::type_of(TransferMessage::report)) {
    return error(Code::invalid_argument, "it answered an order with a message of type {}", report.type);
  }
  return report.payload.empty() ? Status() : error(Code::unavailable, "{}", report.payload.substr(0, 200));
}

}  // namespace spillway::page
