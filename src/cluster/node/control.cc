#include "cluster/node/control.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

enum class Kind : uint8_t { request = 1, done, failed, refused };

constexpr io::Duration connect_time_limit = 2s;
constexpr io::Duration request_time_limit = 30s;

Result<ControlRequest> receive_request(io::Channel& channel) {
  ASSIGN_OR_RETURN(const io::Message message, channel.receive(io::after(request_time_limit)));
  return parse_json<ControlRequest>(message.payload, "request");
}

// A database node may open the service, but only to hand over, or to be briefed.
Status check_rights(const io::Channel& channel, ControlKind kind) {
  if (kind == ControlKind::probe || kind == ControlKind::trial || kind == ControlKind::take_over ||
      kind == ControlKind::brief)
    return {};
  if (kind == ControlKind::find_verifier) return channel.require(io::Right::read_log);  // It is in there too.
  return channel.require(io::Right::give_orders);
}

Kind kind_of_failure(const Status& failure) {
  const bool is_final = failure.is(Code::invalid_argument) || failure.is(Code::not_found) ||
                        failure.is(Code::already_exists) || failure.is(Code::not_permitted);
  return is_final ? Kind::refused : Kind::failed;
}

}  // namespace

Result<std::unique_ptr<io::Channel>> open_control(io::Environment& environment, ClusterId cluster,
                                                  const io::Address& node) {
  return io::Channel::connect(environment, node, cluster, io::Service::control,
                              io::after(connect_time_limit));
}

Result<std::string> send_request(io::Channel& channel, const ControlRequest& request, io::Deadline deadline) {
  RETURN_IF_ERROR(channel.send({io::type_of(Kind::request), to_text(request)}, deadline));
  ASSIGN_OR_RETURN(const io::Message answer, channel.receive(deadline));
  if (answer.type == io::type_of(Kind::done)) return std::string(answer.payload);
  return Status(answer.type == io::type_of(Kind::refused) ? Code::invalid_argument : Code::unavailable,
                std::string(answer.payload));
}

Status not_the_primary(const std::string& name) {
  return error(Code::unavailable, "{} is not the primary", name);
}

void serve_request(io::Environment& environment, io::Channel& channel,
                   const std::function<Result<std::string>(const ControlRequest&)>& carry_out) {
  const Result<ControlRequest> request = receive_request(channel);
  if (!request.ok()) return;
  io::TaskGroup work(environment);
  work.spawn(
      [&] {
        const Status permitted = check_rights(channel, request->kind);
        const Result<std::string> outcome = permitted.ok() ? carry_out(*request) : permitted;
        channel.try_send(outcome.ok() ? io::Message{io::type_of(Kind::done), *outcome}
                                      : io::Message{io::type_of(kind_of_failure(outcome.status())),
                                                    outcome.status().message()});
      },
      io::StackSize::large);
  // Unbounded: the caller hangs up when it has its answer or loses patience, and that cancels the work.
  channel.receive(io::no_deadline).status().ignore();
}

}  // namespace spillway::cluster
