#include "backup/repository/backup_directories.h"

#include <filesystem>
#include <map>

#include "backup/repository/archive_files.h"
#include "base/checksum.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

std::string prefix_of_records(const Destination& archive, ClusterId cluster) {
  return storage::last_name_of_path(archive_directory_of(archive.path, cluster))
      .append(backup_directory_infix);
}

std::string key_of_record(const std::string& location) { return fmt::format("{:08x}", crc32c(location)); }

}  // namespace

Status record_backup_directory(const Destination& archive, ClusterId cluster, const io::Address& node,
                               const std::string& location) {
  const std::string path = path_in(archive.path, fmt::format("{}{}-{}", prefix_of_records(archive, cluster),
                                                             key_of_record(location), node));
  Status outcome;
  for (const auto& repository : archive.repositories) {
    Status written = repository->append_to_archive(path, 0, location);
    if (!written.ok() && !written.is(Code::already_exists)) outcome = std::move(written);
  }
  return outcome;
}

Result<std::set<std::string>> read_backup_directories(const Destination& archive, ClusterId cluster) {
  const std::string prefix = prefix_of_records(archive, cluster);
  std::set<std::string> locations;
  std::map<std::string, std::string> damaged;  // A file for each key.
  for (const auto& repository : archive.repositories) {
    const Result<std::vector<std::string>> names = repository->list(archive.path);
    if (names.status().is(Code::not_found)) continue;
    RETURN_IF_ERROR(names.status());
    for (const std::string& name : *names) {
      if (!name.starts_with(prefix)) continue;
      const std::string key = name.substr(prefix.size(), key_of_record("").size());
      const std::string path = path_in(archive.path, name);
      const Result<std::string> location = repository->read(path);
      if (!is_unreadable(location.status())) RETURN_IF_ERROR(location.status());
      if (location.ok() && key_of_record(*location) == key) {
        locations.insert(*location);
      } else {
        damaged[key] = repository->describe(path);
      }
    }
  }
  for (const std::string& location : locations) damaged.erase(key_of_record(location));
  if (damaged.empty()) return locations;
  return error(Code::corrupt, "{} is damaged, and named a directory of backups", damaged.begin()->second);
}

std::string absolute_location(const std::string& location, const std::string& directory) {
  if (storage::Location::names_servers(location))
    return location.substr(0, location.find('/', location.find("//") + 2)) + directory;
  std::error_code failure;
  const std::filesystem::path absolute = std::filesystem::absolute(directory, failure);
  if (failure) return directory;
  // A link may lead elsewhere by the time that the record is read.
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(absolute, failure);
  return ((failure ? absolute : resolved) / "").lexically_normal().parent_path().string();
}

}  // namespace spillway::backup
