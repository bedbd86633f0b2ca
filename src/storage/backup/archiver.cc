#include "storage/backup/archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <numeric>

#include "storage/backup/rebuild/archive_reader.h"
#include "storage/backup/repository/location.h"
#include "storage/backup/server/local_repository.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr size_t worthwhile_chunk_bytes = 256 * KiB;
// This is also how finely a time to restore to can be chosen.
constexpr io::Duration gathering_time = 5ms;
constexpr io::Duration sync_interval = 200ms;
// An archive on this machine may share the log's disk. What 120,000 payments a second write in one
// sync_interval would then reach it all at once, from three keepers, and commits would wait behind that.
constexpr uint64_t largest_local_burst_bytes = 512 * KiB;
constexpr io::Duration rest_after_failure = 1s;
constexpr io::Duration hung_server_avoided_for = 30s;

}  // namespace

Result<std::unique_ptr<Archiver>> Archiver::open(io::Environment& environment, const StoreOptions& options,
                                                 const std::string& archive, log::RedoFeed& feed) {
  ASSIGN_OR_RETURN(Destination destination, open_destination(environment, archive, io::Duration::zero()));
  std::unique_ptr<Archiver> archiver(new Archiver(environment, options, std::move(destination), feed));
  if (!Location::names_servers(archive)) {
    // A path that is wrong should show at once. A full disk is no reason not to keep the log.
    archiver->burst_bytes_ = std::min(archiver->burst_bytes_, largest_local_burst_bytes);
    const Status made = environment.disk().create_directories(archiver->directory_);
    if (!made.is(Code::disk_full)) RETURN_IF_ERROR(made.with_context("opening the archive"));
  }
  archiver->task_.spawn_on(options.first_worker + 1, [&archiver = *archiver] { archiver.run(); });
  return archiver;
}

Archiver::Archiver(io::Environment& environment, const StoreOptions& options, Destination archive,
                   log::RedoFeed& feed)
    : cluster_(options.cluster),
      self_(options.self.address),
      file_bytes_(std::clamp<uint64_t>(options.log_limit_bytes / 4, 1, archive_file_bytes)),
      most_gathered_bytes_(std::min(options.log_limit_bytes / 32, 8 * MiB)),
      burst_bytes_(most_gathered_bytes_),
      archive_(std::move(archive)),
      directory_(path_in(archive_directory_of(archive_.path, cluster_), self_.to_string())),
      feed_(feed),
      avoided_until_(archive_.repositories.size()),
      task_(environment) {}

void Archiver::run() {
  follow_lineage().ignore();  // There is nothing to write yet.
  while (!io::is_cancelled()) {
    const Status status = feed_.lineage() == lineage_ ? copy_next() : follow_lineage();
    if (io::is_cancelled()) break;
    note_outcome(status);
    if (!status.ok()) io::sleep_for(rest_after_failure).ignore();
  }
  write_gathered().ignore();  // The log still has it, for the next start.
}

// AV4. Example: the node's directory has been put back from a copy, so its files go on beyond its log. They
// are as good as its own until a new writer begins a timeline at the end of that log.
Status Archiver::follow_lineage() {
  RETURN_IF_ERROR(write_gathered());
  file_.reset();
  log::Lineage lineage = feed_.lineage();
  gathered_ = find_end(lineage);
  const std::lock_guard lock(latch_);
  lineage_ = std::move(lineage);
  synced_ = gathered_;
  synced_at_ = io::now();
  pass_on_progress();
  return {};
}

// Any failure only makes the answer too low, and then some log is archived twice.
Lsn Archiver::find_end(const log::Lineage& lineage) const {
  std::vector<ArchiveFile> files;
  for (const auto& repository : archive_.repositories) {
    list_archive_of_node(*repository, archive_directory_of(archive_.path, cluster_), self_.to_string(), files)
        .ignore();
  }
  const auto end_of = [&](const ArchiveFile& file) { return lineage.end_of(file.name.timeline.id); };
  std::erase_if(files, [&](const ArchiveFile& file) { return file.name.start >= end_of(file); });
  if (files.empty()) return {};
  const ArchiveFile& last = *std::ranges::max_element(files, {}, &ArchiveFile::name);
  // A process that was killed may have written it and not synced it.
  if (!last.repository->sync_archive(last.path).ok()) return last.name.start;
  const Result<ArchiveExcerpt> intact = last.repository->read_archive(last.path, {cluster_, last.name.start});
  return intact.ok() ? std::min(intact->end, end_of(last)) : last.name.start;
}

Status Archiver::copy_next() {
  const bool is_behind = groups_.size() >= worthwhile_chunk_bytes;
  const uint64_t enough_bytes = is_behind ? most_gathered_bytes_ : burst_bytes_;
  if (!chunks_.empty() &&
      (ends_file() || chunks_.size() > enough_bytes || io::now() - synced_at_ >= sync_interval)) {
    return write_gathered();
  }
  const Status read =
      feed_.read(gathered_, groups_, (chunks_.empty() ? io::now() : synced_at_) + sync_interval);
  if (feed_.lineage() != lineage_) return {};
  if (read.is(Code::not_found)) {
    RETURN_IF_ERROR(write_gathered());
    file_.reset();
    gathered_ = std::max(gathered_, feed_.oldest());  // AV1.
    set_synced(gathered_);
  }
  if (read.ok()) {
    groups_.resize(std::min<size_t>(groups_.size(), end_of_timeline_at(gathered_) - gathered_));
    ArchiveChunk{gathered_, io::wall_time(), groups_}.write(cluster_, chunks_);
    gathered_ += groups_.size();
  }
  return read.ok() && groups_.size() >= worthwhile_chunk_bytes ? Status() : io::sleep_for(gathering_time);
}

Lsn Archiver::end_of_timeline_at(Lsn position) const {
  return lineage_.end_of(ArchivedTimeline::at(lineage_, position).id);
}

bool Archiver::ends_file() const {
  return raw(gathered_) / file_bytes_ != raw(synced_) / file_bytes_ ||
         gathered_ == end_of_timeline_at(synced_);
}

Status Archiver::write_gathered() {
  if (chunks_.empty()) return {};
  // After a failure the end of the file is in doubt, so the chunks go to a new one.
  if (file_ && !append(file_->server, file_->path, file_->size).ok()) file_.reset();
  if (!file_) RETURN_IF_ERROR(begin_file());
  file_->size += chunks_.size();
  if (ends_file()) file_.reset();
  chunks_.clear();
  set_synced(gathered_);
  return {};
}

// AV3. Each keeper begins at another server, so that their copies of one stretch do not share a machine.
Status Archiver::begin_file() {
  const size_t rank =
      std::ranges::count_if(feed_.peers(), [this](const io::Address& peer) { return peer < self_; });
  const size_t first = rank + raw(synced_) / file_bytes_;
  const size_t count = archive_.repositories.size();
  // A server that hangs costs seconds each time, so one that has done so comes last for a while.
  std::vector<size_t> servers(count);
  std::iota(servers.begin(), servers.end(), 0);
  std::ranges::sort(servers, {}, [&](size_t server) {
    return std::pair(io::now() < avoided_until_[server], (server + count - first % count) % count);
  });
  Status status;
  for (const size_t server : servers) {
    status = begin_file_on(server);
    if (status.ok()) break;
  }
  return status;
}

Status Archiver::begin_file_on(size_t server) {
  for (ArchiveFileName name{synced_, 0, ArchivedTimeline::at(lineage_, synced_)};; ++name.attempt) {
    const std::string path = path_in(directory_, name.to_string());
    const Status status = append(server, path, 0);
    if (status.ok()) file_ = {server, path};
    if (!status.is(Code::already_exists)) return status;
  }
}

Status Archiver::append(size_t server, const std::string& path, uint64_t offset) {
  Status status = archive_.repositories[server]->append_to_archive(path, offset, chunks_);
  if (status.is(Code::timed_out)) avoided_until_[server] = io::after(hung_server_avoided_for);
  return status;
}

void Archiver::note_outcome(const Status& status) {
  if (status.ok() && !chunks_.empty()) return;  // Only a write shows whether the trouble has passed.
  const std::string trouble =
      status.ok()
          ? ""
          : fmt::format("the archive {}: {}", status.is(Code::disk_full) ? "is full" : "cannot be written",
                        status.message());
  std::unique_lock lock(latch_);
  const bool has_changed = std::exchange(trouble_, trouble).empty() != trouble.empty();
  pass_on_progress();
  lock.unlock();
  if (has_changed && !status.ok()) spdlog::error("writes will be refused unless this passes: {}", trouble);
  if (has_changed && status.ok()) spdlog::info("the archive is being written again");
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
  // What is freed already is no longer ours to archive, and waiting for it would keep the node from voting.
  const Lsn archived = std::max(std::min(synced_, lineage_.agreement_with(feed_.lineage())), feed_.oldest());
  log::StoreProgress progress = progress_;
  progress.replay_from = std::min(progress.replay_from, archived);
  progress.checkpoint = std::min(progress.checkpoint, archived);
  progress.is_held_by_archive = !trouble_.empty();
  feed_.report(progress);
}

std::string Archiver::trouble() const {
  const std::lock_guard lock(latch_);
  return trouble_;
}

Lsn Archiver::archived() const {
  const std::lock_guard lock(latch_);
  return synced_;
}

}  // namespace spillway::storage
