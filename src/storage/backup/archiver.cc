#include "storage/backup/archiver.h"

#include <spdlog/spdlog.h>

#include <mutex>

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t full_file_bytes = 64 * MiB;
constexpr size_t worthwhile_chunk_bytes = 256 * KiB;
// This is also how finely a time to restore to can be chosen.
constexpr io::Duration gathering_time = 5ms;
constexpr io::Duration sync_interval = 250ms;
constexpr io::Duration rest_after_failure = 1s;

}  // namespace

Result<std::unique_ptr<Archiver>> Archiver::open(io::Environment& environment, const StoreOptions& options,
                                                 const std::string& archive, log::RedoFeed& feed) {
  std::string directory =
      fmt::format("{}/{}", archive_directory_of(archive, options.cluster), options.self.address);
  std::unique_ptr<Archiver> archiver(new Archiver(environment, options, std::move(directory), feed));
  RETURN_IF_ERROR(archiver->find_end().with_context("opening the archive"));
  archiver->task_.spawn_on(options.first_worker + 1, [&archiver = *archiver] { archiver.run(); });
  return archiver;
}

Archiver::Archiver(io::Environment& environment, const StoreOptions& options, std::string directory,
                   log::RedoFeed& feed)
    : disk_(environment.disk()),
      cluster_(options.cluster),
      most_unsynced_bytes_(options.log_limit_bytes / 32),
      directory_(std::move(directory)),
      feed_(feed),
      task_(environment) {}

Status Archiver::find_end() {
  RETURN_IF_ERROR(disk_.create_directories(directory_));
  ASSIGN_OR_RETURN(const std::vector<Lsn> starts, list_archive_files(disk_, directory_));
  if (starts.empty()) return {};
  const std::string path = archive_file_of(directory_, starts.back());
  ASSIGN_OR_RETURN(const std::unique_ptr<io::File> last, disk_.open(path, {}));
  RETURN_IF_ERROR(last->sync());  // A process that was killed may not have.
  ASSIGN_OR_RETURN(const std::string bytes, disk_.read_file(path));
  Decoder in(bytes);
  written_ = starts.back();
  while (const std::optional<ArchiveChunk> chunk = ArchiveChunk::read(cluster_, in)) written_ = chunk->end();
  synced_ = written_;
  return {};
}

void Archiver::run() {
  bool is_failing = false;
  while (!io::is_cancelled()) {
    const Status status = copy_next();
    if (!status.ok() && !io::is_cancelled()) {
      if (!is_failing) {
        spdlog::error("cannot archive the log; writes will be refused unless this passes: {}", status);
      }
      // What was not synced is in doubt, so it is written again, to a new file.
      file_.reset();
      written_ = synced_;
      io::sleep_for(rest_after_failure).ignore();
    }
    is_failing = !status.ok();
  }
}

Status Archiver::copy_next() {
  const Status read = feed_.read(written_, groups_, io::after(sync_interval));
  if (read.is(Code::not_found)) {
    if (file_) RETURN_IF_ERROR(std::exchange(file_, nullptr)->sync());
    written_ = std::max(written_, feed_.oldest());  // A1.
    set_synced(written_);
  }
  if (read.ok()) {
    if (!file_) RETURN_IF_ERROR(begin_file());
    std::string chunk;
    ArchiveChunk{written_, io::wall_time(), groups_}.write(cluster_, chunk);
    RETURN_IF_ERROR(file_->write(file_bytes_, chunk));
    file_bytes_ += chunk.size();
    written_ += groups_.size();
  }
  RETURN_IF_ERROR(sync_if_due());
  return read.ok() && groups_.size() >= worthwhile_chunk_bytes ? Status() : io::sleep_for(gathering_time);
}

Status Archiver::begin_file() {
  // A file of that name has no synced chunk, or we would be starting after it.
  ASSIGN_OR_RETURN(file_, disk_.open(archive_file_of(directory_, written_), {.create = true}));
  file_bytes_ = 0;
  RETURN_IF_ERROR(file_->truncate(0));
  return disk_.sync_directory(directory_);
}

Status Archiver::sync_if_due() {
  const bool is_full = file_bytes_ >= full_file_bytes;
  const bool is_due =
      is_full || written_ - synced_ > most_unsynced_bytes_ || io::now() - synced_at_ >= sync_interval;
  if (written_ == synced_ || !is_due) return {};
  RETURN_IF_ERROR(file_->sync());
  set_synced(written_);
  if (is_full) file_.reset();
  return {};
}

void Archiver::set_synced(Lsn position) {
  synced_at_ = io::now();
  const std::lock_guard lock(latch_);
  synced_ = position;
  pass_on_progress();
}

void Archiver::report(const log::StoreProgress& progress) {
  const std::lock_guard lock(latch_);
  progress_ = progress;
  pass_on_progress();
}

void Archiver::pass_on_progress() {
  feed_.report({.replay_from = std::min(progress_.replay_from, synced_),
                .checkpoint = std::min(progress_.checkpoint, synced_),
                .can_apply_until = progress_.can_apply_until});
}

}  // namespace spillway::storage
