// A segment holds a backup's redo from one stretch of the log, in a section for each shard. So a store that
// is being restored reads only the redo of its own shards.
#pragma once

#include <vector>

#include "backup/format/backup_file.h"
#include "backup/format/label.h"
#include "io/master_key.h"
#include "page/redo.h"

namespace spillway::backup {

// An excerpt is a series of records, each after its LSN. Those of one page are in the order of the log.
inline void add_to_excerpt(const page::Record& record, std::string& excerpt) {
  page::write_record(Encoder(excerpt).put(record.lsn), record);
}

template <typename Visit>
Status for_each_in_excerpt(Bytes excerpt, Visit visit) {
  Decoder in(excerpt);
  while (!in.at_end()) {
    const auto lsn = in.get<Lsn>();
    if (const std::optional<page::Record> record = page::read_record(in, lsn))
      RETURN_IF_ERROR(visit(*record));
  }
  return in.finish("excerpt of the log");
}

// One for each shard, which is empty if that was not asked for.
using ExcerptsByShard = std::vector<std::string>;

// Returns the size of the file.
Result<uint64_t> write_segment(BlobStore& blobs, const std::string& directory, BackupId backup,
                               const SegmentName& name, const ExcerptsByShard& excerpts,
                               const io::MasterKeys& keys);

// It reads and checks only the sections of the `wanted` shards.
Result<ExcerptsByShard> read_segment(BlobStore& blobs, const std::string& directory, BackupId backup,
                                     const SegmentName& name, const storage::ShardSet& wanted,
                                     const io::MasterKeys& keys);

}  // namespace spillway::backup
