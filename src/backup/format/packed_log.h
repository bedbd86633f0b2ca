// A stretch of the log as the archive stores it: sorted by shard, compressed, and encrypted if there is a master
// key. packed_log.cc has the layout.
//   PL1. It has every record with its position, every tick, and where the groups that change no page lie. It
//        does not have the bounds between the other groups, since a restore ends only at a tick or a chunk's end.
//   PL2. Its index holds no row, and is readable without a key. So the archive can be checked, repaired and
//        expired by whoever lacks the key of its time.
//   PL3. A section can be read, checked and opened alone. So a store fetches only the redo of its own shards.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "backup/format/data_key.h"
#include "io/tasks/worker_set.h"
#include "page/tick.h"
#include "storage/placement/shards.h"

namespace spillway::backup {

// It points into the bytes from which it was parsed.
struct PackedLog {
  // A group that changes no page, or a tick.
  struct Landmark {
    uint64_t offset = 0;
    uint64_t size = 0;  // Zero for a tick that has records.
    std::optional<page::Tick> tick;
  };

  // The records of some shards that follow each other.
  struct Section {
    storage::Shard first_shard = 0;
    storage::Shard end_shard = 0;
    uint32_t plain_bytes = 0;
    uint32_t checksum = 0;
    Bytes stored;

    bool has_any_of(const storage::ShardSet& shards) const;
  };

  // It is enough to tell packed log from whole groups, and to know the size of the index.
  static constexpr size_t prefix_bytes = 8;

  uint32_t log_bytes = 0;
  Bytes wrapped_key;  // Empty if it is not encrypted.
  Bytes outline;
  std::vector<Section> sections;

  // How many bytes, from the start, are not in sections. Nothing unless they begin packed log.
  static std::optional<size_t> size_of_index(Bytes bytes);
  // It touches no section.
  static std::optional<PackedLog> parse(Bytes bytes);

  bool is_intact(const storage::ShardSet& shards) const;
  Result<std::vector<Landmark>> landmarks() const;
  // It begins at `start` in the log. Each shard's records come in the order of the log.
  using Visit = absl::FunctionRef<void(storage::Shard, const page::Record&)>;
  Status for_each_record(ClusterId cluster, Lsn start, const storage::ShardSet& wanted,
                         const io::MasterKeys& keys, Visit visit) const;
};

// Who compresses a large stretch: the caller's worker and the next ones, so many in all. One worker alone would
// not keep up with the fastest log (journal/archive-by-shard.md).
struct PackingWorkers {
  io::WorkerSet* workers = nullptr;
  size_t count = 1;
};

// Takes a stretch of the log bit by bit, and packs it. One task may call it.
class LogPacker {
 public:
  LogPacker(ClusterId cluster, const storage::Layout& layout, Lsn start)
      : cluster_(cluster), layout_(layout), start_(start), end_(start), end_of_landmark_(start) {}

  Lsn start() const { return start_; }
  Lsn end() const { return end_; }
  uint64_t size() const { return end_ - start_; }
  bool empty() const { return end_ == start_; }

  // Whole groups, which go on from end(). Once that has failed, so does pack().
  Status add(Bytes groups);
  // Adds to `out`.
  Status pack(const io::MasterKeys& keys, std::string& out, PackingWorkers helpers = {}) const;
  // Whether that, which begins where this does, is the same log.
  Result<bool> equals(const PackedLog& packed, const io::MasterKeys& keys) const;

 private:
  struct ShardRedo {
    std::string heads;
    std::string payloads;
    page::Record last;

    size_t size() const { return heads.size() + payloads.size(); }
  };

  void add_record(const page::Record& record);
  void add_landmark(Bytes group, bool has_records);
  // The two halves of what the section with those shards holds.
  std::string heads_of(storage::Shard first, storage::Shard end) const;
  std::string payloads_of(storage::Shard first, storage::Shard end) const;

  ClusterId cluster_;
  storage::Layout layout_;
  Lsn start_;
  Lsn end_;
  std::vector<ShardRedo> shards_{storage::shard_count};
  std::string outline_;
  Lsn end_of_landmark_;
  page::ClusterTime last_time_;
  Status failure_;
};

}  // namespace spillway::backup
