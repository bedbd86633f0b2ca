#include "log/keeper/segments.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <mutex>

#include "base/check.h"
#include "base/units.h"
#include "io/inherited_file.h"
#include "log/keeper/overwrite.h"

namespace spillway::log {
namespace {

constexpr size_t name_digits = 12;
constexpr std::string_view segment_extension = ".log";
constexpr std::string_view spare_extension = ".spare";

// Small enough that a commit's write does not queue for long behind one.
constexpr size_t zeros_at_once = 256 * KiB;
constexpr io::Duration wait_for_a_descriptor = std::chrono::milliseconds(50);

std::optional<uint64_t> index_in(std::string_view name, std::string_view extension) {
  uint64_t index = 0;
  const auto [rest, failure] = std::from_chars(name.begin(), name.end(), index, 16);
  if (failure != std::errc() || rest != name.begin() + name_digits ||
      std::string_view(rest, name.end()) != extension) {
    return std::nullopt;
  }
  return index;
}

// After any other failure the file still has its old name, and must not be lost sight of.
bool is_done(const Status& renamed) { return renamed.ok() || renamed.is(Code::not_found); }

}  // namespace

Segments::Segments(io::Environment& environment, std::string directory, uint64_t segment_bytes)
    : environment_(environment), directory_(std::move(directory)), segment_bytes_(segment_bytes) {}

std::string Segments::path_of(uint64_t index, std::string_view extension) const {
  return fmt::format("{}/{:0{}x}{}", directory_, index, name_digits, extension);
}

Status Segments::open() {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, environment_.disk().list(directory_));
  for (const std::string& name : names) {
    if (const auto index = index_in(name, segment_extension)) {
      // One that is short and cannot grow counts as missing.
      if (Status opened = open_segment(*index); !opened.ok() && !opened.is(Code::disk_full)) return opened;
    }
  }
  // G3. One whose holes cannot be filled still has its log.
  for (const auto& [index, file] : files_) file->allocate(0, segment_bytes_).ignore();
  for (const std::string& name : names) {
    if (const auto index = index_in(name, spare_extension)) adopt_spare(*index);
  }
  // A process that was killed may have left writes and names that are visible, but not durable.
  return sync_names();
}

// G3.
void Segments::adopt_spare(uint64_t index) {
  const std::string path = path_of(index, spare_extension);
  const Result<std::unique_ptr<io::File>> file = environment_.disk().open(path, {.direct = true});
  if (file.ok() && (*file)->allocate(0, segment_bytes_).is(Code::disk_full)) {
    environment_.disk().remove(path).ignore();
  } else {
    spares_.push_back(index);
  }
}

// Without a descriptor for the directory no sync has been tried, so nothing is in doubt.
Status Segments::sync_names() {
  has_unsynced_names_ = true;
  Status synced = environment_.disk().sync_directory(directory_);
  if (synced.is(Code::overloaded)) spdlog::error("the log cannot grow for now: {}", synced);
  while (synced.is(Code::overloaded)) {
    RETURN_IF_ERROR(io::sleep_for(wait_for_a_descriptor));
    synced = environment_.disk().sync_directory(directory_);
  }
  // Unlike a file's content, names are not dropped by a failed sync. ext4, XFS and btrfs keep them for their journal,
  // or else shut down, and then the next sync fails too.
  if (synced.is(Code::disk_full)) return synced;
  RETURN_IF_ERROR(environment_.halt_unless_synced("the log", synced));
  has_unsynced_names_ = false;
  return {};
}

Status Segments::open_segment(uint64_t index, bool is_new) {
  unopened_.insert(index);
  ASSIGN_OR_RETURN(std::unique_ptr<io::File> file,
                   environment_.disk().open(path_of(index, segment_extension), {.direct = true}));
  ASSIGN_OR_RETURN(const uint64_t size, file->size());
  if (size < segment_bytes_) RETURN_IF_ERROR(file->allocate(0, segment_bytes_));
  Status synced = is_new ? file->sync() : io::sync_inherited_file(*file);
  if (is_new && synced.is(Code::disk_full)) return synced;  // The next attempt makes another file.
  RETURN_IF_ERROR(environment_.halt_unless_synced("the log", synced));
  files_[index] = std::move(file);
  unopened_.erase(index);
  return {};
}

Status Segments::remove_if_unopened(uint64_t index) {
  if (!unopened_.contains(index)) return {};
  const Status removed = environment_.disk().remove(path_of(index, segment_extension));
  if (!is_done(removed)) return removed;
  unopened_.erase(index);
  return sync_names();  // Or a crash could bring it back beside the file that has taken its room.
}

std::shared_ptr<io::File> Segments::find(uint64_t index) const {
  const auto entry = files_.find(index);
  return entry == files_.end() ? nullptr : entry->second;
}

Lsn Segments::end_of_run(Lsn position) const {
  uint64_t index = index_of(position);
  while (files_.contains(index)) ++index;
  return std::max(position, start_of(index));
}

Lsn Segments::skip_missing(Lsn position) const {
  const auto next = files_.lower_bound(index_of(position));
  return next == files_.end() ? max_lsn : std::max(position, start_of(next->first));
}

Status Segments::provide(uint64_t index, absl::FunctionRef<bool()> in_a_hurry) {
  const std::lock_guard guard(changing_);
  if (files_.contains(index)) return {};
  // While the disk refuses that, no file is made only to be removed again.
  if (unopened_.contains(index) && has_unsynced_names_) RETURN_IF_ERROR(sync_names());
  RETURN_IF_ERROR(remove_if_unopened(index));
  if (spares_.empty()) RETURN_IF_ERROR(make_spare(index, in_a_hurry));

  io::Disk& disk = environment_.disk();
  if (has_unsynced_names_) RETURN_IF_ERROR(sync_names());  // G2.
  const Status renamed =
      disk.rename(path_of(spares_.back(), spare_extension), path_of(index, segment_extension));
  if (is_done(renamed)) spares_.pop_back();
  RETURN_IF_ERROR(renamed);
  unopened_.insert(index);
  RETURN_IF_ERROR(sync_names());
  CHECK(!files_.contains(index));
  return open_segment(index, /*is_new=*/true);
}

Status Segments::make_spare(uint64_t index, absl::FunctionRef<bool()> in_a_hurry) {
  const std::string path = path_of(index, spare_extension);
  Result<std::unique_ptr<io::File>> created =
      environment_.disk().open(path, {.create = true, .direct = true});
  // The open files still work, but what is written to them would not be found again.
  if (created.status().is(Code::not_found)) {
    environment_.halt(error(Code::io_error, "{} has been removed", directory_));
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<io::File> file, std::move(created));
  Status status = file->allocate(0, segment_bytes_);
  const io::AlignedBuffer zeros(std::min<size_t>(zeros_at_once, segment_bytes_));
  for (uint64_t offset = 0; status.ok() && offset < segment_bytes_ && !in_a_hurry(); offset += zeros.size()) {
    status = file->write(offset, zeros.bytes().substr(0, segment_bytes_ - offset));
  }
  if (!status.ok()) {
    environment_.disk().remove(path).ignore();
    return status;
  }
  spares_.push_back(index);
  return {};
}

Status Segments::retire_before(uint64_t index, size_t most_files) {
  const std::lock_guard guard(changing_);
  io::Disk& disk = environment_.disk();
  while (!unopened_.empty() && *unopened_.begin() < index) {
    const uint64_t oldest = *unopened_.begin();
    // A disk that is too full for the sync needs what follows all the more.
    const Status removed = remove_if_unopened(oldest);
    if (!removed.is(Code::disk_full) || unopened_.contains(oldest)) RETURN_IF_ERROR(removed);
  }
  while (!files_.empty() && files_.begin()->first < index) {
    const uint64_t oldest = files_.begin()->first;
    const Status renamed = disk.rename(path_of(oldest, segment_extension), path_of(oldest, spare_extension));
    has_unsynced_names_ = true;
    if (is_done(renamed)) files_.erase(oldest);
    RETURN_IF_ERROR(renamed);
    if (std::ranges::find(spares_, oldest) == spares_.end()) spares_.push_back(oldest);
  }
  while (!spares_.empty() && files_.size() + spares_.size() > most_files) {
    const uint64_t spare = spares_.back();
    spares_.pop_back();
    RETURN_IF_ERROR(disk.remove(path_of(spare, spare_extension)));
  }
  return {};
}

Status Segments::check_names() {
  const std::lock_guard guard(changing_);
  for (const auto& [index, file] : files_) {
    ASSIGN_OR_RETURN(const bool has_its_name, file->has_its_name());
    if (has_its_name) continue;
    has_lost_a_name_ = true;
    return error(Code::io_error, "{} has been removed or replaced; restart this node while the others run",
                 path_of(index, segment_extension));
  }
  has_lost_a_name_ = false;
  return {};
}

Status Segments::remove_all() {
  RETURN_IF_ERROR(retire_before(UINT64_MAX, 0));
  return overwrite_or_halt(environment_, [this] { return sync_names(); });
}

}  // namespace spillway::log
