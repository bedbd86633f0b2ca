// TestGateway is the least that a gateway must be, with one trunk to a TestServer. A test decides which batches it
// loses and when it connects again, and may alter what it keeps. It lives on the worker that makes it.
#pragma once

#include <deque>
#include <memory>

#include "io/channel/channel_server.h"
#include "io/tasks/signal.h"
#include "pgwire/testing/test_server.h"
#include "pgwire/trunk/frames.h"
#include "pgwire/trunk/saved_session.h"
#include "pgwire/wire/replies.h"

namespace spillway::pgwire {

class TestGateway {
 public:
  // What it knows of one client.
  struct Stream {
    trunk::StreamId id{};
    std::string requests;
    uint64_t sent = 0;
    uint64_t ever_sent = 0;
    uint64_t request_limit = trunk::first_request_limit;
    std::string replies;
    uint64_t taken = 0;  // By the client.
    uint64_t answered = 0;
    uint64_t marked = 0;
    std::string note;
    trunk::SavedSession saved;
    std::string last_changes;
    CancelKey key;
    uint64_t kept_from = 0;
    uint64_t cancelled = 0;
    bool has_committed = false;
    bool is_copying = false;
    bool is_closed = false;
    trunk::Silence silence;  // What it says when it is probed.
  };

  static constexpr uint64_t reply_window_bytes = 64 * KiB;

  // It has the server take gateways, which ends the sessions that there are, and connects.
  explicit TestGateway(TestServer& server);
  ~TestGateway();

  // The stream is stream(n) for the n-th call.
  TestClient open(trunk::Open frame = {.host = "127.0.0.1"});
  TestClient log_in(std::string_view options = "");
  Stream& stream(size_t number = 0) { return streams_.at(number); }

  // It takes so many more batches that are no heartbeats, and loses the rest, until it connects again.
  void go_deaf(size_t batches = 0) { batches_to_take_ = batches; }
  // It sends no more heartbeats or answers to probes.
  void fall_silent() { is_silent_ = true; }
  // It resumes all its clients. The earlier connection stays open, as if this end could not reach it.
  void connect_again();
  void fail_over();
  void hang_up() { channel_->close(); }

  void send(const trunk::GatewayFrame& frame);
  void send_batch(Bytes batch);
  bool is_connected() const { return channel_->is_open(); }
  // The answer to a first frame, on a connection of its own.
  std::string greet(const trunk::GatewayFrame& frame);

  trunk::GatewayId id{7};

 private:
  class ClientSocket;

  std::unique_ptr<io::Channel> call();
  void receive(io::Channel& channel);
  void take(const trunk::PrimaryFrame& frame);
  void resume(Stream& stream);
  void send_requests(Stream& stream);

  TestServer& server_;
  const std::unique_ptr<io::ChannelServer> channels_;
  std::deque<std::unique_ptr<io::Channel>> former_channels_;
  std::unique_ptr<io::Channel> channel_;
  std::deque<Stream> streams_;
  size_t batches_to_take_ = SIZE_MAX;
  bool is_silent_ = false;
  io::Signal changed_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::pgwire
