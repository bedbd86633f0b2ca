#include "page/transfer/sender.h"

#include <absl/cleanup/cleanup.h>

namespace spillway::page {
namespace {

// This only clears away the connections of a primary that has vanished.
constexpr io::Duration longest_wait_for_an_order = std::chrono::seconds(60);

Status send_batch(io::Channel& channel, Ticket ticket, std::span<const Images::Image> images,
                  io::Deadline deadline) {
  for (const auto& [origin, image] : images) {
    const Delivery delivery{ticket, origin};
    RETURN_IF_ERROR(channel.send({io::type_of(TransferMessage::page), bytes_of(delivery), image}, deadline));
  }
  RETURN_IF_ERROR(channel.send({io::type_of(TransferMessage::end_of_batch)}, deadline));
  ASSIGN_OR_RETURN(const io::Message answer, channel.receive(deadline));
  if (answer.type == io::type_of(TransferMessage::receipt)) return {};
  return error(Code::invalid_argument, "it answered pages with a message of type {}", answer.type);
}

}  // namespace

void PageSender::serve(io::ChannelServer& server, io::Service service, size_t worker) {
  const auto serve_primary = [this](io::Channel& primary) {
    ++primaries_;
    take_orders(primary).ignore();  // The primary reports on transfers that fail.
    // Closing a channel suspends, and a new order may come meanwhile.
    if (--primaries_ == 0) std::exchange(destinations_, {}).clear();
  };
  server.serve_on(worker, service, serve_primary, transfer_channel_limits);
}

Status PageSender::take_orders(io::Channel& primary) {
  Images images;
  while (true) {
    ASSIGN_OR_RETURN(const io::Message message, primary.receive(io::after(longest_wait_for_an_order)));
    if (message.type != io::type_of(TransferMessage::order)) {
      return error(Code::invalid_argument, "expected an order, not a message of type {}", message.type);
    }
    ASSIGN_OR_RETURN(const TransferOrder order, TransferOrder::decode(message.payload));
    const Status outcome = carry_out(order, images);
    const std::string reason = outcome.ok() ? "" : fmt::format("{}", outcome);
    RETURN_IF_ERROR(primary.send({io::type_of(TransferMessage::report), reason},
                                 io::after(TransferOrder::time_to_deliver)));
  }
}

Status PageSender::carry_out(const TransferOrder& order, Images& images) {
  images.clear();
  const Status read = read_(order.pages, io::after(TransferOrder::time_to_read), images);
  if (const Status delivered = deliver(order, images.all()); !delivered.ok()) {
    return delivered.with_context(fmt::format("sending pages to {}", order.destination));
  }
  pages_sent_.add(images.all().size());
  return read;
}

Status PageSender::deliver(const TransferOrder& order, std::span<const Images::Image> images) {
  const io::Deadline deadline = io::after(TransferOrder::time_to_deliver);
  Destination& destination = destinations_[order.destination];
  RETURN_IF_ERROR(destination.connections.acquire(deadline));
  const absl::Cleanup release = [&] { destination.connections.release(); };
  std::vector<std::unique_ptr<io::Channel>>& idle = destination.idle_channels;
  if (!idle.empty()) {
    std::unique_ptr<io::Channel> old = std::move(idle.back());
    idle.pop_back();
    if (send_batch(*old, order.ticket, images, deadline).ok()) {
      idle.push_back(std::move(old));
      return {};
    }
    // It may have led to an earlier life of the node, so its failure earns a second try.
  }
  ASSIGN_OR_RETURN(auto channel,
                   io::Channel::connect(environment_, order.destination, cluster_, io::Service::delivery,
                                        deadline, transfer_channel_limits));
  RETURN_IF_ERROR(send_batch(*channel, order.ticket, images, deadline));
  idle.push_back(std::move(channel));
  return {};
}

}  // namespace spillway::page
