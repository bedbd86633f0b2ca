// PrimaryLink is one trunk's way to whichever database node leads. It belongs to one worker.
//   PL1. It keeps a connection to every database node. A standby answers when it takes over, so a new primary
//        is found at once, whatever has become of the old one.
//   PL2. One connection at a time is the current one. Frames of any other are never passed on.
//   PL3. Silence alone ends no connection, since a primary that has only paused still has its sessions. It is
//        replaced once another node leads, or once the same node answers a new call but not the old one.
//   PL4. All frames of one turn of the worker leave in one write. While many requests are in flight, a new one may
//        also wait for company, by a small part of the time that its answer will take anyway. One for whose
//        locks others wait leaves at once.
#pragma once

#include <deque>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "gateway/shared.h"
#include "io/channel/channel.h"
#include "io/tasks/signal.h"

namespace spillway::gateway {

class PrimaryLink {
 public:
  static constexpr io::Duration longest_silence = 5 * frames::heartbeat_interval;

  // None of these may suspend.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_connected(const frames::Welcome& welcome) = 0;
    virtual void on_frames(std::span<const frames::PrimaryFrame> batch) = 0;
    virtual void on_disconnected() = 0;
  };

  PrimaryLink(Shared& shared, uint16_t index, Listener& listener)
      : shared_(shared), index_(index), listener_(listener), tasks_(shared.environment) {}

  // Calls the nodes that are new among Shared::databases, and forgets those that have left it.
  void follow_databases();
  // The listener hears nothing after it.
  void stop();

  bool is_connected() const { return current_ != nullptr; }
  bool is_live() const { return is_connected() && io::now() < current_->last_heard + longest_silence; }
  // Only while it is connected. It never waits, so credits must bound what is sent.
  void send(const frames::GatewayFrame& frame);
  // The same, for a client's bytes (PL4).
  enum class Pace : uint8_t { in_company, this_turn, at_once };
  void send(const frames::Data& data, Pace pace);
  void count_request_in_flight(bool begins) { begins ? ++requests_in_flight_ : --requests_in_flight_; }

 private:
  struct Connection {
    std::unique_ptr<io::Channel> channel;
    Epoch epoch{};  // Of its Welcome, if it has had one.
    io::Instant last_heard{};
    std::deque<std::string> full_batches;
    std::string batch;
    size_t gathered_requests = 0;
    bool is_sending = false;  // An earlier batch.
    io::Wakeup has_frames;
    io::Wakeup is_due;
  };

  void add_to_batch(const frames::GatewayFrame& frame);
  void note_sent(Bytes batch);
  bool decode_batch(Bytes batch);
  void follow(const io::Address& node);
  Result<std::unique_ptr<io::Channel>> call(const io::Address& node, io::Duration patience);
  Status converse(const io::Address& node, Connection& connection, std::unique_ptr<io::Channel>& successor);
  Status take_batch(const io::Address& node, Connection& connection, const io::Message& message);
  Status adopt(const io::Address& node, Connection& connection, const frames::Welcome& welcome);
  void drop_current();
  void send_batches(Connection& connection);
  void note_refusal(const io::Address& node, const Status& reason);
  bool is_listed(const io::Address& node) const;

  Shared& shared_;
  const uint16_t index_;
  Listener& listener_;
  std::vector<io::Address> listed_;
  std::set<io::Address> followed_;
  Connection* current_ = nullptr;
  size_t requests_in_flight_ = 0;
  io::Signal has_lost_primary_;
  std::vector<frames::PrimaryFrame> received_;
  std::string expanded_;  // The replies among them that came as summaries.
  std::vector<std::pair<size_t, size_t>> ends_of_summaries_;  // The frame's index, and the end in there.
  std::string call_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::gateway
