// ExcerptCache answers the stores' requests for redo from stretches of the log that it has read and indexed
// by shard. So what a keeper reads and parses does not grow with the number of stores. It belongs to one
// worker.
//   EC1. A stretch is read once, also when several stores ask for it at the same time.
//   EC2. A stretch answers only for positions at which one of its groups begins. A row can hold bytes that
//        look like a group, and whoever asks for the log from there must not mislead the others.
//   EC3. The stretch that was used longest ago goes first. So stores that are equally far behind share
//        their reads too. What is read for them displaces at most a quarter of the newest log.
//   EC4. Long after a stretch has gone, it remembers which shards were in it. A load sends its redo to a few
//        stores at a time, which fall behind. They then pass over the others' redo without a read.
//   EC5. Of the stores that it no longer has the log for, the one that is furthest behind is read for first.
//        It takes the others along as it reaches them, so one pass over the log serves them all. Nobody
//        waits for that longer than 20 ms, and the newest log is read without waiting.
//   EC6. While much log is left, another worker reads and indexes it, ahead of the stores. A read passes through
//        three threads and the disk, so one at a time would be hardly faster than a fast log. Several are under
//        way at once wherever the outlines say where the next will begin.
#pragma once

#include <list>
#include <map>
#include <set>

#include "base/metrics.h"
#include "io/tasks/signal.h"
#include "io/tasks/task.h"
#include "log/redo_feed.h"
#include "storage/feed/indexed_log.h"
#include "storage/fleet/fleet_protocol.h"

namespace spillway::storage {

class ExcerptCache {
 public:
  ExcerptCache(io::WorkerSet& workers, size_t reading_worker, log::RedoFeed& feed, const Layout& layout,
               uint64_t capacity_bytes)
      : workers_(workers),
        reading_worker_(reading_worker),
        feed_(feed),
        layout_(layout),
        capacity_bytes_(capacity_bytes),
        reads_ahead_(workers) {}

  // Fills in `end`, `excerpt` and `has_more`. It waits for redo until the deadline.
  RedoReply fetch(const RedoRequest& request, io::Deadline deadline);

  // Any thread may call it.
  void report(MetricsVisitor& visitor) const;

 private:
  struct Stretch {
    IndexedLog log;
    bool is_old;  // Later log had been read before it.
  };
  using Stretches = std::list<Stretch>;

  struct Outline {
    Lsn end;
    ShardSet shards;
  };

  bool extend(RedoReply& reply, const ShardSet& wanted);
  const IndexedLog* find(Lsn position);
  Status read_or_wait(Lsn from, io::Deadline turn, io::Deadline deadline);
  void read_ahead(Lsn from, const ShardSet& wanted);
  Lsn likely_end_of_read(Lsn from) const;
  Status read(Lsn from, io::Deadline deadline);
  Status read_and_index(Lsn from, io::Deadline deadline);
  bool has_much_after(Lsn position) const;
  const Outline* outline_to_skip(Lsn position, const ShardSet& wanted) const;
  size_t bytes_to_keep(Lsn from, Bytes groups) const;
  void note_outline(const IndexedLog& log);
  void insert(Stretch stretch);
  void erase(Stretches::iterator stretch);

  io::WorkerSet& workers_;
  const size_t reading_worker_;
  log::RedoFeed& feed_;
  const Layout layout_;
  const uint64_t capacity_bytes_;

  std::array<Stretches, 2> by_use_;            // By `is_old`. The most recently used is last.
  std::map<Lsn, Stretches::iterator> by_end_;  // They do not overlap.
  std::array<uint64_t, 2> memory_bytes_{};     // By `is_old`.
  Lsn newest_{};                               // The end of all that it has read.
  Lsn durable_{};                              // The log reaches at least so far.
  std::map<Lsn, Outline> outlines_;  // By their start, which is the only position that they answer for.
  std::set<Lsn> being_read_;
  // EC5. Until it expires, old log beyond this position has to wait.
  struct Scan {
    Lsn position{};
    io::Instant expires_at;
  } scan_;
  io::Signal read_ended_;

  Counter read_bytes_;
  Counter covered_bytes_;
  io::TaskGroup reads_ahead_;
};

}  // namespace spillway::storage
