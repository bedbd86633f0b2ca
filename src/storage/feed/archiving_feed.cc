#include "storage/feed/archiving_feed.h"

#include <mutex>

namespace spillway::storage {
namespace {

constexpr io::Duration rest_before_reopening = std::chrono::seconds(1);

}  // namespace

Status ArchivingFeed::start(const std::optional<std::string>& archive) {
  archive_ = archive.value_or("");
  is_archive_known_ = archive.has_value();
  backups_.load();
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

void ArchivingFeed::leave_the_rest() {
  task_.cancel_and_join();
  if (archiver_) archiver_->leave_the_rest();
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
  record_backups();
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

void ArchivingFeed::add_backup(const std::string& record, Lsn end) {
  std::unique_lock lock(latch_);
  const bool may_have_archive = !is_archive_known_ || !archive_.empty();
  lock.unlock();
  backups_.add(record, end, may_have_archive);
  record_backups();
}

void ArchivingFeed::record_backups() {
  std::unique_lock lock(latch_);
  const std::string archive = opened_archive_;
  lock.unlock();
  backups_.forget_before(feed_.oldest());
  const std::vector<std::string> records = backups_.unrecorded_in(archive);
  lock.lock();
  if (!archiver_ || opened_archive_ != archive) return;  // reopen() calls this again.
  for (const std::string& record : records)
    archiver_->add_backup(record, std::bind_front(&BackupList::note_recorded, &backups_, record, archive));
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
