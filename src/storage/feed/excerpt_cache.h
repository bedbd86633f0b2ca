// ExcerptCache answers the stores' requests for redo from stretches of the log that it has read and sorted
// by shard. So what a keeper reads and parses does not grow with the number of stores. It belongs to one
// worker.
//   EC1. A stretch is read once, also when several stores ask for it at the same time.
//   EC2. A stretch answers only for positions at which one of its groups begins. A row can hold bytes that
//        look like a group, and whoever asks for the log from there must not mislead the others.
//   EC3. The stretch that was used longest ago goes first. So stores that are equally far behind share
//        their reads too.
//   EC4. Long after a stretch has gone, it remembers which shards were in it. A load sends its redo to a few
//        stores at a time, which fall behind. They then pass over the others' redo without a read.
#pragma once

#include <list>
#include <map>
#include <set>

#include "base/metrics.h"
#include "io/tasks/signal.h"
#include "log/redo_feed.h"
#include "storage/fleet/fleet_protocol.h"

namespace spillway::storage {

class ExcerptCache {
 public:
  ExcerptCache(log::RedoFeed& feed, const Layout& layout, uint64_t capacity_bytes)
      : feed_(feed), layout_(layout), capacity_bytes_(capacity_bytes) {}

  // Fills in `end` and `excerpt`. It waits for redo until the deadline.
  RedoReply fetch(const RedoRequest& request, io::Deadline deadline);

  // Any thread may call it.
  void report(MetricsVisitor& visitor) const;

 private:
  struct Stretch {
    struct Group {
      Lsn start;
      size_t first_record;
    };
    struct Record {
      uint32_t offset;
      Shard shard : 32;  // The placement's records, which every store wants, have `shard_count`.
    };

    Lsn end{};
    std::vector<Group> groups;
    std::vector<Record> records;  // With one more, to mark the end of the last.
    std::string bytes;            // As in an excerpt.

    Lsn start() const { return groups.front().start; }
    const Group* group_at(Lsn position) const;
    void copy_records(Lsn from, const ShardSet& wanted, std::string& excerpt) const;
    uint64_t memory_bytes() const;
  };
  using Stretches = std::list<Stretch>;

  struct Outline {
    Lsn end;
    ShardSet shards;
  };

  bool extend(RedoReply& reply, const ShardSet& wanted);
  const Stretch* find(Lsn position);
  Status read(Lsn from, io::Deadline deadline);
  size_t bytes_to_keep(Lsn from, Bytes groups) const;
  void note_outline(const Stretch& stretch);
  Result<Stretch> sort_by_shard(Lsn start, Bytes groups) const;
  void insert(Stretch stretch);
  void erase(Stretches::iterator stretch);

  log::RedoFeed& feed_;
  const Layout layout_;
  const uint64_t capacity_bytes_;

  Stretches by_use_;                           // The most recently used is last.
  std::map<Lsn, Stretches::iterator> by_end_;  // They do not overlap.
  uint64_t memory_bytes_ = 0;
  std::map<Lsn, Outline> outlines_;  // By their start, which is the only position that they answer for.
  std::set<Lsn> being_read_;
  io::Signal read_ended_;

  Counter read_bytes_;
  Counter covered_bytes_;
};

}  // namespace spillway::storage
