// An archive has a record of each backup that needs its log, so that expiry knows of those that it cannot
// see. A record is a small file, which holds the backup's Location. Each of its writers makes one on each
// server: <archive>/<cluster>.backups-<backup>-<history>-<position>-<directory>-<birth>-<writer>.
//   RC1. The name has all that decides about the log, so damage to the content costs none.
//   RC2. A record without a backup is a starting mark: every backup from its position on has a record. A
//        keeper writes one before its first log, unless the archive has log and no such mark.
//   RC3. A directory is known by its path and its birth. Two disks that take turns at one mount point have
//        the same path, and each may hold a copy of one backup.
//   RC4. A server's lost disk is replaced as a matter of course, so there the directory's birth says nothing.
//        Each backup's own birth is compared with its label instead, and one original part makes an original.
//   RC5. A birth that is unknown is no proof. Then a tombstone frees no record, and only `--forget` does.
#pragma once

#include "backup/repository/repository.h"

namespace spillway::backup {

// It stands where a backup's record has the history.
enum class MarkKind : uint8_t {
  keepers,        // One that has copied its log cannot tell which version wrote that.
  after_old_log,  // An earlier version wrote the log before it. This overrules the first kind.
  operators       // No unknown backup needs any log. This overrules both.
};

inline constexpr std::string_view backup_record_infix = ".backups-";

// Besides these, a birth is a checksum of when a directory was made.
inline constexpr uint32_t unknown_birth = 0;
inline constexpr uint32_t birth_of_original = 1;      // RC4.
inline constexpr uint32_t birth_of_undated_copy = 2;  // RC4, on a file system that has no births.

// Who writes the records of copies, where a keeper puts its address.
inline constexpr std::string_view expiry_as_writer = "expiry";

// One copy of a backup, as the operator names it.
struct CopyId {
  BackupId backup{};
  uint32_t directory = 0;

  std::string to_string() const { return fmt::format("{:016x}_{:08x}", raw(backup), directory); }
  static std::optional<CopyId> parse(std::string_view text);
  auto operator<=>(const CopyId&) const = default;
};

struct BackupRecord {
  BackupId backup{};
  log::TimelineId history{};
  Lsn position{};          // It needs no earlier log.
  uint32_t directory = 0;  // Each copy of a backup has its own record.
  uint32_t birth = 0;      // RC3.
  std::string place;       // Empty if all its files are damaged.

  static BackupRecord of(const BackupPlan& plan, log::TimelineId history, const std::string& place);
  static BackupRecord starting_mark(Lsn position, MarkKind kind = MarkKind::keepers) {
    return of({.began_at = position}, log::TimelineId{static_cast<uint8_t>(kind)}, "/");
  }

  CopyId copy() const { return {backup, directory ^ birth}; }
  bool is_starting_mark() const { return backup == BackupId{}; }
  bool is_starting_mark(MarkKind kind) const {
    return is_starting_mark() && raw(history) == static_cast<uint8_t>(kind);
  }
  static auto fields(auto& r) {
    return std::tie(r.backup, r.history, r.position, r.directory, r.birth, r.place);
  }
};

struct StoredRecord : BackupRecord {
  struct File {
    Repository* repository;
    std::string path;
  };

  std::vector<File> files;
  bool was_announced = false;  // By `backup`, through a keeper.

  // Whether it stands for the copy with that birth, in its directory.
  bool is_of(uint32_t copy_birth) const;
  // RC5. Whether it is of no use once expiry has removed the copy with that birth from its directory.
  bool ends_with(uint32_t copy_birth) const;
};

uint32_t checksum_of_directory(const std::string& location);
// Without the servers, which may be spelled in many ways.
uint32_t checksum_of_path(const std::string& location);
// RC3. Unlike a file with an id, no tool copies it along. Unknown on backup servers (RC4), and where
// the file system does not say when a directory was made.
uint32_t birth_of_directory(const std::string& location);

using WriteRecord = Status (Repository::*)(const std::string& path, const std::string& content);

// On every server that it is not yet known to be on. It fails if any has not taken it.
Status write_backup_record(const Destination& archive, ClusterId cluster, std::string_view writer,
                           const StoredRecord& record, WriteRecord write = &Repository::add_keepers_record);

// RC2. It does without the servers that fail, as long as one does not.
Status write_starting_mark(const Destination& archive, ClusterId cluster, std::string_view keeper,
                           const BackupRecord& mark);

Result<std::vector<StoredRecord>> read_backup_records(const Destination& archive, ClusterId cluster);

// The Location of that directory on the same machines as `location`, in a form that holds for any process.
std::string absolute_location(const std::string& location, const std::string& directory);

}  // namespace spillway::backup
