// Link is the writer's connection to one keeper. It makes itself again whenever it breaks.
//   L1. Sending never waits. What a keeper cannot take now it is sent later, or fetches from its peers.
//   L2. It sends whole groups, without a gap, and no further than the keeper has room for.
//   L3. Log that is durable already is sent at the pace of BacklogPace.
//   L4. A large group travels in pieces, each of which is answered, so a slow link is not taken for dead.
//   L5. While commits wait for a keeper that gets nothing from its peers, the log is brought from them to it.
//       If they have freed that log, it is told to skip it, as it would if it could ask them itself (M4).
//   L6. It keeps the queue before the keeper short enough for the lease: see FlightWindow.
//   L7. It lives on the writer's worker. Only the encrypting and sending of large batches is left to another.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "io/channel/channel.h"
#include "log/keeper/peer_client.h"
#include "log/protocol/commit_tracker.h"
#include "log/writer/backlog_pace.h"
#include "log/writer/flight_window.h"
#include "log/writer/writer.h"

namespace spillway::log {

class Link {
 public:
  // What all of a writer's links share.
  struct Context {
    io::Environment& environment;
    const WriterOptions& options;
    const Mandate& mandate;
    const CommitTracker& tracker;
    const Tail& tail;
    std::string& scratch;  // Nobody suspends while using it.
    std::function<Status(const io::Address&, const Report&)> on_report;
    std::function<void(const io::Address&)> on_disconnect;
    std::function<void(const io::Address&)> on_other_history;
  };

  Link(const Context& context, io::Address keeper, size_t sending_worker);

  // Sends the log that has been released, and whatever else the keeper must hear at once.
  void ship();
  // Also sends the durable position, if there was no log to take it along.
  void announce_durable();

  void on_lease_lapse(io::Instant now) { connection_.window.on_lease_lapse(now); }
  void resign();

 private:
  // Everything that starts afresh with a connection.
  struct Connection {
    std::unique_ptr<io::Channel> channel;
    bool has_reported = false;
    Lsn next{};
    uint64_t membership_version = 0;
    Incarnation admitted{};
    Round round{};
    Lsn durable{};
    Lsn wanted_end{};
    Lsn lacks_room_at = max_lsn;  // The start of the last group that the keeper had no room for.
    FlightWindow window;
    std::string large_group;  // While it is being sent. `next` is beyond it already.
    Lsn large_group_start{};
    size_t large_group_sent = 0;
  };

  void run();
  Status converse();
  void send_elected();
  bool send_log();
  bool send_groups(Bytes groups);
  bool send_pieces();
  bool send_echo_if_needed();
  bool send_heartbeat() { return send_append(connection_.next, {}); }
  bool send_append(Lsn start, Bytes bytes, bool is_unfinished = false);
  void relay_while_needed();
  bool holds_up_commits() const;
  bool relay(PeerClient& peers);
  void send_skip(Lsn checkpoint);
  Bytes next_groups(size_t most_bytes);
  bool may_never_have_room() const;
  Lsn fetch_until() const;

  const Context& context_;
  const io::Address keeper_;
  const size_t sending_worker_;
  Connection connection_;
  BacklogPace backlog_pace_;
  bool is_lost_ = false;
  io::TaskGroup tasks_;
};

}  // namespace spillway::log
