// RedoRecorder follows the log for one part of a backup, and writes the redo of that part's shards to its
// directory. It belongs to the worker that opened it.
//   RR1. The keepers treat it as a store that counts for nothing. They keep log for it while they have
//        room, and never hold the checkpoint or a commit back for it.
//   RR2. Its segments have no gap. If the log that it needs has been freed, it drops them and starts
//        again at the end of the log.
//   RR3. The part, and its base, are of one history, however often it is resumed (PV1, PV2).
//   RR4. A damaged segment is dropped with all before it, so the start rises.
#pragma once

#include "backup/format/redo_segment.h"
#include "io/tasks/sync.h"
#include "storage/feed/remote_source.h"

namespace spillway::backup {

class RedoRecorder {
 public:
  // It goes on from the segments among `files`, and removes those that a gap cuts off from the newest.
  static Result<std::unique_ptr<RedoRecorder>> open(io::Environment& environment, BlobStore& blobs,
                                                    const std::string& directory, const BackupPlan& plan,
                                                    const std::vector<io::Address>& keepers,
                                                    const std::vector<std::string>& files,
                                                    const log::TimelinePoint& base);

  // Waits a moment for more redo. It fails only if it cannot write, or if the log is of another history.
  Status record_more();
  // Makes all that is recorded durable.
  Status save();
  bool is_saving() const { return is_saving_; }
  // It has yet to ask for the log that comes next, or is about to drop segments (RR2, RR4).
  bool may_start_again() const { return !has_asked_ || times_found_freed_ > 0 || damaged_until_; }

  void doubt_segments() { unchecked_ = segments_; }
  // Reads those that are in doubt, while another task goes on recording (RR4).
  Status check_segments();
  uint64_t checked_segments() const { return checked_segments_; }

  Lsn start() const { return segments_.front().start; }
  Lsn recorded() const { return recorded_; }
  const std::vector<SegmentName>& segments() const { return segments_; }
  std::vector<io::Address> keepers() const { return source_.keepers(); }
  bool has_heard_a_keeper() const { return source_.provenance().has_followed(); }
  // Before pages from a store are kept.
  Status accept_pages_of(const log::TimelinePoint& store);
  // That of the log now. It fails unless that includes all that the part has.
  Result<log::Lineage> confirm_lineage();

 private:
  RedoRecorder(io::Environment& environment, BlobStore& blobs, std::string directory, BackupPlan plan,
               const std::vector<io::Address>& keepers);

  Status resume_provenance(const std::vector<std::string>& files, const log::TimelinePoint& base);
  Status save_point(Lsn at_least);
  Status start_at(Lsn position);
  Status drop_segments_until(Lsn position);
  Status take(const storage::RedoBatch& batch);
  Status skip_freed_log();
  void report();

  io::Environment& environment_;
  BlobStore& blobs_;
  const std::string directory_;
  const BackupPlan plan_;
  const storage::ShardSet shards_;
  const storage::StoreOptions options_;
  storage::RemoteSource source_;

  std::vector<SegmentName> segments_;  // Never empty, once it is open.
  std::vector<SegmentName> unchecked_;
  uint64_t checked_segments_ = 0;
  std::optional<Lsn> damaged_until_;
  Lsn recorded_{};
  std::optional<log::TimelinePoint> saved_point_;
  io::Mutex saving_point_;
  ExcerptsByShard unsaved_ = ExcerptsByShard(storage::shard_count);
  uint64_t unsaved_bytes_ = 0;
  io::Instant saved_at_ = io::now();
  bool is_saving_ = false;
  bool has_asked_ = false;
  size_t times_found_freed_ = 0;
};

}  // namespace spillway::backup
