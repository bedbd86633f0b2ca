// LogStreamer sends a keeper's log to its followers: each page store or backup the redo of its shards, and a
// standby the whole groups. It belongs to a worker that does nothing else. For followers that are behind, a
// second one reads the log meanwhile.
//   LS1. It sends only what the keeper's feed yields, which is durable on a majority (R1).
//   LS2. A request opens a stream. Replies follow one another unasked, each from the end of the last, until
//        one says that there is no more for now. So nobody who is behind waits for round trips.
//   LS3. The window is the connection's send queue and socket. A follower that reads nothing holds only
//        those and one reply (R7), delays nobody else, and loses its connection after ten seconds.
#pragma once

#include "io/channel/channel.h"
#include "storage/common/store_options.h"
#include "storage/feed/excerpt_cache.h"

namespace spillway::storage {

class LogStreamer {
 public:
  // What it remembers of one connection.
  struct Session {
    io::Channel& channel;
    std::optional<log::TimelineId> told_of;  // The other end has the whole lineage that ends with this one.
    io::Instant next_notice;
  };

  // `on_read_by_standby` is told a few times a second where each standby reads. It may suspend.
  LogStreamer(io::WorkerSet& workers, log::RedoFeed& feed, const StoreOptions& options,
              std::function<void(Lsn)> on_read_by_standby);

  Status stream_redo(Session& session, RedoRequest request);
  Status stream_log(Session& session, LogRequest request);

  // Any thread may call these.
  void set_checkpoint(Lsn checkpoint) { checkpoint_ = checkpoint; }
  void report(MetricsVisitor& visitor) const { excerpts_.report(visitor); }

 private:
  io::WorkerSet& workers_;
  const size_t reading_worker_;
  log::RedoFeed& feed_;
  const std::function<void(Lsn)> on_read_by_standby_;
  ExcerptCache excerpts_;
  std::atomic<Lsn> checkpoint_ = Lsn{};
};

}  // namespace spillway::storage
