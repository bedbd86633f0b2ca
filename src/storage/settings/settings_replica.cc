#include "storage/settings/settings_replica.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "base/checksum.h"
#include "base/formats.h"
#include "base/units.h"
#include "log/protocol/encoding.h"
#include "storage/common/small_file.h"

namespace spillway::storage {
namespace {

constexpr uint32_t file_version = formats::log_settings.version;

// In every version: a checksum of the rest, the version, and the record.
std::string file_of(const SettingsRecord& record) {
  std::string rest;
  Encoder(rest).put(file_version).put_raw(encode_fields(record));
  std::string file;
  Encoder(file).put(crc32c(rest)).put_raw(rest);
  return file;
}

// Fails as invalid_argument only if a later program has written it.
Result<SettingsRecord> read_settings(io::Disk& disk, const std::string& path) {
  ASSIGN_OR_RETURN(const std::string file, disk.read_file(path));
  Decoder in(file);
  if (const auto checksum = in.get<uint32_t>(); in.at_end() || checksum != crc32c(in.rest()))
    return error(Code::corrupt, "it fails its checksum");
  if (const auto version = in.get<uint32_t>(); version != file_version) {
    return error(Code::invalid_argument, "{} has format version {}, and this program reads only version {}",
                 path, version, file_version);
  }
  return decode_fields<SettingsRecord>(in.rest(), "file of settings");
}

}  // namespace

SettingsReplica::SettingsReplica(io::Disk& disk, const std::string& node_directory, LogSettings flags,
                                 uint64_t default_limit_bytes)
    : disk_(disk),
      paths_{node_directory + "/settings", node_directory + "/settings-copy"},
      mark_path_(node_directory + "/log/configured"),
      flags_(std::move(flags)),
      default_limit_bytes_(default_limit_bytes) {}

// SR4.
Status SettingsReplica::load() {
  std::vector<SettingsRecord> intact;
  bool has_damage = false;
  for (const std::string& path : paths_) {
    const Result<SettingsRecord> record = read_settings(disk_, path);
    if (record.status().is(Code::invalid_argument)) return record.status();
    if (record.ok()) {
      if (intact.empty() || record->is_newer_than(saved_)) saved_ = *record;
      intact.push_back(*record);
    } else if (!record.status().is(Code::not_found)) {
      spdlog::error("{} is damaged, and the primary will write it again; check this disk", path);
      has_damage = true;
    }
  }
  record_ = saved_;
  const bool has_mark = !disk_.read_file(mark_path_).status().is(Code::not_found);
  has_all_files_ = has_mark && std::ranges::count(intact, saved_) == std::ssize(paths_);
  is_lost_ = (has_damage || has_mark) && intact.empty();
  return {};
}

Status SettingsReplica::check_files() {
  const std::lock_guard guard(accepting_);
  if (is_lost_) return error(Code::corrupt, "{} and its copy are damaged or missing", paths_[0]);
  if (saved_ == SettingsRecord()) return {};
  Status outcome = check_and_repair_file(disk_, mark_path_, "");
  for (const std::string& path : paths_) {
    if (Status checked = check_and_repair_file(disk_, path, file_of(record_)); !checked.ok())
      outcome = std::move(checked);
  }
  return outcome;
}

Status SettingsReplica::save(const SettingsRecord& record) {
  for (const std::string& path : paths_) RETURN_IF_ERROR(disk_.replace_file(path, file_of(record)));
  return has_all_files_ ? Status() : disk_.replace_file(mark_path_, "");
}

bool SettingsReplica::has_new_archive_flag() const {
  const std::lock_guard lock(latch_);
  return !is_lost_ && is_archive_flag_unspent();
}

bool SettingsReplica::is_archive_flag_unspent() const {
  return !flags_.archive.empty() && flags_.archive != record_.spent_flags.archive;
}

LogSettings SettingsReplica::in_effect() const {
  const std::lock_guard lock(latch_);
  LogSettings settings = record_.values;
  if (settings.limit_bytes == 0) settings.limit_bytes = default_limit_bytes_;
  if (!is_told_ && flags_.limit_bytes != record_.spent_flags.limit_bytes)
    settings.limit_bytes = std::max(settings.limit_bytes, flags_.limit_bytes);
  if (is_archive_flag_unspent() && (!is_told_ || settings.archive.empty())) settings.archive = flags_.archive;
  return settings;
}

SettingsReport SettingsReplica::report() const {
  const uint64_t limit_bytes = in_effect().limit_bytes;
  const std::lock_guard lock(latch_);
  return {saved_, flags_, limit_bytes, is_told_, is_lost_};
}

std::string SettingsReplica::trouble() const {
  const std::lock_guard lock(latch_);
  if (!last_save_.ok()) return fmt::format("cannot save the cluster's settings: {}", last_save_.message());
  if (is_lost_) return "holds the log back, since its copy of the cluster's settings is damaged or missing";
  if (!is_told_ || !is_archive_flag_unspent() || !record_.values.archive.empty()) return "";
  return "has an --archive that most keepers lack, so it can have gaps; give it to them too, or run "
         "`spillway configure --archive`";
}

void SettingsReplica::accept(const SettingsRecord& record,
                             const std::function<void(const LogSettings&)>& apply) {
  const std::lock_guard guard(accepting_);
  if (record_.is_newer_than(record)) return;  // SR1.
  const LogSettings before = in_effect();
  const bool was_unknown = is_lost_ && !is_told_;
  {
    const std::lock_guard lock(latch_);
    record_ = record;
    is_told_ = true;
  }
  // Before the save: a lower limit may be just what a full disk needs.
  if (const LogSettings settings = in_effect(); settings != before || was_unknown) {
    spdlog::info("going by the cluster's settings: the log's limit is {}, and the archive is {}",
                 format_size(settings.limit_bytes), settings.archive.empty() ? "off" : settings.archive);
    apply(settings);
  }
  if (saved_ == record && has_all_files_) return;
  Status status = save(record);
  has_all_files_ = status.ok();
  const std::lock_guard lock(latch_);
  // With one file, it is saved all the same. Nobody would send it again, so check_files() makes the other.
  if (saved_ == record && !is_lost_) return;
  if (status.ok()) {
    saved_ = record;
    is_lost_ = false;
  }
  last_save_ = std::move(status);
}

}  // namespace spillway::storage
