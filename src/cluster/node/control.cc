#include "cluster/node/control.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

enum class Kind : uint8_t { order = 1, done, failed };

constexpr io::Duration connect_time_limit = 2s;
constexpr io::Duration order_time_limit = 30s;

Result<Order> receive_order(io::Channel& channel) {
  ASSIGN_OR_RETURN(const io::Message message, channel.receive(io::after(order_time_limit)));
  return parse_json<Order>(message.payload, "order");
}

}  // namespace

Result<std::unique_ptr<io::Channel>> open_control(io::Environment& environment, ClusterId cluster,
                                                  const io::Address& node) {
  return io::Channel::connect(environment, node, cluster, io::Service::control,
                              io::after(connect_time_limit));
}

Result<std::string> give_order(io::Channel& channel, const Order& order, io::Deadline deadline) {
  RETURN_IF_ERROR(channel.send({io::type_of(Kind::order), to_text(order)}, deadline));
  ASSIGN_OR_RETURN(const io::Message answer, channel.receive(deadline));
  if (answer.type != io::type_of(Kind::done)) return Status(Code::unavailable, std::string(answer.payload));
  return std::string(answer.payload);
}

void serve_order(io::Environment& environment, io::Channel& channel,
                 const std::function<Result<std::string>(const Order&)>& carry_out) {
  const Result<Order> order = receive_order(channel);
  if (!order.ok()) return;
  io::TaskGroup work(environment);
  work.spawn(
      [&] {
        const Result<std::string> outcome = carry_out(*order);
        channel.try_send(outcome.ok() ? io::Message{io::type_of(Kind::done), *outcome}
                                      : io::Message{io::type_of(Kind::failed), outcome.status().message()});
      },
      io::StackSize::large);
  channel.receive(io::no_deadline).status().ignore();
}

}  // namespace spillway::cluster
