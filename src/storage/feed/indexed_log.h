// IndexedLog is a stretch of the log that has been parsed once, so that any store's records can be picked out
// of it without parsing it again. It does no I/O.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "storage/placement/shards.h"

namespace spillway::storage {

class IndexedLog {
 public:
  // `groups` are whole, and there is at least one.
  static Result<IndexedLog> parse(Lsn start, std::string groups, const Layout& layout);

  Lsn start() const { return start_; }
  Lsn end() const { return start_ + groups_.size(); }
  bool has_group_at(Lsn position) const;
  // Those that it has records of. None if it has a placement, which every store wants.
  std::optional<ShardSet> shards() const;
  // Appends the wanted records and the placement's, from that position on, each after its LSN.
  void copy_records(Lsn from, const ShardSet& wanted, std::string& excerpt) const;
  uint64_t memory_bytes() const;

 private:
  struct Record {
    uint32_t offset;
    uint32_t size : 23;
    uint32_t shard : 9;  // The placement's records have `shard_count`.
  };

  Lsn start_{};
  std::string groups_;
  std::vector<uint32_t> group_offsets_;
  std::vector<Record> records_;
};

}  // namespace spillway::storage
