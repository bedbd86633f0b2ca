#include "backup/archiving/log_archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "backup/format/fields.h"
#include "backup/repository/backup_records.h"
#include "log/groups.h"

namespace spillway::backup {
namespace {

// A node has 15 s to stop.
constexpr io::Duration longest_stop = std::chrono::seconds(10);
constexpr io::Duration rest_between_records = std::chrono::milliseconds(200);

}  // namespace

LogArchiver::LogArchiver(io::Environment& environment, const storage::StoreOptions& options,
                         Destination archive, std::string_view node, log::RedoFeed& feed,
                         ArchivingNodeFacts facts)
    : environment_(environment),
      cluster_(options.cluster),
      self_(options.self.address),
      layout_(options.layout),
      archive_(std::move(archive)),
      directory_(path_in(archive_directory_of(archive_.path, cluster_), node)),
      feed_(feed),
      facts_(std::move(facts)) {}

void LogArchiver::stop(io::TaskGroup& tasks) {
  if (tasks.size() == 0) return;
  if (leaves_the_rest_) return tasks.cancel_and_join();
  is_stopping_ = true;
  tasks.join_until(io::after(longest_stop)).ignore();
  tasks.cancel_and_join();
  if (io::is_cancelled()) return;
  const Lsn durable = feed_.durable();
  if (std::max(synced_, feed_.oldest()) >= durable) return;
  spdlog::error(
      "this node has not archived the log from position {} to {}, and will after its next start. {}", synced_,
      durable, trouble());
}

void LogArchiver::add_backup(const std::string& record, std::function<void()> on_recorded) {
  const std::lock_guard lock(latch_);
  unwritten_records_[record] = std::move(on_recorded);
}

void LogArchiver::run_records() {
  for (io::Instant next_try; io::sleep_for(rest_between_records).ok();) {
    const bool is_last_round = is_stopping_;
    decltype(unwritten_records_) records;
    if (const std::lock_guard lock(latch_); io::now() >= next_try) records.swap(unwritten_records_);
    for (const auto& [encoded, on_recorded] : records) {
      const Result<BackupRecord> record = decode_fields<BackupRecord>(encoded, "record of a backup");
      if (!record.ok()) spdlog::warn("the archive cannot record a backup: {}", record.status());
      if (!record.ok() || write_backup_record(archive_, cluster_, self_.to_string(), {*record}).ok()) {
        on_recorded();
        continue;
      }
      add_backup(encoded, on_recorded);
      next_try = io::after(rest_after_failure);
    }
    if (io::now() >= next_try && !write_signed_head().ok()) next_try = io::after(rest_after_failure);
    if (is_last_round) return;
  }
}

// AV9. Two servers are enough. The name is random, so that no other node can take it first.
Status LogArchiver::write_signed_head() {
  std::string head = facts_.signed_head ? facts_.signed_head() : "";
  if (head == written_head_ || head.empty()) return {};
  const Lsn position = feed_.held();
  const ArchiveFileName name{position, static_cast<uint32_t>(environment_.random()),
                             ArchivedTimeline::at(feed_.lineage(), position)};
  Status status;
  size_t copies = 0;
  for (size_t server = 0; server < archive_.repositories.size() && copies < 2; ++server) {
    status = archive_.repositories[server]->append_to_archive(path_in(directory_, name.to_name_of_head()), 0,
                                                              head);
    copies += status.ok() ? 1 : 0;
  }
  if (copies == 0) return status;
  written_head_ = std::move(head);
  return {};
}

Status LogArchiver::write_starting_mark_if_owed(Lsn start) {
  if (!owes_starting_mark_) return {};
  const BackupRecord mark =
      facts_.unrecorded_until > start
          ? BackupRecord::starting_mark(facts_.unrecorded_until, MarkKind::after_old_log)
          : BackupRecord::starting_mark(start);
  RETURN_IF_ERROR(write_starting_mark(archive_, cluster_, self_.to_string(), mark));
  owes_starting_mark_ = false;
  return {};
}

Status LogArchiver::write_tail(Lsn archived, const std::vector<size_t>& servers) {
  const std::pair tail(archived, std::min(feed_.held(), archived + page::max_group_bytes));
  if (tail.second <= tail.first || tail == written_tail_ || feed_.durable() > tail.first) return {};
  const std::string held = feed_.read_held(tail.first, tail.second);
  ASSIGN_OR_RETURN(const size_t whole, log::checked_groups_size(held));
  if (whole == 0) return {};
  LogPacker log(cluster_, layout_, tail.first);
  RETURN_IF_ERROR(log.add(Bytes(held).substr(0, whole)));
  std::string chunk;
  RETURN_IF_ERROR(pack(log, chunk));
  // Its size tells it from an earlier one with the same start.
  const ArchiveFileName name{tail.first, static_cast<uint32_t>(whole),
                             ArchivedTimeline::at(lineage_, tail.first)};
  Status status;
  for (const size_t server : servers) {
    status = archive_.repositories[server]->append_to_archive(path_in(directory_, name.to_name_of_tail()), 0,
                                                              chunk);
    if (!status.ok() && !status.is(Code::already_exists)) continue;
    written_tail_ = tail;
    return {};
  }
  return status;
}

Status LogArchiver::gather(LogPacker& log, Lsn limit, Lsn boundary, std::string& groups,
                           io::Deadline deadline) {
  RETURN_IF_ERROR(feed_.read(log.end(), groups, deadline));
  if (feed_.lineage() != lineage_) return error(Code::unavailable, "the log has begun another timeline");
  const Bytes taken = Bytes(groups).substr(0, std::min(limit, end_of_timeline_at(log.end())) - log.end());
  const size_t within = log::whole_groups_size(taken.substr(0, boundary - log.end() - 1));
  return log.add(taken.substr(0, within + log::first_group_size(taken.substr(within))));
}

// The workers before the archiver's are the keeper's and the store's, for which commits and reads wait.
Status LogArchiver::pack(const LogPacker& log, std::string& out) const {
  constexpr size_t most_workers = 3;
  const size_t workers = std::min(environment_.worker_count() - io::worker_index(), most_workers);
  return ArchiveChunk::write_packed(log, cluster_, io::wall_time(), io::master_keys_of(environment_), out,
                                    {&environment_, workers});
}

Lsn LogArchiver::end_of_timeline_at(Lsn position) const {
  return lineage_.end_of(ArchivedTimeline::at(lineage_, position).id);
}

void LogArchiver::set_archived(Lsn position) {
  const std::lock_guard lock(latch_);
  synced_ = position;
  pass_on_progress();
}

void LogArchiver::set_lineage(log::Lineage lineage, Lsn archived_at_most) {
  const std::lock_guard lock(latch_);
  synced_ = std::min(synced_, archived_at_most);
  lineage_ = std::move(lineage);
}

void LogArchiver::note_outcome(std::string& trouble, std::string_view failure, const Status& status) {
  const std::string news =
      status.ok() ? ""
                  : fmt::format("the archive {}: {}", status.is(Code::disk_full) ? "is full" : failure,
                                status.message());
  std::unique_lock lock(latch_);
  const bool has_changed = std::exchange(trouble, news).empty() != news.empty();
  pass_on_progress();
  lock.unlock();
  if (has_changed && !status.ok()) spdlog::error("writes will be refused unless this passes: {}", news);
  if (has_changed && status.ok()) spdlog::info("the archive is being written again");
}

void LogArchiver::report(const log::StoreProgress& progress) {
  const std::lock_guard lock(latch_);
  progress_ = progress;
  pass_on_progress();
}

void LogArchiver::pass_on_progress() {
  // What is freed already is no longer ours to archive, and waiting for it would keep the node from voting.
  const Lsn archived = std::max(std::min(synced_, lineage_.agreement_with(feed_.lineage())), feed_.oldest());
  feed_.report(
      storage::held_back(progress_, archived, !trouble_.empty() || !trouble_with_second_copies_.empty()));
}

std::string LogArchiver::trouble() const {
  const std::lock_guard lock(latch_);
  return trouble_.empty() ? trouble_with_second_copies_ : trouble_;
}

Lsn LogArchiver::archived() const {
  const std::lock_guard lock(latch_);
  return synced_;
}

}  // namespace spillway::backup
