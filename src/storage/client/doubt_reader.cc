#include "storage/client/doubt_reader.h"

#include "storage/extents/doubt_list.h"
#include "storage/service/protocol.h"

namespace spillway::storage {
namespace {

constexpr io::Duration time_to_list_doubts = std::chrono::seconds(1);
// A store that has been taken over could go on for ever.
constexpr int most_answers_of_a_store = 64;

Result<std::vector<page::Doubt>> exchange_doubts(io::Channel& channel, DoubtReceipt& receipt) {
  const io::Deadline deadline = io::after(time_to_list_doubts);
  const std::string request = encode_request(RequestId{}, bytes_of(receipt));
  RETURN_IF_ERROR(channel.send({io::type_of(MessageKind::exchange_doubts), request}, deadline));
  ASSIGN_OR_RETURN(const io::Message message, channel.receive(deadline));
  ASSIGN_OR_RETURN(const Reply reply, Reply::parse(message));
  RETURN_IF_ERROR(reply.refusal);
  std::vector<page::Doubt> doubts;
  Decoder in(reply.content);
  while (in.ok() && !in.at_end()) doubts.push_back(page::read_doubt(in));
  RETURN_IF_ERROR(in.finish("list of doubts"));
  receipt = DoubtReceipt::of(reply.content);
  return doubts;
}

}  // namespace

Status read_doubts_from_stores(io::Environment& environment, ClusterId cluster,
                               std::span<const io::Address> stores, page::RecordDoubts record) {
  for (const io::Address& store : stores) {
    const auto channel = io::Channel::connect(environment, store, cluster, io::Service::pages,
                                              io::after(time_to_list_doubts), page_channel_limits);
    DoubtReceipt receipt;
    for (int answers = 0; channel.ok() && answers < most_answers_of_a_store; ++answers) {
      const Result<std::vector<page::Doubt>> doubts = exchange_doubts(**channel, receipt);
      if (!doubts.ok() || doubts->empty()) break;
      RETURN_IF_ERROR(record(*doubts));
    }
  }
  return {};
}

}  // namespace spillway::storage
