#include "backup/archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "backup/archiving/archive_repair.h"
#include "backup/format/fields.h"
#include "backup/repository/backup_records.h"
#include "backup/server/archive_process.h"
#include "log/groups.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

constexpr size_t worthwhile_chunk_bytes = 256 * KiB;
constexpr io::Duration gathering_time = 5ms;
constexpr io::Duration sync_interval = 200ms;
// An archive on this machine may share the log's disk. What 120,000 payments a second write in one
// sync_interval would then reach it all at once, from three keepers, and commits would wait behind that.
constexpr uint64_t largest_local_burst_bytes = 512 * KiB;
constexpr io::Duration rest_after_failure = 1s;
// The keepers do not hear of a new member at the same moment.
constexpr io::Duration time_for_peers_to_settle = 10s;
// A backup server says by itself that its disk hangs (BS3).
constexpr io::Duration longest_wait_for_local_disk = 10s;
constexpr io::Duration longest_wait_at_start = 3s;
// A node has 15 s to stop.
constexpr io::Duration longest_stop = 10s;
// Listing a large archive takes time, of which it gets only a small share.
constexpr io::Duration least_time_between_repairs = 1min;
constexpr io::Duration most_time_between_repairs = 1h;
constexpr int rest_factor_of_repairs = 100;
// The archive may share its disk with the log. This reads at most 390 GB a day.
constexpr uint64_t scrubbed_bytes_in_a_round = 256 * MiB;
// A stretch goes by the layout because that is the same on all nodes, for life.
constexpr uint64_t stretch_bytes_for(const storage::Layout& layout) {
  return std::min(uint64_t{2} * layout.extent_pages * page::page_bytes, archive_file_bytes);
}
static_assert(stretch_bytes_for({}) == archive_file_bytes);

Lsn next_multiple(Lsn position, uint64_t bytes) { return Lsn{(raw(position) / bytes + 1) * bytes}; }

// AV8.
Status repair_records(const Destination& archive, ClusterId cluster, const io::Address& node) {
  ASSIGN_OR_RETURN(const std::vector<StoredRecord> records, read_backup_records(archive, cluster));
  for (const StoredRecord& record : records)
    RETURN_IF_ERROR(write_backup_record(archive, cluster, node.to_string(), record));
  return {};
}

}  // namespace

Result<std::unique_ptr<Archiver>> Archiver::open(io::Environment& environment,
                                                 const storage::StoreOptions& options,
                                                 const std::string& archive, log::RedoFeed& feed,
                                                 Lsn unrecorded_until) {
  ASSIGN_OR_RETURN(Destination destination, open_destination(environment, archive, io::Duration::zero()));
  LocalRepository* local = nullptr;
  if (!storage::Location::names_servers(archive)) {
    std::unique_ptr<LocalRepository> repository = make_local_archive(environment);
    local = repository.get();
    destination.repositories.front() = std::move(repository);
  }
  std::unique_ptr<Archiver> archiver(new Archiver(environment, options, std::move(destination), feed));
  archiver->unrecorded_until_ = unrecorded_until;
  if (local != nullptr) {
    archiver->is_local_ = true;
    archiver->burst_bytes_ = std::min(archiver->burst_bytes_, largest_local_burst_bytes);
    RETURN_IF_ERROR(archiver->make_directory(*local).with_context("opening the archive"));
  }
  archiver->repairing_.spawn_on(options.first_worker + 1,
                                [&archiver = *archiver] { archiver.run_repairs(); });
  for (const auto task : {&Archiver::run, &Archiver::run_second_copies, &Archiver::run_backup_records})
    archiver->tasks_.spawn_on(options.first_worker + 1,
                              [&archiver = *archiver, task] { (archiver.*task)(); });
  return archiver;
}

Archiver::Archiver(io::Environment& environment, const storage::StoreOptions& options, Destination archive,
                   log::RedoFeed& feed)
    : environment_(environment),
      cluster_(options.cluster),
      self_(options.self.address),
      stretch_bytes_(stretch_bytes_for(options.layout)),
      file_bytes_(std::clamp<uint64_t>(options.log_limit_bytes / 4, 1, archive_file_bytes)),
      most_gathered_bytes_(std::min(options.log_limit_bytes / 32, 8 * MiB)),
      burst_bytes_(most_gathered_bytes_),
      archive_(std::move(archive)),
      directory_(path_in(archive_directory_of(archive_.path, cluster_), self_.to_string())),
      feed_(feed),
      writer_(archive_, cluster_, directory_),
      second_writer_(archive_, cluster_, directory_),
      peers_(feed.peers()),
      making_directory_(environment),
      repairing_(environment),
      tasks_(environment) {}

// A path that is wrong should show at once. A disk that is full or hangs is no reason not to keep the log.
Status Archiver::make_directory(LocalRepository& disk) {
  const auto made = std::make_shared<Status>();
  making_directory_.spawn([this, made, &disk] { *made = disk.make_directory(directory_); });
  const bool has_answered = making_directory_.join_until(io::after(longest_wait_at_start)).ok();
  return has_answered && !made->is(Code::disk_full) ? *made : Status();
}

// AV7.
Archiver::~Archiver() {
  if (tasks_.size() == 0) return;
  is_stopping_ = true;
  tasks_.join_until(io::after(longest_stop)).ignore();
  tasks_.cancel_and_join();
  if (io::is_cancelled()) return;
  const Lsn durable = feed_.durable();
  if (std::max(synced_, feed_.oldest()) >= durable) return;
  spdlog::error(
      "this node has not archived the log from position {} to {}, and will after its next start. {}", synced_,
      durable, trouble());
}

void Archiver::run() {
  if (keeps_two_copies()) own_servers_from_ = feed_.held();  // AV5.
  watching_disk([&] {
    const log::Lineage lineage = feed_.lineage();
    gathered_ = ArchiveBatch::at(find_end(lineage, /*finds_strays=*/keeps_two_copies()));
    const std::lock_guard lock(latch_);
    lineage_ = lineage;
  });
  written_ = gathered_.start;
  owes_starting_mark_ = written_ == no_lsn;
  synced_at_ = io::now();
  publish();
  while (!io::is_cancelled() && !is_stopping_) {
    const Status status = copy_next();
    if (io::is_cancelled()) break;
    // Only a write shows whether the trouble has passed.
    if (!status.ok() || gathered_.chunks.empty()) note_outcome(trouble_, "cannot be written", status);
    if (!status.ok()) io::sleep_for(rest_after_failure).ignore();
  }
  if (!io::is_cancelled()) archive_the_rest().ignore();  // The destructor says what is left.
  has_ended_ = true;
}

Status Archiver::archive_the_rest() {
  for (const Lsn end = feed_.durable(); gathered_.end < end;) RETURN_IF_ERROR(copy_next());
  RETURN_IF_ERROR(write_gathered());
  return write_tail();
}

// AV4. Example: the node's directory has been put back from a copy, so its files go on beyond its log. They
// are as good as its own until a new writer begins a timeline at the end of that log.
Status Archiver::follow_lineage() {
  RETURN_IF_ERROR(write_gathered());
  writer_.end_file();
  log::Lineage lineage = feed_.lineage();
  watching_disk([&] { gathered_ = ArchiveBatch::at(find_end(lineage, /*finds_strays=*/false)); });
  written_ = gathered_.start;
  synced_at_ = io::now();
  for (Stray& stray : strays_) stray.end = std::min(stray.end, lineage_.agreement_with(lineage));
  {
    const std::lock_guard lock(latch_);
    synced_ = std::min(synced_, gathered_.start);
    lineage_ = std::move(lineage);
  }
  publish();
  return {};
}

// Any failure only makes the answer too low, and then some log is archived twice.
Lsn Archiver::find_end(const log::Lineage& lineage, bool finds_strays) {
  const auto end_of_timeline = [&](const ArchiveFile& file) { return lineage.end_of(file.name.timeline.id); };
  const auto intact_end = [&](const ArchiveFile& file) {
    const Result<ArchiveExcerpt> intact =
        file.repository->read_archive(file.path, {cluster_, file.name.start});
    return intact.ok() ? std::optional(std::min(intact->end, end_of_timeline(file))) : std::nullopt;
  };
  std::optional<ArchiveFile> last;
  std::vector<Stray> strays;
  for (size_t server = 0; server < archive_.repositories.size(); ++server) {
    ArchiveListing listing;
    const Status listed = listing.add_node(*archive_.repositories[server],
                                           archive_directory_of(archive_.path, cluster_), self_.to_string());
    if (finds_strays && !listed.ok() && !listed.is(Code::not_found))
      strays.push_back({no_lsn, max_lsn, server});
    for (const ArchiveFile& file : listing.files) {
      const Lsn start = file.name.start;
      if (start >= end_of_timeline(file)) continue;
      if (!last || file.name > last->name) {
        last = file;
        writer_.follow(server, file.name);
      }
      // Whether the node had made the second copy before it was restarted is not worth finding out.
      if (finds_strays && feed_.oldest() < next_multiple(start, stretch_bytes_) &&
          server != servers_for(start).front())
        strays.push_back({start, intact_end(file).value_or(max_lsn), server});
    }
  }
  if (!last) return {};
  // A process that was killed may have written it and not synced it, or may still be in its last write.
  Lsn end = intact_end(*last).value_or(last->name.start);
  if (!last->repository->sync_archive(last->path).ok()) end = last->name.start;
  for (const Stray& stray : strays) strays_.push_back({stray.start, std::min(stray.end, end), stray.server});
  return end;
}

Status Archiver::copy_next() {
  if (feed_.lineage() != lineage_) return follow_lineage();
  const bool is_behind = groups_.size() >= worthwhile_chunk_bytes;
  const uint64_t enough_bytes = is_behind ? most_gathered_bytes_ : burst_bytes_;
  const std::string& chunks = gathered_.chunks;
  if (!chunks.empty() &&
      (ends_file(gathered_) || chunks.size() > enough_bytes || io::now() - synced_at_ >= sync_interval)) {
    return write_gathered();
  }
  const Status read =
      gather(gathered_, max_lsn, groups_, (chunks.empty() ? io::now() : synced_at_) + sync_interval);
  if (read.ok() && passed_over_from_ != max_lsn) {
    std::string notice;  // So that a check can tell the gap from a file that has been lost.
    ArchiveChunk{std::exchange(passed_over_from_, max_lsn), io::wall_time()}.write(cluster_, notice);
    gathered_.chunks.insert(0, notice);
  }
  if (read.is(Code::timed_out) && chunks.empty() && !feed_.is_led())
    write_tail().ignore();  // It is tried again.
  if (read.is(Code::not_found)) {
    RETURN_IF_ERROR(write_gathered());
    passed_over_from_ = std::min(passed_over_from_, gathered_.end);
    gathered_ = ArchiveBatch::at(std::max(gathered_.end, feed_.oldest()));  // AV1.
    writer_.end_file();
    publish();
  }
  return read.ok() && groups_.size() >= worthwhile_chunk_bytes ? Status() : io::sleep_for(gathering_time);
}

Status Archiver::write_gathered() {
  if (gathered_.chunks.empty()) return {};
  const std::vector<size_t> servers = servers_for(gathered_.start);
  const bool has_own_server = has_own_server_at(gathered_.start);
  if (std::exchange(must_end_file_, false)) writer_.end_file();
  Result<size_t> server = size_t{0};
  watching_disk([&] {
    const BackupRecord mark = unrecorded_until_ > gathered_.start
                                  ? BackupRecord::starting_mark(unrecorded_until_, MarkKind::after_old_log)
                                  : BackupRecord::starting_mark(gathered_.start);
    const Status marked =
        owes_starting_mark_ ? write_starting_mark(archive_, cluster_, self_.to_string(), mark) : Status();
    owes_starting_mark_ = !marked.ok();
    server = marked.ok() ? write(writer_, gathered_, servers) : marked;
  });
  RETURN_IF_ERROR(server.status());

  if (keeps_two_copies() && (!has_own_server || *server != servers.front())) {
    if (strays_.empty() || strays_.back().end != gathered_.start || strays_.back().server != *server)
      strays_.push_back({gathered_.start, gathered_.start, *server});
    strays_.back().end = gathered_.end;
  }
  written_ = gathered_.start = gathered_.end;
  gathered_.chunks.clear();
  synced_at_ = io::now();
  publish();
  return {};
}

// AV6.
Status Archiver::write_tail() {
  const std::pair tail(gathered_.end, std::min(feed_.held(), gathered_.end + page::max_group_bytes));
  if (tail.second <= tail.first || tail == written_tail_ || feed_.durable() > tail.first) return {};
  const std::string held = feed_.read_held(tail.first, tail.second);
  ASSIGN_OR_RETURN(const size_t whole, log::checked_groups_size(held));
  if (whole == 0) return {};
  std::string chunk;
  ArchiveChunk{tail.first, io::wall_time(), Bytes(held).substr(0, whole)}.write(cluster_, chunk);
  // Its size tells it from an earlier one with the same start.
  const ArchiveFileName name{tail.first, static_cast<uint32_t>(whole),
                             ArchivedTimeline::at(lineage_, tail.first)};
  Status status;
  for (const size_t server : servers_for(tail.first)) {
    status = archive_.repositories[server]->append_to_archive(path_in(directory_, name.to_name_of_tail()), 0,
                                                              chunk);
    if (!status.ok() && !status.is(Code::already_exists)) continue;
    written_tail_ = tail;
    return {};
  }
  return status;
}

void Archiver::watching_disk(absl::FunctionRef<void()> wait) {
  io::TaskGroup watch(environment_);
  watch.spawn([this] {
    if (is_local_ && io::sleep_for(longest_wait_for_local_disk).ok())
      note_outcome(trouble_, "cannot be written", error(Code::timed_out, "its disk hangs"));  // AV2.
  });
  wait();
}

// AV8.
void Archiver::run_repairs() {
  const auto look_after_records = [this] {
    if (is_local_) return;
    if (const Status copied = repair_records(archive_, cluster_, self_); !copied.ok() && !io::is_cancelled())
      spdlog::warn("cannot look after the archive's records of backups: {}", copied);
  };
  look_after_records();
  Lsn scrubbed_from = max_lsn;
  for (io::Duration rest = least_time_between_repairs; io::sleep_for(rest - time_for_peers_to_settle).ok();) {
    const Lsn settled = archived();
    if (!io::sleep_for(time_for_peers_to_settle).ok()) return;
    look_after_records();
    const io::Instant began = io::now();
    ArchiveRepair repair{.cluster = cluster_,
                         .node = self_.to_string(),
                         .lineage = lineage_,
                         .written = written_,
                         .archived = archived(),
                         .settled = settled,
                         .servers_for = std::bind_front(&Archiver::servers_for, this),
                         .scrub_bytes = scrubbed_bytes_in_a_round};
    for (const io::Address& peer : feed_.peers()) repair.peers.push_back(peer.to_string());
    Destination local{.path = archive_.path};  // With a process of its own, so that no append waits for it.
    if (is_local_) local.repositories.push_back(make_local_archive(environment_));
    const Result<size_t> made = repair_archive(is_local_ ? local : archive_, repair, scrubbed_from);
    must_end_file_ |= made.ok() && *made > 0;  // The damaged one may be the one that is being written.
    if (made.ok() && *made > 0)
      spdlog::info("made {} files of the archive from other keepers' copies", *made);
    if (!made.ok() && !io::is_cancelled())
      spdlog::warn("cannot look after the archive's copies: {}", made.status());
    rest = std::clamp(made.ok() && *made == 0 ? (io::now() - began) * rest_factor_of_repairs : io::Duration(),
                      least_time_between_repairs, most_time_between_repairs);
  }
}

void Archiver::add_backup(const std::string& record, std::function<void()> on_recorded) {
  const std::lock_guard lock(latch_);
  unwritten_records_[record] = std::move(on_recorded);
}

void Archiver::run_backup_records() {
  for (io::Instant next_try; io::sleep_for(sync_interval).ok();) {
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
    if (is_last_round) return;
  }
}

// A task of its own, so that servers which hang do not hold up the first copy.
void Archiver::run_second_copies() {
  for (io::Duration rest = sync_interval; keeps_two_copies() && io::sleep_for(rest).ok();) {
    const bool is_last_round = has_ended_;
    Status status;
    while (status.ok() && !strays_.empty()) {
      status = copy_stray();
      if (io::is_cancelled()) return;
      note_outcome(trouble_with_second_copies_, "cannot be written to a second server", status);
    }
    if (is_last_round) return;
    rest = status.ok() ? sync_interval : rest_after_failure;
  }
}

Status Archiver::copy_stray() {
  Stray& stray = strays_.front();
  ArchiveBatch batch = ArchiveBatch::at(std::max(stray.start, feed_.oldest()));
  std::string groups;
  while (batch.end < stray.end && batch.chunks.size() <= most_gathered_bytes_ && !ends_file(batch)) {
    // Log that was archived before a restart can be read only when the node knows again that it is durable.
    if (gather(batch, stray.end, groups, io::after(sync_interval)).ok()) continue;
    if (batch.chunks.empty()) return io::sleep_for(gathering_time);
    break;
  }
  if (!batch.chunks.empty()) {
    std::vector<size_t> servers = servers_for(batch.start);
    std::erase(servers, stray.server);
    RETURN_IF_ERROR(write(second_writer_, batch, servers).status());
  }
  stray.start = batch.end;
  if (stray.start >= stray.end) strays_.pop_front();
  publish();
  return {};
}

// Adds what one read yields, but nothing beyond `limit` or the end of the batch's file.
Status Archiver::gather(ArchiveBatch& batch, Lsn limit, std::string& groups, io::Deadline deadline) {
  RETURN_IF_ERROR(feed_.read(batch.end, groups, deadline));
  if (feed_.lineage() != lineage_) return error(Code::unavailable, "the log has begun another timeline");
  Bytes taken = Bytes(groups).substr(0, std::min(limit, end_of_timeline_at(batch.end)) - batch.end);
  // AV5. Every keeper ends the file with the same group. What follows belongs on another server.
  const size_t within =
      log::whole_groups_size(taken.substr(0, next_file_boundary(batch.start) - batch.end - 1));
  taken = taken.substr(0, within + log::first_group_size(taken.substr(within)));
  ArchiveChunk{batch.end, io::wall_time(), taken}.write(cluster_, batch.chunks);
  batch.end += taken.size();
  return {};
}

Lsn Archiver::end_of_timeline_at(Lsn position) const {
  return lineage_.end_of(ArchivedTimeline::at(lineage_, position).id);
}

Lsn Archiver::next_file_boundary(Lsn position) const {
  return std::min(next_multiple(position, file_bytes_), next_multiple(position, stretch_bytes_));
}

bool Archiver::ends_file(const ArchiveBatch& batch) const {
  return batch.end >= next_file_boundary(batch.start) || batch.end == end_of_timeline_at(batch.start);
}

Result<size_t> Archiver::write(ArchiveWriter& writer, const ArchiveBatch& batch,
                               std::vector<size_t> servers) {
  Result<size_t> server =
      writer.write(batch, ArchivedTimeline::at(lineage_, batch.start), std::move(servers));
  if (server.ok() && ends_file(batch)) writer.end_file();
  return server;
}

// AV3. Its own comes first, which is another for each keeper, and moves on with each stretch.
std::vector<size_t> Archiver::servers_for(Lsn position) const {
  const size_t rank =
      std::ranges::count_if(feed_.peers(), [this](const io::Address& peer) { return peer < self_; });
  std::vector<size_t> servers(archive_.repositories.size());
  for (size_t index = 0; index < servers.size(); ++index)
    servers[index] = (rank + raw(position) / stretch_bytes_ + index) % servers.size();
  return servers;
}

// Whether no majority of the keepers can take the same server for their own. While one of them is being
// replaced the ranks shift, so then they may.
bool Archiver::has_own_server_at(Lsn position) {
  if (std::vector<io::Address> peers = feed_.peers(); peers != peers_) {
    peers_ = std::move(peers);
    peers_settled_at_ = io::after(time_for_peers_to_settle);
  }
  if (io::now() < peers_settled_at_) own_servers_from_ = std::max(own_servers_from_, feed_.durable());
  const size_t keepers = peers_.size() + 1;
  const size_t most_on_one_server = (keepers - 1) / archive_.repositories.size() + 1;
  return position >= own_servers_from_ && most_on_one_server <= keepers / 2;
}

void Archiver::note_outcome(std::string& trouble, std::string_view failure, const Status& status) {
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

void Archiver::publish() {
  Lsn synced = gathered_.start;
  for (const Stray& stray : strays_) synced = std::min(synced, stray.start);
  const std::lock_guard lock(latch_);
  synced_ = synced;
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
  feed_.report(
      storage::held_back(progress_, archived, !trouble_.empty() || !trouble_with_second_copies_.empty()));
}

std::string Archiver::trouble() const {
  const std::lock_guard lock(latch_);
  return trouble_.empty() ? trouble_with_second_copies_ : trouble_;
}

Lsn Archiver::archived() const {
  const std::lock_guard lock(latch_);
  return synced_;
}

}  // namespace spillway::backup
