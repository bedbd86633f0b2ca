#include "storage/feed/backup_directory_list.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "base/checksum.h"
#include "base/codec.h"

namespace spillway::storage {
namespace {

constexpr uint32_t directory_list_version = 1;

}  // namespace

Status BackupDirectoryList::read() {
  ASSIGN_OR_RETURN(const std::string file, disk_.read_file(path_));
  Decoder in(file);
  if (const auto checksum = in.get<uint32_t>(); in.at_end() || checksum != crc32c(in.rest()))
    return error(Code::corrupt, "it fails its checksum");
  if (in.get<uint32_t>() != directory_list_version) return error(Code::corrupt, "it has an unknown version");
  while (!in.at_end()) {
    const Bytes location = in.get_sized();
    const Bytes archive = in.get_sized();
    if (!in.ok()) return error(Code::corrupt, "it is cut short");
    archive_by_location_.emplace(location, archive);
  }
  return {};
}

// The other keepers and the archive have the same, so neither damage nor a full disk stops anything.
void BackupDirectoryList::load() {
  const std::lock_guard lock(mutex_);
  if (const Status status = read(); !status.ok() && !status.is(Code::not_found))
    spdlog::error("cannot read {}; check this disk: {}", path_, status);
}

void BackupDirectoryList::note(const std::string& location, const std::string& archive) {
  const std::lock_guard lock(mutex_);
  archive_by_location_[location] = archive;
  std::string rest;
  Encoder(rest).put(directory_list_version);
  for (const auto& entry : archive_by_location_) Encoder(rest).put_sized(entry.first).put_sized(entry.second);
  std::string file;
  Encoder(file).put(crc32c(rest)).put_raw(rest);
  if (const Status saved = disk_.replace_file(path_, file); !saved.ok())
    spdlog::warn("cannot save {}: {}", path_, saved);
}

std::vector<std::string> BackupDirectoryList::unrecorded_in(const std::string& archive) {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> locations;
  for (const auto& [location, recorded_in] : archive_by_location_) {
    if (recorded_in != archive) locations.push_back(location);
  }
  return locations;
}

}  // namespace spillway::storage
