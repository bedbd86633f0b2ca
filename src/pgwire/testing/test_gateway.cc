#include "pgwire/testing/test_gateway.h"

namespace spillway::pgwire {

class TestGateway::ClientSocket final : public io::Socket {
 public:
  ClientSocket(TestGateway& gateway, Stream& stream) : gateway_(gateway), stream_(stream) {}

  Result<size_t> read_some(std::span<char> buffer, io::Deadline deadline) override {
    const auto has_replies = [this] { return stream_.taken < stream_.replies.size(); };
    RETURN_IF_ERROR(
        gateway_.changed_.wait_until(deadline, [&] { return has_replies() || stream_.is_closed; }));
    if (!has_replies()) return Status(Code::unavailable, "closed");
    const size_t count = stream_.replies.copy(buffer.data(), buffer.size(), stream_.taken);
    const bool passes_step = (stream_.taken + count) / credit_step_bytes > stream_.taken / credit_step_bytes;
    stream_.taken += count;
    if (passes_step) gateway_.send(trunk::Credit{stream_.id, stream_.taken + reply_window_bytes});
    return count;
  }
  Status write(Bytes bytes, io::Deadline /*deadline*/) override {
    stream_.requests += bytes;
    gateway_.send_requests(stream_);
    return {};
  }
  void shutdown() override {}
  void stop_reading() override {}
  bool has_peer_closed() const override { return stream_.is_closed; }
  io::Address peer() const override { return {}; }

 private:
  static constexpr size_t credit_step_bytes = reply_window_bytes / 2;

  TestGateway& gateway_;
  Stream& stream_;
};

TestGateway::TestGateway(TestServer& server)
    : server_(server),
      channels_(
          must(io::ChannelServer::listen(server.machine, {server.machine.name(), 7000}, txn::test_cluster))),
      tasks_(server.machine) {
  server.server->stand_by();
  server.server->serve_gateways(*channels_);
  server.server->lead(*server.engine);
  connect_again();
  tasks_.spawn([this] {
    while (io::sleep_for(trunk::heartbeat_interval).ok() && !is_silent_) send_batch({});
  });
}

TestGateway::~TestGateway() {
  tasks_.cancel_and_join();
  channels_->stop();
}

std::unique_ptr<io::Channel> TestGateway::call() {
  return must(io::Channel::connect(server_.machine, channels_->address(), txn::test_cluster,
                                   io::Service::trunk, io::no_deadline, trunk::channel_limits));
}

namespace {

// The name of its kind, or the reason for a refusal.
std::string exchange_greetings(io::Channel& channel, const trunk::GatewayFrame& frame) {
  std::string batch;
  trunk::put_gateway_frame(batch, frame);
  CHECK(channel.try_send({.type = trunk::batch_message, .payload = batch}));
  for (const io::Deadline deadline = io::after(std::chrono::seconds(30));;) {
    const Result<io::Message> message = channel.receive(deadline);
    if (!message.ok()) return message.status().is(Code::timed_out) ? "silence" : "closed";
    if (message->payload.empty()) continue;
    Decoder in(message->payload);
    const trunk::PrimaryFrame answer = trunk::take_primary_frame(in).value();
    const auto* const refusal = std::get_if<trunk::Refusal>(&answer);
    return refusal != nullptr ? std::string(refusal->reason) : "welcome";
  }
}

}  // namespace

std::string TestGateway::greet(const trunk::GatewayFrame& frame) {
  return exchange_greetings(*call(), frame);
}

void TestGateway::connect_again() {
  go_deaf();
  std::unique_ptr<io::Channel> fresh = call();
  CHECK(exchange_greetings(*fresh, trunk::Hello{.gateway = id, .name = "test"}) == "welcome");
  former_channels_.push_back(std::exchange(channel_, std::move(fresh)));
  batches_to_take_ = SIZE_MAX;
  tasks_.spawn([this, &channel = *channel_] { receive(channel); });
  for (Stream& stream : streams_) resume(stream);
}

void TestGateway::fail_over() {
  server_.fail_over();
  connect_again();
}

void TestGateway::resume(Stream& stream) {
  if (stream.is_closed) return;
  stream.request_limit = 0;
  send(trunk::Resume{.stream = stream.id,
                     .state = stream.saved.state(),
                     .mark = stream.note,
                     .answered = stream.answered,
                     .marked = stream.marked,
                     .received = stream.replies.size(),
                     .kept_from = stream.kept_from,
                     .cancelled = stream.cancelled,
                     .is_copying = stream.is_copying,
                     .reply_limit = stream.taken + reply_window_bytes,
                     .is_idle = stream.ever_sent <= stream.answered,
                     .has_committed = stream.has_committed});
}

TestClient TestGateway::open(trunk::Open frame) {
  frame.stream = trunk::StreamId{static_cast<uint32_t>(streams_.size())};
  frame.reply_limit = reply_window_bytes;
  send(frame);
  return TestClient(std::make_unique<ClientSocket>(*this, streams_.emplace_back(Stream{.id = frame.stream})));
}

TestClient TestGateway::log_in(std::string_view options) {
  TestClient client = open();
  CHECK(client.log_in(options) == "ready");
  return client;
}

void TestGateway::send(const trunk::GatewayFrame& frame) {
  std::string batch;
  trunk::put_gateway_frame(batch, frame);
  send_batch(batch);
}

void TestGateway::send_batch(Bytes batch) {
  channel_->try_send({.type = trunk::batch_message, .payload = batch});
}

void TestGateway::send_requests(Stream& stream) {
  while (stream.sent < std::min<uint64_t>(stream.requests.size(), stream.request_limit)) {
    const Bytes bytes =
        Bytes(stream.requests)
            .substr(stream.sent, std::min(trunk::max_data_bytes, stream.request_limit - stream.sent));
    send(trunk::Data{stream.id, stream.replies.size(), bytes});
    stream.sent += bytes.size();
    stream.ever_sent = std::max(stream.ever_sent, stream.sent);
  }
}

void TestGateway::receive(io::Channel& channel) {
  while (true) {
    const Result<io::Message> message = channel.receive(io::no_deadline);
    if (!message.ok()) return;
    if (message->payload.empty() || batches_to_take_ == 0 || &channel != channel_.get()) continue;
    --batches_to_take_;
    for (Decoder in(message->payload); !in.at_end();) take(trunk::take_primary_frame(in).value());
    changed_.notify();
  }
}

// It ignores the streams that a test has opened by hand.
void TestGateway::take(const trunk::PrimaryFrame& frame) {
  const auto take_for = [this]<typename Frame>(Stream& stream, const Frame& content) {
    if constexpr (std::is_same_v<Frame, trunk::Admitted>) {
      stream.key = {static_cast<int32_t>(content.backend_id), static_cast<int32_t>(content.secret)};
    } else if constexpr (std::is_same_v<Frame, trunk::Reply>) {
      stream.replies += content.bytes;
    } else if constexpr (std::is_same_v<Frame, trunk::Mark>) {
      CHECK(content.answered >= stream.answered && stream.saved.apply(content.changes));
      stream.answered = content.answered;
      stream.marked = stream.replies.size();
      stream.note = content.note;
      stream.last_changes = content.changes;
      stream.has_committed = content.has_committed;
    } else if constexpr (std::is_same_v<Frame, trunk::Closed>) {
      content.may_resume ? resume(stream) : void(stream.is_closed = true);
    } else if constexpr (std::is_same_v<Frame, trunk::Probe>) {
      if (!is_silent_)
        send(trunk::Silence{stream.id, stream.silence.length_ms, stream.silence.is_despite_probes});
    } else {
      if constexpr (std::is_same_v<Frame, trunk::Resumed>) stream.sent = content.from;
      if (content.limit <= std::exchange(stream.request_limit, content.limit))
        send(trunk::Data{stream.id, stream.replies.size(), {}});
      send_requests(stream);
    }
  };
  std::visit(
      [&](const auto& content) {
        if constexpr (requires { content.stream; }) {
          if (raw(content.stream) < streams_.size()) take_for(streams_[raw(content.stream)], content);
        }
      },
      frame);
}

}  // namespace spillway::pgwire
