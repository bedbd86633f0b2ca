// Keeper is a storage node's part of the log. It stores what the writer sends, votes on writers, helps
// its peers, and feeds the durable log to the page store. docs/internals/log-protocol.md explains the
// protocol.
//   K1. It acknowledges only what is synced, and votes only once its promise is.
//   K2. After every start it has no vote, until a writer has admitted it (P5).
//   K3. A request that is malformed or out of place ends its connection with a Refusal, and changes
//       nothing. A failed sync halts the node.
// It lives on the worker that opened it, and is made and destroyed in a task there. Stop the server
// and whoever reads the feed first.
#pragma once

#include <memory>
#include <vector>

#include "base/metrics.h"
#include "io/channel/channel_server.h"
#include "io/log_throttle.h"
#include "log/keeper/feed.h"
#include "log/keeper/housekeeper.h"
#include "log/keeper/mender.h"
#include "log/keeper/options.h"
#include "log/keeper/replica.h"
#include "log/protocol/hearsay.h"

namespace spillway::log {

class Keeper {
 public:
  static Status check(const KeeperOptions& options);
  // Whether the directory is there, and holds no more than a new file system does.
  static bool is_unused(io::Disk& disk, const std::string& directory);
  // Makes the directory of one of the `members` of a new cluster. The log of one that is restored
  // from a backup starts where the backup's pages end, and has an `origin` that names those pages.
  static Status create(io::Environment& environment, const KeeperOptions& options, const Members& members,
                       Lsn start = {}, TimelineId origin = {});
  // On a directory without a readable control file, it opens as a member that has lost its disk.
  static Result<std::unique_ptr<Keeper>> open(io::Environment& environment, const KeeperOptions& options);

  // Call it once the page store has reported its progress to the feed.
  void serve(io::ChannelServer& server);
  // For its own worker.
  void set_limit(uint64_t bytes) { housekeeper_.set_limit(bytes); }
  void on_pages_growing() { housekeeper_.on_pages_growing(); }  // Any thread may call it.
  // As if it had been started with KeeperOptions::trust_disk.
  void trust_disk() { replica_->trust_disk(); }

  // Any thread may call these.
  NodeId id() const { return id_; }
  RedoFeed& feed() { return feed_; }
  bool has_lost_a_segment() const { return replica_->segments().has_lost_a_name(); }
  void report(MetricsVisitor& visitor) const;

 private:
  // A connection from a candidate or a writer.
  struct Session {
    io::Channel& channel;
    Incarnation incarnation{};  // Set, like the epoch, once the writer has announced itself.
    Epoch epoch{};
    Round round{};
    std::string pieces;  // Of a large group that is still arriving.
  };

  Keeper(io::Environment& environment, const KeeperOptions& options, std::unique_ptr<Replica> replica);

  void serve_writer(io::Channel& channel);
  Status dispatch(Session& session, const io::Message& message);
  Status on_vote(Session& session, const Vote& vote);
  Status on_elected(Session& session, const Elected& elected);
  Status on_append(Session& session, const Append& append, Bytes attachment);
  void serve_peer(io::Channel& channel);
  Status answer_peer(io::Channel& channel);
  Status on_testimony(io::Channel& channel, const io::Message& message);
  void refuse(io::Channel& channel, const Status& reason);

  void sync_continually();
  Report make_report(Round round) const;
  Ballot make_ballot(Round round) const;
  void send_reports();

  const Timing timing_;
  const size_t worker_;
  const std::unique_ptr<Replica> replica_;
  const NodeId id_ = replica_->acceptor().state().id;
  Feed feed_;
  Housekeeper housekeeper_;
  Mender mender_;
  std::vector<Session*> sessions_;
  Hearsay hearsay_;

  std::atomic<Epoch> epoch_{};
  std::atomic<Lsn> synced_{};
  Counter refusals_;
  io::LogThrottle complaints_{std::chrono::seconds(10)};
  Histogram sync_time_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::log
