#include "backup/archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "backup/archiving/archive_repair.h"
#include "backup/archiving/bucket_archiver.h"
#include "backup/repository/backup_records.h"
#include "backup/server/archive_process.h"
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
// The keepers do not hear of a new member at the same moment.
constexpr io::Duration time_for_peers_to_settle = 10s;
// A backup server says by itself that its disk hangs (BS3).
constexpr io::Duration longest_wait_for_local_disk = 10s;
constexpr io::Duration longest_wait_at_start = 3s;
// Enough for a few attempts. Whatever lasts longer is reported, and tried again with the log that has come since.
constexpr io::Duration patience_of_uploads = 2s;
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

Result<std::unique_ptr<LogArchiver>> Archiver::open(io::Environment& environment,
                                                    const storage::StoreOptions& options,
                                                    const std::string& archive, log::RedoFeed& feed,
                                                    const ArchivingNodeFacts& facts) {
  ASSIGN_OR_RETURN(const storage::Location location, storage::Location::parse(archive));
  if (!location.bucket.empty()) {
    ASSIGN_OR_RETURN(auto bucket, BucketStore::open(environment, location.bucket, patience_of_uploads));
    BucketStore& objects = *bucket;
    Destination destination{.path = location.path};
    destination.repositories.push_back(std::make_unique<LocalRepository>(environment, std::move(bucket)));
    return BucketArchiver::open(environment, options, std::move(destination), objects, feed, facts);
  }
  ASSIGN_OR_RETURN(Destination destination, open_destination(environment, archive, io::Duration::zero()));
  LocalRepository* local = nullptr;
  if (!storage::Location::names_servers(archive)) {
    std::unique_ptr<LocalRepository> repository = make_local_archive(environment);
    local = repository.get();
    destination.repositories.front() = std::move(repository);
  }
  std::unique_ptr<Archiver> archiver(new Archiver(environment, options, std::move(destination), feed, facts));
  if (local != nullptr) {
    archiver->is_local_ = true;
    archiver->burst_bytes_ = std::min(archiver->burst_bytes_, largest_local_burst_bytes);
    RETURN_IF_ERROR(archiver->make_directory(*local).with_context("opening the archive"));
  }
  archiver->repairing_.spawn_on(options.first_worker + 1,
                                [&archiver = *archiver] { archiver.run_repairs(); });
  for (const auto task : {&Archiver::run, &Archiver::run_second_copies})
    archiver->tasks_.spawn_on(options.first_worker + 1,
                              [&archiver = *archiver, task] { (archiver.*task)(); });
  archiver->tasks_.spawn_on(options.first_worker + 1, [&archiver = *archiver] { archiver.run_records(); });
  return std::unique_ptr<LogArchiver>(std::move(archiver));
}

Archiver::Archiver(io::Environment& environment, const storage::StoreOptions& options, Destination archive,
                   log::RedoFeed& feed, const ArchivingNodeFacts& facts)
    : LogArchiver(environment, options, std::move(archive), options.self.address.to_string(), feed, facts),
      stretch_bytes_(stretch_bytes_for(options.layout)),
      file_bytes_(std::clamp<uint64_t>(options.log_limit_bytes / 4, 1, archive_file_bytes)),
      most_gathered_bytes_(std::min(options.log_limit_bytes / 32, 8 * MiB)),
      burst_bytes_(most_gathered_bytes_),
      writer_(archive_, cluster_, directory_),
      gathered_(empty_log_at(no_lsn)),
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

void Archiver::run() {
  if (keeps_two_copies()) own_servers_from_ = feed_.held();  // AV5.
  watching_disk([&] {
    const log::Lineage lineage = feed_.lineage();
    gathered_ = empty_log_at(find_end(lineage, /*finds_strays=*/keeps_two_copies()));
    set_lineage(lineage, no_lsn);
  });
  written_ = gathered_.start();
  owes_starting_mark_ = written_ == no_lsn;
  synced_at_ = io::now();
  publish();
  while (!io::is_cancelled() && !is_stopping_) {
    const Status status = copy_next();
    if (io::is_cancelled()) break;
    // Only a write shows whether the trouble has passed.
    if (!status.ok() || gathered_.empty()) note_outcome(trouble_, "cannot be written", status);
    if (!status.ok()) io::sleep_for(rest_after_failure).ignore();
  }
  if (!io::is_cancelled()) archive_the_rest().ignore();  // The destructor says what is left.
  has_ended_ = true;
}

Status Archiver::archive_the_rest() {
  for (const Lsn end = feed_.durable(); gathered_.end() < end;) RETURN_IF_ERROR(copy_next());
  RETURN_IF_ERROR(write_gathered());
  return write_tail(gathered_.end(), servers_for(gathered_.end()));
}

// AV4. Example: the node's directory has been put back from a copy, so its files go on beyond its log. They
// are as good as its own until a new writer begins a timeline at the end of that log.
Status Archiver::follow_lineage() {
  RETURN_IF_ERROR(write_gathered());
  writer_.end_file();
  log::Lineage lineage = feed_.lineage();
  watching_disk([&] { gathered_ = empty_log_at(find_end(lineage, /*finds_strays=*/false)); });
  written_ = gathered_.start();
  synced_at_ = io::now();
  for (Stray& stray : strays_) stray.end = std::min(stray.end, lineage_.agreement_with(lineage));
  set_lineage(std::move(lineage), gathered_.start());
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
  if (!gathered_.empty() &&
      (ends_file(gathered_) || gathered_.size() > enough_bytes || io::now() - synced_at_ >= sync_interval)) {
    return write_gathered();
  }
  const Status read = gather_for_file(gathered_, max_lsn, groups_,
                                      (gathered_.empty() ? io::now() : synced_at_) + sync_interval);
  if (read.is(Code::timed_out) && gathered_.empty() && !feed_.is_led())
    write_tail(gathered_.end(), servers_for(gathered_.end())).ignore();  // It is tried again.
  if (read.is(Code::not_found)) {
    RETURN_IF_ERROR(write_gathered());
    passed_over_from_ = std::min(passed_over_from_, gathered_.end());
    gathered_ = empty_log_at(std::max(gathered_.end(), feed_.oldest()));  // AV1.
    writer_.end_file();
    publish();
  }
  return read.ok() && groups_.size() >= worthwhile_chunk_bytes ? Status() : io::sleep_for(gathering_time);
}

Status Archiver::write_gathered() {
  if (gathered_.empty()) return {};
  const std::vector<size_t> servers = servers_for(gathered_.start());
  const bool has_own_server = has_own_server_at(gathered_.start());
  if (std::exchange(must_end_file_, false)) writer_.end_file();
  std::string notice;  // So that a check can tell the gap from a file that has been lost.
  if (passed_over_from_ != max_lsn) ArchiveChunk{passed_over_from_, io::wall_time()}.write(cluster_, notice);
  Result<size_t> server = size_t{0};
  watching_disk([&] {
    const Status marked = write_starting_mark_if_owed(gathered_.start());
    server = marked.ok() ? write(writer_, gathered_, std::move(notice), servers) : marked;
  });
  RETURN_IF_ERROR(server.status());

  if (keeps_two_copies() && (!has_own_server || *server != servers.front())) {
    if (strays_.empty() || strays_.back().end != gathered_.start() || strays_.back().server != *server)
      strays_.push_back({gathered_.start(), gathered_.start(), *server});
    strays_.back().end = gathered_.end();
  }
  written_ = gathered_.end();
  gathered_ = empty_log_at(written_);
  passed_over_from_ = max_lsn;
  synced_at_ = io::now();
  publish();
  return {};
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
  LogPacker batch = empty_log_at(std::max(stray.start, feed_.oldest()));
  std::string groups;
  while (batch.end() < stray.end && batch.size() <= most_gathered_bytes_ && !ends_file(batch)) {
    // Log that was archived before a restart can be read only when the node knows again that it is durable.
    if (gather_for_file(batch, stray.end, groups, io::after(sync_interval)).ok()) continue;
    if (batch.empty()) return io::sleep_for(gathering_time);
    break;
  }
  if (!batch.empty()) {
    std::vector<size_t> servers = servers_for(batch.start());
    std::erase(servers, stray.server);
    RETURN_IF_ERROR(write(second_writer_, batch, "", servers).status());
  }
  stray.start = batch.end();
  if (stray.start >= stray.end) strays_.pop_front();
  publish();
  return {};
}

// AV5. Every keeper ends the file with the same group. What follows belongs on another server.
Status Archiver::gather_for_file(LogPacker& log, Lsn limit, std::string& groups, io::Deadline deadline) {
  return gather(log, limit, next_file_boundary(log.start()), groups, deadline);
}

Lsn Archiver::next_file_boundary(Lsn position) const {
  return std::min(next_multiple(position, file_bytes_), next_multiple(position, stretch_bytes_));
}

bool Archiver::ends_file(const LogPacker& log) const {
  return log.end() >= next_file_boundary(log.start()) || log.end() == end_of_timeline_at(log.start());
}

Result<size_t> Archiver::write(ArchiveWriter& writer, const LogPacker& log, std::string notice,
                               std::vector<size_t> servers) {
  ArchiveBatch batch{log.start(), log.end(), std::move(notice)};
  RETURN_IF_ERROR(pack(log, batch.chunks));
  Result<size_t> server =
      writer.write(batch, ArchivedTimeline::at(lineage_, log.start()), std::move(servers));
  if (server.ok() && ends_file(log)) writer.end_file();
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

void Archiver::publish() {
  Lsn synced = gathered_.start();
  for (const Stray& stray : strays_) synced = std::min(synced, stray.start);
  set_archived(synced);
}

}  // namespace spillway::backup
