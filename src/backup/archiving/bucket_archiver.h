// BucketArchiver keeps the archive in a bucket, where one object counts as all the copies that a stretch of the
// log needs. Every keeper has one. One of them uploads, and the others check what it has uploaded.
//   BA1. It counts log as archived only if it has uploaded that itself, or has read the object and found its own
//        log in it. So AV1 holds, and no one keeper can have log freed that the bucket lacks.
//   BA2. Each object goes on from log that is in the bucket already. So however many upload at once, and
//        whenever they die, the archive has no gap.
//   BA3. When log has waited too long, it uploads that itself. It goes on doing so until it fails, or finds that a
//        keeper of a lower rank uploads too. Nobody is elected, and rivals cost only some overlapping objects.
//   BA4. Each attempt at an object has a name of its own (BO1, BO3).
//   BA5. At its start it goes by the names of the latest objects, and checks them meanwhile. Otherwise nobody would
//        upload for seconds after an upgrade. It uploads again the log of one that fails, or else goes back there.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "backup/archiving/log_archiver.h"
#include "backup/blobs/bucket_store.h"

namespace spillway::backup {

class BucketArchiver final : public LogArchiver {
 public:
  // `archive` has one repository, which is on `bucket`.
  static std::unique_ptr<LogArchiver> open(io::Environment& environment, const storage::StoreOptions& options,
                                           Destination archive, BucketStore& bucket, log::RedoFeed& feed,
                                           const ArchivingNodeFacts& facts);
  ~BucketArchiver() override { stop(tasks_); }

 private:
  using FetchedObjects = std::map<ArchiveFileName, std::string>;

  BucketArchiver(io::Environment& environment, const storage::StoreOptions& options, Destination archive,
                 BucketStore& bucket, log::RedoFeed& feed, const ArchivingNodeFacts& facts);

  void run();
  Status take_turn();
  Status archive_the_rest();
  void follow_feed();
  void advance(Lsn position);
  void advance_over(const ArchiveFileName& object);
  uint32_t rank() const;
  bool is_overdue() const;

  Status follow_others();
  void check_meanwhile(const std::vector<ArchiveFileName>& chain);
  bool passes_check(std::span<const ArchiveFileName> rest, FetchedObjects& fetched);
  Status upload_again(Lsn start, Lsn end);
  void go_back_to(Lsn position);
  bool goes_on_from(Lsn position, const ArchiveFileName& name) const;
  Status fetch_series(std::span<const ArchiveFileName> names, FetchedObjects& fetched);
  Result<bool> has_our_log(const ArchiveFileName& name, Bytes object);
  Status read_own_log(LogPacker& log, Lsn end);

  Status upload_for_a_while();
  Status upload(Lsn start, Lsn end, const std::string& chunk);
  Result<ArchiveFileName> put(Lsn start, Lsn end, const std::string& chunk);

  BucketStore& bucket_;
  const uint64_t worthwhile_object_bytes_;
  const uint64_t most_object_bytes_;

  Lsn position_{};                 // The bucket has all before it.
  std::deque<Lsn> bounds_;         // The latest such positions. A group begins at each.
  std::deque<Lsn> recent_starts_;  // Of the latest objects. Those that begin earlier are of no more interest.
  bool has_listed_ = false;
  std::optional<Lsn> checked_;  // BA5. No more counts as archived, while it is set.
  bool has_check_failed_ = false;
  bool knows_an_uploader_ = false;
  std::set<ArchiveFileName> refuted_;
  bool is_uploader_ = false;
  Lsn uploading_since_{};
  Lsn awaited_{};  // The log was durable up to here at `awaited_since_`.
  io::Instant awaited_since_;
  io::Duration usual_wait_{};
  std::string groups_;

  io::TaskGroup tasks_;
};

}  // namespace spillway::backup
