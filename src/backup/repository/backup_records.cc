#include "backup/repository/backup_records.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <map>

#include "backup/repository/archive_files.h"
#include "base/checksum.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

using RecordsByKey = std::map<std::string, StoredRecord>;

std::string prefix_of_records(const Destination& archive, ClusterId cluster) {
  return archive_directory_of(archive.path, cluster).append(backup_record_infix);
}

// What lies between the prefix and the writer.
std::string key_of_record(const BackupRecord& record) {
  return fmt::format("{:016x}-{:016x}-{:x}-{:08x}-{:08x}-", raw(record.backup), raw(record.history),
                     raw(record.position), record.directory, record.birth);
}

std::string path_of_record(const Destination& archive, ClusterId cluster, std::string_view writer,
                           const BackupRecord& record) {
  return (prefix_of_records(archive, cluster) + key_of_record(record)).append(writer);
}

std::optional<BackupRecord> parse_key_of_record(std::string_view name) {
  std::string_view rest = name;
  const auto next_number = [&] {
    uint64_t number = 0;
    const size_t digits = std::from_chars(rest.begin(), rest.end(), number, 16).ptr - rest.begin();
    rest.remove_prefix(std::min(digits + 1, rest.size()));
    return number;
  };
  const BackupRecord record{BackupId{next_number()}, log::TimelineId{next_number()}, Lsn{next_number()},
                            static_cast<uint32_t>(next_number()), static_cast<uint32_t>(next_number())};
  return name.starts_with(key_of_record(record)) ? std::optional(record) : std::nullopt;
}

Status list_records(Repository& repository, const Destination& archive, ClusterId cluster,
                    RecordsByKey& records) {
  const Result<std::vector<std::string>> names = repository.list(archive.path);
  if (names.status().is(Code::not_found)) return {};
  RETURN_IF_ERROR(names.status());
  const std::string prefix = storage::last_name_of_path(prefix_of_records(archive, cluster));
  for (const std::string& name : *names) {
    if (!name.starts_with(prefix)) continue;
    const std::optional<BackupRecord> record = parse_key_of_record(Bytes(name).substr(prefix.size()));
    if (!record) continue;
    StoredRecord& stored = records.try_emplace(key_of_record(*record), StoredRecord{*record}).first->second;
    stored.files.push_back({&repository, path_in(archive.path, name)});
    stored.was_announced |= name.substr(prefix.size() + key_of_record(*record).size()) != expiry_as_writer;
  }
  return {};
}

Status read_place(StoredRecord& record) {
  for (const auto& [repository, path] : record.files) {
    const Result<std::string> place = repository->read(path);
    if (may_pass(place.status())) return place.status();
    if (!place.ok() || checksum_of_directory(storage::parent_of_path(*place)) != record.directory) continue;
    record.place = *place;
    return {};
  }
  return {};  // RC1.
}

size_t start_of_path(const std::string& location) {
  if (!storage::Location::names_servers(location)) return 0;
  return std::min(location.find('/', location.find("//") + 2), location.size());
}

}  // namespace

std::optional<CopyId> CopyId::parse(std::string_view text) {
  uint64_t backup = 0;
  uint32_t directory = 0;
  const char* const rest = std::from_chars(text.begin(), text.end(), backup, 16).ptr;
  if (rest != text.end()) std::from_chars(rest + 1, text.end(), directory, 16);
  const CopyId parsed{BackupId{backup}, directory};
  return backup != 0 && parsed.to_string() == text ? std::optional(parsed) : std::nullopt;
}

uint32_t birth_of_directory(const std::string& location) {
  struct statx directory{};
  if (storage::Location::names_servers(location) ||
      statx(AT_FDCWD, location.c_str(), 0, STATX_BTIME, &directory) != 0)
    return unknown_birth;
  std::string birth;
  if ((directory.stx_mask & STATX_BTIME) != 0)
    birth = fmt::format("{}.{}", directory.stx_btime.tv_sec, directory.stx_btime.tv_nsec);
  // ext4 dates its root only to the second, and nothing if its inodes are small. The ids of some other file systems change with each mount.
  if (struct statfs disk{}; statfs(location.c_str(), &disk) == 0 && disk.f_type == EXT4_SUPER_MAGIC)
    birth += bytes_of(disk.f_fsid);
  return birth.empty() ? unknown_birth : crc32c(birth);
}

uint32_t checksum_of_path(const std::string& location) {
  return checksum_of_directory(location.substr(start_of_path(location)));
}

uint32_t checksum_of_directory(const std::string& location) {
  return crc32c(Bytes(location).substr(0, location.find_last_not_of('/') + 1));
}

BackupRecord BackupRecord::of(const BackupPlan& plan, log::TimelineId history, const std::string& place) {
  const std::string directory = storage::parent_of_path(place);
  const uint32_t birth = plan.id == BackupId{} ? 0 : birth_of_directory(directory);
  return {plan.id, history, plan.began_at, checksum_of_directory(directory), birth, place};
}

bool StoredRecord::is_of(uint32_t copy_birth) const {
  return birth == copy_birth || (was_announced && birth == unknown_birth && copy_birth == birth_of_original);
}

// Example: two disks take turns at one mount point, and each has a copy. If neither has a birth, they share one
// record, and the expiry of one copy would free the log of the other.
bool StoredRecord::ends_with(uint32_t copy_birth) const {
  return is_of(copy_birth) && copy_birth != unknown_birth && copy_birth != birth_of_undated_copy;
}

Status write_backup_record(const Destination& archive, ClusterId cluster, std::string_view writer,
                           const StoredRecord& record, WriteRecord write) {
  Status outcome;
  for (const auto& repository : archive.repositories) {
    if (std::ranges::count(record.files, repository.get(), &StoredRecord::File::repository) > 0) continue;
    Status written = (*repository.*write)(path_of_record(archive, cluster, writer, record), record.place);
    if (!written.ok()) outcome = std::move(written);
  }
  return outcome;
}

Status write_starting_mark(const Destination& archive, ClusterId cluster, std::string_view keeper,
                           const BackupRecord& mark) {
  Status outcome;
  ArchiveListing listing;
  std::vector<Repository*> servers;
  for (const auto& repository : archive.repositories) {
    outcome = listing.add_cluster(*repository, archive_directory_of(archive.path, cluster));
    if (outcome.ok()) servers.push_back(repository.get());
  }
  // Only now, since another keeper's mark is there before its log.
  RecordsByKey records;
  for (Repository* server : servers) list_records(*server, archive, cluster, records).ignore();
  const auto is_mark = [](const auto& entry) { return entry.second.is_starting_mark(); };
  if (!listing.files.empty() && std::ranges::none_of(records, is_mark)) return {};

  bool is_written = false;
  for (Repository* server : servers) {
    outcome = server->add_keepers_record(path_of_record(archive, cluster, keeper, mark), mark.place);
    is_written |= outcome.ok();
  }
  return is_written ? Status() : outcome;
}

Result<std::vector<StoredRecord>> read_backup_records(const Destination& archive, ClusterId cluster) {
  RecordsByKey listed;
  for (const auto& repository : archive.repositories)
    RETURN_IF_ERROR(list_records(*repository, archive, cluster, listed));
  std::vector<StoredRecord> records;
  for (auto& [key, record] : listed) RETURN_IF_ERROR(read_place(records.emplace_back(std::move(record))));
  return records;
}

std::string absolute_location(const std::string& location, const std::string& directory) {
  if (storage::Location::names_servers(location))
    return location.substr(0, start_of_path(location)) + directory;
  std::error_code failure;
  const std::filesystem::path absolute = std::filesystem::absolute(directory, failure);
  if (failure) return directory;
  // A link may lead elsewhere by the time that the record is read.
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(absolute, failure);
  return ((failure ? absolute : resolved) / "").lexically_normal().parent_path().string();
}

}  // namespace spillway::backup
