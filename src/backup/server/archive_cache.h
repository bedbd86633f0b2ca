// ArchiveCache keeps the files from before the archive was packed that a server has lately sorted by shard. All stores of a
// restore ask for the same files, each for its own shards. Without it, a server would read and parse the
// whole archive once for each of them, and a restore would be the slower the more stores it had. Any task may
// call it.
//   AC1. It answers as the file itself would have a few seconds ago, and only if that has not grown since.
//   AC2. Those who ask for one file at the same time share one reading of it. So the store that is furthest
//        ahead waits for the disk, and those behind it catch up.
#pragma once

#include <list>
#include <memory>

#include "backup/format/archive_format.h"
#include "io/environment.h"
#include "io/tasks/sync.h"

namespace spillway::backup {

class ArchiveCache {
 public:
  ArchiveCache(io::Environment& environment, uint64_t capacity_bytes)
      : disk_(environment.disk()), capacity_bytes_(capacity_bytes), tasks_(environment) {}

  Result<ArchiveExcerpt> read(const std::string& path, const ArchiveQuery& query);

 private:
  struct Entry {
    std::string key;
    uint64_t file_bytes = 0;
    io::Instant drop_at;
    io::Mutex reading;
    // The excerpt of all shards, and apart from it its records. Neither changes once the first is there.
    std::optional<ArchiveExcerpt> summary;
    ExcerptsByShard records;
  };

  std::shared_ptr<Entry> find_or_add(std::string key, uint64_t file_bytes);
  void drop_old_entries();

  io::Disk& disk_;
  const uint64_t capacity_bytes_;

  Latch latch_;
  std::list<std::shared_ptr<Entry>> entries_;  // Oldest first.
  uint64_t bytes_ = 0;                         // Of their files.
  bool is_watched_ = false;

  io::TaskGroup tasks_;
};

}  // namespace spillway::backup
