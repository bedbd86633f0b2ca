#include "backup/server/local_repository.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <mutex>

#include "backup/common/parallel.h"
#include "backup/rebuild/rebuild.h"
#include "backup/repository/archive_files.h"
#include "backup/repository/backup_records.h"
#include "backup/repository/remote_repository.h"
#include "io/tasks/preemption.h"
#include "io/tasks/run_task.h"
#include "page/doubt.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

// A command that is alive gives its order several times a second.
constexpr io::Duration command_presumed_alive_for = 2s;
constexpr io::Duration part_abandoned_after = 1h;
// Several shards are checked at once, so each gets a fraction of what a restore takes.
constexpr uint64_t redo_memory_for_check = 64 * MiB;
constexpr size_t files_measured_at_once = 16;
constexpr int32_t steps_to_open_image = 50;

Status check_is_archive_file(const std::string& path) {
  const std::string name = storage::last_name_of_path(path);
  if (ArchiveFileName::parse(name) || ArchiveFileName::parse_name_of_tail(name)) return {};
  return error(Code::invalid_argument, "{} is not the name of a file in an archive", path);
}

bool is_backup_record(const std::string& path) {
  return storage::last_name_of_path(path).find(backup_record_infix) != std::string::npos;
}

bool is_record_or_tombstone(const std::string& path) {
  return is_backup_record(path) || Tombstone::parse(storage::last_name_of_path(path));
}

// Expiry is needed most when the disk is full. If not even an empty file fits, another serves as the mark.
Status make_expiry_mark(io::Disk& disk, const std::string& path, const std::string& spare) {
  Status made = disk.open(path, {.create = true}).status();
  return made.is(Code::disk_full) && disk.rename(spare, path).ok() ? Status() : made;
}

Status remove_expiry_mark(io::Disk& disk, const std::string& path, const std::string& spare) {
  const Result<std::string> content = disk.read_file(path);
  const bool was_spare =
      content.ok() && decode_point_file(*content).ok() && disk.read_file(spare).status().is(Code::not_found);
  return was_spare ? disk.rename(path, spare) : disk.remove(path);
}

// Not /tmp, which may be memory.
std::string temporary_directory_of_system() {
  const char* const chosen = secure_getenv("TMPDIR");
  return chosen != nullptr ? chosen : "/var/tmp";
}

Result<ShardCheck> build_shard(io::Environment& environment, const BackupPart& part, storage::Shard shard,
                               const std::string& temporary_directory) {
  RebuildOptions options{.temporary_directory = temporary_directory,
                         .redo_memory_bytes = redo_memory_for_check};
  options.shards.insert(shard);
  ShardCheck check;
  const auto page = std::make_unique<page::Page>();
  const auto open_each = [&](storage::ExtentId, const std::vector<std::string>& images) -> Status {
    for (const std::string& image : images) {
      if (image.empty()) continue;
      RETURN_IF_ERROR(page->read_image(image));
      check.page_bytes += image.size();
      check.quarantined_pages += std::max<size_t>(page->is_quarantined(), page::count_recorded_doubts(*page));
      RETURN_IF_ERROR(io::preemption_point(steps_to_open_image));
    }
    return {};
  };
  RETURN_IF_ERROR(rebuild_pages(environment, {part}, options, open_each, [](const std::string&) {}).status());
  return check;
}

}  // namespace

LocalRepository::LocalRepository(io::Environment& environment, ArchiveCache* archive_cache)
    : environment_(environment),
      disk_(environment.disk()),
      archive_cache_(archive_cache),
      tasks_(environment) {}

LocalRepository::~LocalRepository() {
  tasks_.cancel_and_join();
  if (!jobs_.empty()) io::run_task(environment_, 0, [this] { jobs_.clear(); });
}

Result<std::vector<std::string>> LocalRepository::list(const std::string& directory) {
  Result<std::vector<std::string>> names = disk_.list(directory);
  // It has the same code as a disk that fails. To open the path instead would hang on a named pipe.
  if (names.status().message().ends_with(std::strerror(ENOTDIR)))
    return error(Code::not_found, "{}", names.status().message());
  return names;
}

Result<std::string> LocalRepository::resolve_links(const std::string& path) {
  return absolute_location(path, path);
}

Result<uint32_t> LocalRepository::birth_of(const std::string& directory) {
  return birth_of_directory(directory);
}

// A part may have 100,000 files, so none is read as long as their sizes add up to that in the label.
Result<std::vector<std::string>> LocalRepository::list_whole_files(const std::string& directory) {
  ASSIGN_OR_RETURN(std::vector<std::string> names, disk_.list(directory));
  std::erase_if(names,
                [](const std::string& name) { return !PieceName::parse(name) && !SegmentName::parse(name); });
  const auto keep_only = [&](absl::FunctionRef<Status(io::File&)> check) -> Status {
    std::vector<Status> checks(names.size());
    RETURN_IF_ERROR(
        for_each_in_parallel(environment_, names.size(), files_measured_at_once, [&](size_t index) {
          const Result<std::unique_ptr<io::File>> file =
              disk_.open(path_in(directory, names[index]), {.read_only = true});
          checks[index] = file.ok() ? check(**file) : file.status();
          return is_unreadable(checks[index]) ? Status() : checks[index];
        }));
    std::vector<std::string> kept;
    for (size_t index = 0; index < names.size(); ++index) {
      if (checks[index].ok()) kept.push_back(std::move(names[index]));
    }
    names = std::move(kept);
    return {};
  };
  std::atomic<uint64_t> bytes = 0;
  RETURN_IF_ERROR(keep_only([&](io::File& file) -> Status {
    ASSIGN_OR_RETURN(const uint64_t size, file.size());
    bytes += size;
    return {};
  }));
  const Result<BackupLabel> label = read_label(*this, directory);
  if (!label.ok() || label->size_bytes != bytes) RETURN_IF_ERROR(keep_only(check_end_of_backup_file));
  return names;
}

Result<ExcerptsByShard> LocalRepository::read_redo(const std::string& directory, BackupId backup,
                                                   const SegmentName& segment,
                                                   const storage::ShardSet& wanted) {
  return read_segment(disk_, directory, backup, segment, wanted);
}

Result<ArchiveExcerpt> LocalRepository::read_archive(const std::string& path, const ArchiveQuery& query) {
  // Whoever wants no records is checking the file, and must see it as it is now.
  if (archive_cache_ != nullptr && !query.wanted.empty()) return archive_cache_->read(path, query);
  ASSIGN_OR_RETURN(const std::string file, disk_.read_file(path));
  return ArchiveExcerpt::of(file, query);
}

Status LocalRepository::append_to_archive(const std::string& path, uint64_t offset,
                                          const std::string& chunks) {
  if (offset != 0 || !is_backup_record(path)) RETURN_IF_ERROR(check_is_archive_file(path));
  return disk_.append(path, offset, chunks);
}

Status LocalRepository::sync_archive(const std::string& path) {
  ASSIGN_OR_RETURN(const std::unique_ptr<io::File> file, disk_.open(path, {}));
  return file->sync();
}

template <typename Function>
auto LocalRepository::with_job(const std::string& directory, Function function) {
  return io::run_task(environment_, 0, [&] {
    Job& job = jobs_[directory];
    const std::lock_guard busy(job.busy);
    return function(job);
  });
}

Result<PartState> LocalRepository::advance_part(const std::string& directory, const PartOrder& order) {
  return with_job(directory, [&](Job& job) -> Result<PartState> {
    if (job.command != 0 && job.command != order.command &&
        io::now() - job.ordered_at < command_presumed_alive_for) {
      return error(Code::unavailable, "another command is taking the backup in {}", directory);
    }
    // BK3. The part has gone on without a command, perhaps for an hour.
    if (std::exchange(job.command, order.command) != order.command && job.writer)
      job.writer->check_files_again();
    job.ordered_at = io::now();
    if (!job.writer || job.backup != order.plan.id) {
      job.writer.reset();
      const Result<BackupLabel> label = read_label(*this, directory);
      if (label.ok() && label->taken_at != order.void_label) return PartState{.label = label->taken_at};
      PartOrder own = order;
      own.plan = adapt_plan(directory, order.plan);
      ASSIGN_OR_RETURN(job.writer, PartWriter::open(environment_, *this, directory, own));
      job.backup = order.plan.id;
      if (!std::exchange(job.is_watched, true)) tasks_.spawn([this, &job] { stop_when_abandoned(job); });
    }
    Result<PartState> state = job.writer->state();
    if (!state.ok()) job.writer.reset();
    return state;
  });
}

// LR2. The choice is made once, and is then in the plan on disk.
BackupPlan LocalRepository::adapt_plan(const std::string& directory, const BackupPlan& ordered) {
  if (!ordered.is_valid()) return ordered;
  if (const Result<BackupPlan> found = read_plan(*this, directory); found.ok())
    return found->without_base() == ordered.without_base() ? *found : ordered;
  if (!ordered.is_incremental()) return ordered;
  const Result<BackupPart> base =
      BackupPart::open(*this, path_in(storage::parent_of_path(directory), ordered.base_name));
  const Status usable = base.ok() ? base->check_has_all_pieces() : base.status();
  if (usable.ok() && base->label().plan.id == ordered.base && base->label().plan.shards() == ordered.shards())
    return ordered;
  spdlog::warn("{} gets all its pages, since its base {}", directory,
               usable.ok() ? "is another backup here, or has other shards"
                           : fmt::format("is of no use here: {}", usable.message()));
  return ordered.without_base();
}

void LocalRepository::stop_when_abandoned(Job& job) {
  while (io::sleep_until(job.ordered_at + part_abandoned_after).ok()) {
    const std::lock_guard busy(job.busy);
    if (io::now() < job.ordered_at + part_abandoned_after) continue;
    if (job.writer)
      spdlog::warn("a backup has been left unfinished; it waits until its command is run again");
    job.writer.reset();
    job.is_watched = false;
    return;
  }
}

Status LocalRepository::seal_part(const std::string& directory, const PartEnd& end) {
  return with_job(directory, [&](Job& job) {
    if (!job.writer || job.command != end.command)
      return error(Code::unavailable, "the part in {} was interrupted", directory);
    Status sealed = std::exchange(job.writer, nullptr)->seal(end);
    job.ordered_at = io::now();
    return sealed;
  });
}

Status LocalRepository::commit_part(const std::string& directory) {
  return with_job(directory, [&](Job&) -> Status {
    const Result<std::vector<std::string>> files = disk_.list(directory);
    if (is_unreadable(files.status())) return {};  // The part is lost.
    RETURN_IF_ERROR(files.status());
    if (std::ranges::count(*files, label_file_name) == 0 ||
        std::ranges::count(*files, unfinished_mark_name) == 0)
      return {};
    RETURN_IF_ERROR(disk_.remove(path_in(directory, unfinished_mark_name)));
    return disk_.sync_directory(directory);
  });
}

Result<ShardCheck> LocalRepository::check_shard(const std::string& directory, storage::Shard shard) {
  ASSIGN_OR_RETURN(BackupPart part, BackupPart::open(*this, directory));
  if (shard >= storage::shard_count || !part.label().plan.shards().contains(shard)) {
    return error(Code::invalid_argument, "shard {} does not belong in {}", shard, directory);
  }
  if (disk_.open_temporary(directory).ok()) {
    // Expiry checks what it keeps before it removes anything, and is needed most when this disk is full.
    Result<ShardCheck> check = build_shard(environment_, part, shard, directory);
    if (!check.status().is(Code::disk_full)) return check;
  }
  return build_shard(environment_, part, shard, temporary_directory_of_system());
}

Status LocalRepository::set_expiry_mark(const std::string& directory, bool is_marked) {
  if (disk_.is_link(directory)) return error(Code::not_permitted, "{} is only a link", directory);
  const std::string path = path_in(directory, expiry_mark_name);
  const std::string spare = path_in(directory, point_file_name);
  const Status status =
      is_marked ? make_expiry_mark(disk_, path, spare) : remove_expiry_mark(disk_, path, spare);
  if (status.is(Code::not_found)) return {};
  RETURN_IF_ERROR(status);
  return disk_.sync_directory(directory);
}

Status LocalRepository::remove_part(const std::string& directory) {
  const Result<std::vector<std::string>> files = disk_.list(directory);
  if (files.status().is(Code::not_found)) return {};
  RETURN_IF_ERROR(files.status());
  const auto has = [&](std::string_view name) { return std::ranges::count(*files, name) != 0; };
  if (!has(expiry_mark_name)) return error(Code::not_permitted, "{} has not expired", directory);

  // The label goes first and the mark last, so a crash leaves something that is plainly half removed.
  if (has(label_file_name)) RETURN_IF_ERROR(disk_.remove(path_in(directory, label_file_name)));
  RETURN_IF_ERROR(disk_.sync_directory(directory));
  for (const std::string& file : *files) {
    if (is_file_of_backup(file) && file != label_file_name && file != expiry_mark_name) {
      RETURN_IF_ERROR(disk_.remove(path_in(directory, file)));
    }
  }
  RETURN_IF_ERROR(disk_.sync_directory(directory));
  RETURN_IF_ERROR(disk_.remove(path_in(directory, expiry_mark_name)));
  disk_.remove_directory(directory).ignore();  // It stays if somebody has put files of their own there.
  return {};
}

Status LocalRepository::remove_from_archive(const std::string& path) {
  if (!is_record_or_tombstone(path)) RETURN_IF_ERROR(check_is_archive_file(path));
  return remove_if_present(disk_, path);
}

Status LocalRepository::add_record(const std::string& path, const std::string& content) {
  if (is_backup_record(path)) return add_keepers_record(path, content);
  if (!is_record_or_tombstone(path))
    return error(Code::invalid_argument, "{} is not the name of a record", path);
  RETURN_IF_ERROR(disk_.open(path, {.create = true}).status());
  return disk_.sync_directory(storage::parent_of_path(path));
}

Result<Destination> open_destination(io::Environment& environment, const std::string& location,
                                     io::Duration patience) {
  ASSIGN_OR_RETURN(const storage::Location parsed, storage::Location::parse(location));
  Destination destination{.path = parsed.path};
  for (const io::Address& server : parsed.servers) {
    destination.repositories.push_back(make_remote_repository(environment, server, patience));
  }
  if (parsed.servers.empty())
    destination.repositories.push_back(std::make_unique<LocalRepository>(environment));
  return destination;
}

}  // namespace spillway::backup
