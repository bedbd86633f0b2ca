#include "gateway/testing/scripted_node.h"

#include "base/testing/status_matchers.h"
#include "pgwire/trunk/call.h"

namespace spillway::gateway {

ScriptedNode::ScriptedNode(io::Machine& machine, ClusterId cluster) : machine_(machine) {
  machine.run([&] {
    server_ = must(io::ChannelServer::listen(machine, {machine.name(), 7000}, cluster));
    server_->serve(
        io::Service::trunk, [this](io::Channel& channel) { serve(channel); }, frames::channel_limits);
  });
}

void ScriptedNode::lead(Epoch epoch) {
  epoch_ = epoch;
  if (channel_ != nullptr) send({frames::Welcome{.epoch = epoch, .workers = 1}});
}

void ScriptedNode::stand_by() {
  epoch_ = {};
  if (channel_ != nullptr) std::exchange(channel_, nullptr)->close();
}

void ScriptedNode::send(std::initializer_list<frames::PrimaryFrame> batch) {
  std::string bytes;
  for (const frames::PrimaryFrame& frame : batch) frames::put_primary_frame(bytes, frame);
  send_raw(bytes);
}

void ScriptedNode::send_raw(Bytes batch) {
  CHECK(channel_ != nullptr && channel_->try_send({.type = frames::batch_message, .payload = batch}));
}

std::string ScriptedNode::frames() {
  io::sleep_for(std::chrono::milliseconds(20)).ignore();
  return fmt::to_string(fmt::join(std::exchange(summaries_, {}), " "));
}

void ScriptedNode::serve(io::Channel& channel) {
  io::TaskGroup heart(machine_);
  heart.spawn([&] {
    while (io::sleep_for(frames::heartbeat_interval).ok()) channel.try_send({.type = frames::batch_message});
  });
  // Unbounded: it ends with the channel or the server.
  for (Result<io::Message> message = io::Message{}; message.ok();
       message = channel.receive(io::no_deadline)) {
    for (Decoder batch(message->payload); !batch.at_end();) {
      const frames::GatewayFrame frame = frames::take_gateway_frame(batch).value();
      if (!std::holds_alternative<frames::Hello>(frame)) {
        note(frame);
        continue;
      }
      ++hellos_;
      if (io::Channel* earlier = std::exchange(channel_, &channel)) earlier->close();
      if (epoch_ != Epoch{}) lead(epoch_);
    }
  }
  if (channel_ == &channel) channel_ = nullptr;
}

void ScriptedNode::note(const frames::GatewayFrame& frame) {
  std::string& summary = summaries_.emplace_back();
  if (const auto* open = std::get_if<frames::Open>(&frame)) {
    summary = fmt::format("Open({})", raw(open->stream));
  } else if (const auto* resume = std::get_if<frames::Resume>(&frame)) {
    summary = fmt::format("Resume({},{},{},{},{}{}{})", raw(resume->stream), resume->mark, resume->answered,
                          resume->received, resume->kept_from, resume->is_copying ? ",copying" : "",
                          resume->cancelled > resume->answered ? ",cancelled" : "");
    state_ = resume->state;
  } else if (const auto* data = std::get_if<frames::Data>(&frame)) {
    summary = fmt::format("Data({},{})", raw(data->stream), data->bytes.size());
    data_ += data->bytes;
  } else if (const auto* call = std::get_if<frames::Call>(&frame)) {
    std::string room;
    summary = fmt::format("Call({},{})", raw(call->stream), call->call.size());
    data_ += frames::expand_call(call->call, room).value();
  } else if (const auto* close = std::get_if<frames::Close>(&frame)) {
    summary = fmt::format("Close({}{})", raw(close->stream), close->is_reading ? ",reading" : "");
  } else if (const auto* cancel = std::get_if<frames::Cancel>(&frame)) {
    summary = fmt::format("Cancel({},{})", cancel->tag, cancel->backend_id);
  } else if (const auto* credit = std::get_if<frames::Credit>(&frame)) {
    summary = fmt::format("Credit({})", raw(credit->stream));
  } else if (const auto* inquire = std::get_if<frames::Inquire>(&frame)) {
    summary = fmt::format("Inquire({})", raw(inquire->stream));
  } else {
    summary = "Silence";
  }
}

}  // namespace spillway::gateway
