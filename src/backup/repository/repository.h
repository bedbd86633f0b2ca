// A Repository is one machine's share of the backups and the archive: this machine's own disk, a bucket, or a
// backup server. The work that touches much data is done where the data is, and only its result travels.
// Tasks on any worker may call it.
//   BR1. A failure that may pass by itself is unavailable or timed_out. Any other needs a person.
//   BR2. Every call may be repeated, except that an append then fails.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "backup/format/archive_format.h"
#include "backup/format/backup_file.h"
#include "backup/format/piece.h"
#include "io/network.h"

namespace spillway::backup {

// Tells one machine to go on with its part of a backup.
struct PartOrder {
  uint64_t command = 0;  // Random, so that two commands do not take the same backup at once.
  BackupPlan plan;
  std::vector<io::Address> keepers;
  // A part that has a label is taken up again only if this is that label's time. Otherwise an order that
  // had been held up on its way could arrive after the end, and undo a backup that was reported complete.
  io::WallTime void_label;
  bool shares_disk_with_log = false;

  static auto fields(auto& o) {
    return std::tie(o.command, o.plan, o.keepers, o.void_label, o.shares_disk_with_log);
  }
};

struct PartState {
  // Not zero once the part has all its pages. It is another number if it has had to copy any since.
  uint64_t copy = 0;
  Lsn recorded{};        // It has its redo up to here, which is a position.
  uint64_t extents = 0;  // Zero until they have been listed.
  uint64_t copied_extents = 0;
  uint64_t copied_bytes = 0;  // Since this machine last took the work up.
  std::string obstacle;       // What it is waiting for, if anything.
  io::WallTime label;         // The time in its label, if it has one. All else is then empty.

  bool is_sealed() const { return label != io::WallTime(); }
  static auto fields(auto& s) {
    return std::tie(s.copy, s.recorded, s.extents, s.copied_extents, s.copied_bytes, s.obstacle, s.label);
  }
};

// Where a backup ends. A part agrees only if its `copy` is still the one that the command saw.
struct PartEnd {
  uint64_t command = 0;
  uint64_t copy = 0;
  Lsn position{};
  io::WallTime taken_at;
  page::ClusterTime cluster_time;  // See BackupLabel for these.
  std::vector<io::Address> keepers;
  std::string cluster_directory;
  std::string signed_head;

  static auto fields(auto& e) {
    return std::tie(e.command, e.copy, e.position, e.taken_at, e.cluster_time, e.keepers, e.cluster_directory,
                    e.signed_head);
  }
};

struct ShardCheck {
  uint64_t page_bytes = 0;
  uint64_t quarantined_pages = 0;
};

class Repository {
 public:
  virtual ~Repository() = default;

  // For people: the path, and the server if there is one.
  virtual std::string describe(const std::string& path) const = 0;

  // Fails as not_found only if there is no directory of that name.
  virtual Result<std::vector<std::string>> list(const std::string& directory) = 0;
  // The pieces and segments of a part that has a label, in order, without those that have been cut short.
  virtual Result<std::vector<std::string>> list_whole_files(const std::string& directory) = 0;
  virtual Result<bool> is_link(const std::string& path) = 0;
  // The same place without links. A server fails if that place is outside its directory.
  virtual Result<std::string> resolve_links(const std::string& path) = 0;
  // See birth_of_directory().
  virtual Result<uint32_t> birth_of(const std::string& directory) = 0;
  // Of whoever reads the files, and so decrypts them. Empty if that has none.
  virtual Result<std::string> master_key_id() = 0;
  virtual Result<std::string> read(const std::string& path) = 0;
  virtual Result<std::vector<std::string>> read_pages(const std::string& directory,
                                                      const PieceChain& chain) = 0;
  virtual Result<ExcerptsByShard> read_redo(const std::string& directory, BackupId backup,
                                            const SegmentName& segment, const storage::ShardSet& wanted) = 0;
  virtual Result<ArchiveExcerpt> read_archive(const std::string& path, const ArchiveQuery& query) = 0;

  // Durably. It fails as already_exists unless the file ends at `offset`, so nothing is ever overwritten.
  static constexpr uint64_t wherever_it_ends = io::Disk::wherever_it_ends;
  virtual Status append_to_archive(const std::string& path, uint64_t offset, const std::string& chunks) = 0;
  virtual Status sync_archive(const std::string& path) = 0;
  // See backup_records.h. A keeper has no right but to append.
  Status add_keepers_record(const std::string& path, const std::string& content) {
    Status written = append_to_archive(path, 0, content);
    return written.is(Code::already_exists) ? Status() : written;
  }

  // Begins or resumes the part, and says how far it has come.
  virtual Result<PartState> advance_part(const std::string& directory, const PartOrder& order) = 0;
  // Writes the label.
  virtual Status seal_part(const std::string& directory, const PartEnd& end) = 0;
  // Removes the mark of an unfinished part, if that has a label. It can then never be taken up again (BL3).
  virtual Status commit_part(const std::string& directory) = 0;
  // Builds each page of the shard as a restore would.
  virtual Result<ShardCheck> check_shard(const std::string& directory, storage::Shard shard) = 0;

  virtual Status set_expiry_mark(const std::string& directory, bool is_marked) = 0;
  // Only one that has the mark. It leaves the files that are not a backup's, and then the directory too.
  virtual Status remove_part(const std::string& directory) = 0;
  // A file of log, a record of a backup, or a tombstone.
  virtual Status remove_from_archive(const std::string& path) = 0;
  // A record of a backup or a tombstone, durably, unless it is there.
  virtual Status add_record(const std::string& path, const std::string& content) = 0;
};

// A path on each of some machines.
struct Destination {
  std::vector<std::unique_ptr<Repository>> repositories;
  std::string path;

  // For a backup that is complete, before anybody relies on it.
  Status commit_backup(const std::string& directory) const {
    for (const auto& repository : repositories) RETURN_IF_ERROR(repository->commit_part(directory));
    return {};
  }
};

}  // namespace spillway::backup
