#include "storage/feed/backup_list.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/formats.h"

namespace spillway::storage {
namespace {

constexpr uint32_t backup_list_version = formats::backup_list.version;

}  // namespace

Status BackupList::read() {
  ASSIGN_OR_RETURN(const std::string file, disk_.read_file(path_));
  Decoder in(file);
  if (const auto checksum = in.get<uint32_t>(); in.at_end() || checksum != crc32c(in.rest()))
    return error(Code::corrupt, "it fails its checksum");
  if (in.get<uint32_t>() != backup_list_version) return error(Code::corrupt, "it has an unknown version");
  while (!in.at_end()) {
    const Bytes record = in.get_sized();
    Backup backup{in.get<Lsn>(), in.get<uint8_t>() != 0, std::string(in.get_sized())};
    if (!in.ok()) return error(Code::corrupt, "it is cut short");
    backups_.emplace(record, std::move(backup));
  }
  return {};
}

// The other keepers and the archive have the same, so neither damage nor a full disk stops anything.
void BackupList::load() {
  const std::lock_guard lock(mutex_);
  if (const Status status = read(); !status.ok() && !status.is(Code::not_found))
    spdlog::error("cannot read {}; check this disk: {}", path_, status);
}

void BackupList::add(const std::string& record, Lsn end, bool is_owed) {
  const std::lock_guard lock(mutex_);
  backups_[record] = {end, is_owed};
  save();
}

void BackupList::note_recorded(const std::string& record, const std::string& archive) {
  const std::lock_guard lock(mutex_);
  const auto found = backups_.find(record);
  if (found == backups_.end()) return;
  found->second = {found->second.end, false, archive};
  save();
}

void BackupList::forget_before(Lsn oldest) {
  const std::lock_guard lock(mutex_);
  std::erase_if(backups_,
                [&](const auto& entry) { return !entry.second.is_owed && entry.second.end < oldest; });
}

void BackupList::save() {
  std::string rest;
  Encoder(rest).put(backup_list_version);
  for (const auto& [record, backup] : backups_)
    Encoder(rest).put_sized(record).put(backup.end).put<uint8_t>(backup.is_owed).put_sized(backup.archive);
  std::string file;
  Encoder(file).put(crc32c(rest)).put_raw(rest);
  if (const Status saved = disk_.replace_file(path_, file); !saved.ok())
    spdlog::warn("cannot save {}: {}", path_, saved);
}

std::vector<std::string> BackupList::unrecorded_in(const std::string& archive) {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> records;
  for (const auto& [record, backup] : backups_) {
    if (backup.archive != archive) records.push_back(record);
  }
  return records;
}

}  // namespace spillway::storage
