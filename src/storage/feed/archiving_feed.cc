#include "storage/feed/archiving_feed.h"

#include <mutex>

namespace spillway::storage {
namespace {

constexpr io::Duration rest_before_reopening = std::chrono::seconds(1);

}  // namespace

Status ArchivingFeed::start(const std::optional<std::string>& archive) {
  archive_ = archive.value_or("");
  is_archive_known_ = archive.has_value();
  backup_directories_.load();
  Status opened = reopen();
  task_.spawn(
      [this] {
        // Unbounded: it waits for work.
        while (changed_.wait_until(io::no_deadline, [this] { return must_reopen_; }).ok()) {
          if (!reopen().ok() && !io::sleep_for(rest_before_reopening).ok()) return;
        }
      },
      io::StackSize::large);
  return opened;
}

// The size of the files follows the limit, so a new limit also opens the archive anew.
void ArchivingFeed::change(const std::string& archive, uint64_t log_limit_bytes) {
  options_.log_limit_bytes = log_limit_bytes;
  must_reopen_ = true;
  changed_.notify();
  const std::lock_guard lock(latch_);
  archive_ = archive;
  is_archive_known_ = true;
  pass_on_progress();
}

Status ArchivingFeed::reopen() {
  std::unique_lock lock(latch_);
  std::unique_ptr<LogArchive> former = std::move(archiver_);
  if (former) trouble_ = "the former archive is still being closed";
  lock.unlock();
  former.reset();  // It first archives all that the keeper has.

  must_reopen_ = false;
  Result<std::unique_ptr<LogArchive>> opened = std::unique_ptr<LogArchive>();
  // A copy, since the next change may come while this one waits.
  const std::string archive = archive_;
  if (!archive.empty()) opened = hooks_.open_archive(environment_, options_, archive, feed_);
  must_reopen_ |= !opened.ok();

  lock.lock();
  trouble_ = opened.ok() ? "" : fmt::format("the archive cannot be written: {}", opened.status().message());
  if (opened.ok()) archiver_ = std::move(*opened);
  opened_archive_ = archive;
  pass_on_progress();
  lock.unlock();
  record_backup_directories();
  return opened.status();
}

void ArchivingFeed::report(const log::StoreProgress& progress) {
  const std::lock_guard lock(latch_);
  progress_ = progress;
  pass_on_progress();
}

void ArchivingFeed::pass_on_progress() {
  if (archiver_) return archiver_->report(progress_);
  feed_.report(is_archive_known_ && archive_.empty()
                   ? progress_
                   : held_back(progress_, feed_.oldest(), !trouble_.empty()));  // AF1, AF2.
}

void ArchivingFeed::add_backup_directory(const std::string& location) {
  backup_directories_.note(location, "");
  record_backup_directories();
}

void ArchivingFeed::record_backup_directories() {
  std::unique_lock lock(latch_);
  const std::string archive = opened_archive_;
  lock.unlock();
  const std::vector<std::string> locations = backup_directories_.unrecorded_in(archive);
  lock.lock();
  if (!archiver_ || opened_archive_ != archive) return;  // reopen() calls this again.
  for (const std::string& location : locations)
    archiver_->add_backup_directory(
        location, std::bind_front(&BackupDirectoryList::note, &backup_directories_, location, archive));
}

std::string ArchivingFeed::trouble() const {
  const std::lock_guard lock(latch_);
  return archiver_ ? archiver_->trouble() : trouble_;
}

std::optional<Lsn> ArchivingFeed::archived() const {
  const std::lock_guard lock(latch_);
  if (archive_.empty()) return std::nullopt;
  return archiver_ ? archiver_->archived() : feed_.oldest();
}

}  // namespace spillway::storage
