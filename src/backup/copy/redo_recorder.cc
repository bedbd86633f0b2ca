#include "backup/copy/redo_recorder.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "backup/common/log_end.h"
#include "backup/format/backup_file.h"
#include "backup/format/fields.h"
#include "backup/repository/archive_files.h"
#include "io/tasks/run_task.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t full_segment_bytes = 32 * MiB;
// What is not saved yet has to be fetched again after a crash, so the keepers are asked to keep it.
constexpr io::Duration saving_interval = 5s;
constexpr uint64_t worthwhile_redo_bytes = 256 * KiB;
constexpr io::Duration rest_between_fetches = 20ms;
// One keeper may have freed what another, which was out of reach for a moment, still has.
constexpr size_t tries_before_giving_log_up = 10;

storage::StoreOptions options_of_recorder(const BackupPlan& plan) {
  const io::Address name{fmt::format("backup-{:x}-{}", raw(plan.id), plan.part), 1};
  return {.cluster = plan.cluster,
          .self = {storage::StoreRole::backup, name},
          .first_worker = io::worker_index(),
          .layout = plan.layout};
}

}  // namespace

Result<std::unique_ptr<RedoRecorder>> RedoRecorder::open(io::Environment& environment, BlobStore& blobs,
                                                         const std::string& directory, const BackupPlan& plan,
                                                         const std::vector<io::Address>& keepers,
                                                         const std::vector<std::string>& files,
                                                         const log::TimelinePoint& base) {
  std::unique_ptr<RedoRecorder> recorder(new RedoRecorder(environment, blobs, directory, plan, keepers));
  std::vector<SegmentName>& segments = recorder->segments_;
  for (auto file = files.rbegin(); file != files.rend(); ++file) {
    const std::optional<SegmentName> segment = SegmentName::parse(*file);
    if (!segment) continue;
    if (segments.empty() || segment->end == segments.back().start) {
      segments.push_back(*segment);
    } else {
      RETURN_IF_ERROR(blobs.remove(path_in(directory, *file)));
    }
  }
  std::ranges::reverse(segments);
  if (segments.empty()) RETURN_IF_ERROR(recorder->start_at(plan.began_at));
  recorder->recorded_ = segments.back().end;
  RETURN_IF_ERROR(recorder->resume_provenance(files, base));
  recorder->report();
  return recorder;
}

RedoRecorder::RedoRecorder(io::Environment& environment, BlobStore& blobs, std::string directory,
                           BackupPlan plan, const std::vector<io::Address>& keepers)
    : environment_(environment),
      blobs_(blobs),
      directory_(std::move(directory)),
      plan_(std::move(plan)),
      shards_(plan_.shards()),
      options_(options_of_recorder(plan_)),
      source_(environment, options_, keepers) {}

Status RedoRecorder::resume_provenance(const std::vector<std::string>& files,
                                       const log::TimelinePoint& base) {
  const bool has_redo = recorded_ > start();
  log::TimelinePoint point =
      has_redo ? log::TimelinePoint() : base;  // Redo with no such file is from before timelines.
  if (std::ranges::count(files, point_file_name) != 0) {
    const std::string path = path_in(directory_, point_file_name);
    ASSIGN_OR_RETURN(const std::string file, blobs_.read(path));
    const Result<log::TimelinePoint> saved = decode_point_file(file);
    RETURN_IF_ERROR(saved.status().with_context(path));
    point = *saved;
    saved_point_ = point;
  }
  if (has_redo) point.position = std::max(point.position, recorded_);
  source_.provenance().resume_from(point);
  return {};
}

// Unless the one on disk is of the present timeline, and reaches `at_least`.
Status RedoRecorder::save_point(Lsn at_least) {
  const auto is_saved = [&] {
    return saved_point_ && saved_point_->timeline == source_.provenance().point().timeline &&
           saved_point_->position >= at_least;
  };
  if (is_saved()) return {};  // The recorder must not queue behind the copier.
  const std::lock_guard one_at_a_time(saving_point_);
  if (is_saved()) return {};
  const log::TimelinePoint point = source_.provenance().point();
  RETURN_IF_ERROR(save_backup_file(blobs_, directory_, point_file_name, encode_fields(point)));
  saved_point_ = point;
  return {};
}

Status RedoRecorder::accept_pages_of(const log::TimelinePoint& store) {
  RETURN_IF_ERROR(source_.provenance().accept_pages_of(store));
  return save_point(store.position);  // The redo up to there may not be saved for seconds.
}

Result<log::Lineage> RedoRecorder::confirm_lineage() {
  ASSIGN_OR_RETURN(LogEnd end, find_end_of_log(environment_, plan_.cluster, source_.keepers()));
  if (end.lineage.includes(source_.provenance().point())) return std::move(end.lineage);
  return error(Code::unavailable, "the keepers' log does not include what {} has", directory_);
}

// The newest first, since none before a damaged one is of use.
Status RedoRecorder::check_segments() {
  while (!unchecked_.empty() && unchecked_.back().start >= start()) {
    if (io::is_cancelled()) return error(Code::cancelled, "the backup was stopped");
    const SegmentName segment = unchecked_.back();
    const std::string path = path_in(directory_, segment.to_string());
    const Status read = io::run_task(environment_, io::worker_index() + 1, [&]() -> Status {
      ASSIGN_OR_RETURN(const std::string file, blobs_.read(path));
      RETURN_IF_ERROR(body_of_backup_file(file).status());
      return read_segment(blobs_, directory_, plan_.id, segment, {}, io::master_keys_of(environment_))
          .status();
    });
    if (is_unreadable(read)) {
      spdlog::warn("{} is of no use, so the pages that have changed will be copied again: {}", path,
                   read.message());
      damaged_until_ = segment.end;
      break;
    }
    RETURN_IF_ERROR(read);
    unchecked_.pop_back();
    ++checked_segments_;
  }
  unchecked_.clear();
  return {};
}

Status RedoRecorder::record_more() {
  if (const std::optional<Lsn> position = damaged_until_) {
    RETURN_IF_ERROR(save_point(*position));  // The segments that tell the position may be about to go.
    if (*position >= start()) RETURN_IF_ERROR(drop_segments_until(*position));
    damaged_until_.reset();
    return {};
  }
  storage::RedoBatch batch;
  const Status read = source_.read(recorded_, shards_, batch, io::after(1s));
  if (read.is(Code::conflict)) {
    return error(Code::already_exists,
                 "{} holds an unfinished backup of another history of this cluster, so it is left alone",
                 directory_);
  }
  has_asked_ = true;
  times_found_freed_ = read.is(Code::not_found) ? times_found_freed_ + 1 : 0;
  if (times_found_freed_ >= tries_before_giving_log_up) RETURN_IF_ERROR(skip_freed_log());
  if (read.ok()) RETURN_IF_ERROR(take(batch));
  if (io::is_cancelled()) return {};
  if (unsaved_bytes_ >= full_segment_bytes || io::now() - saved_at_ >= saving_interval)
    RETURN_IF_ERROR(save());
  report();
  if (batch.end - batch.start < worthwhile_redo_bytes) io::sleep_for(rest_between_fetches).ignore();
  return {};
}

Status RedoRecorder::take(const storage::RedoBatch& batch) {
  CHECK(batch.start == recorded_);  // RR2.
  RETURN_IF_ERROR(batch.for_each_record([this](const page::Record& record) {
    const storage::Shard shard = storage::shard_of(plan_.layout.extent_of(record.page));
    if (shards_.contains(shard)) {
      add_to_excerpt(record, unsaved_[shard]);
      unsaved_bytes_ += record.encoded_size();
    }
    return Status();
  }));
  recorded_ = batch.end;
  return {};
}

Status RedoRecorder::save() {
  saved_at_ = io::now();
  if (recorded_ == segments_.back().end) return {};
  is_saving_ = true;
  const absl::Cleanup done = [this] { is_saving_ = false; };
  RETURN_IF_ERROR(save_point(no_lsn));  // Within a timeline, the names of the segments tell the position.
  const SegmentName name{segments_.back().end, recorded_};
  RETURN_IF_ERROR(
      write_segment(blobs_, directory_, plan_.id, name, unsaved_, io::master_keys_of(environment_)).status());
  // A power cut that lost this name and kept a later one would leave a gap, and make all pieces stale.
  RETURN_IF_ERROR(blobs_.sync_directory(directory_));
  segments_.push_back(name);
  unsaved_ = ExcerptsByShard(storage::shard_count);
  unsaved_bytes_ = 0;
  return {};
}

Status RedoRecorder::skip_freed_log() {
  // The oldest log that is left will be freed next, so it is no place to start from.
  const Result<LogEnd> end = find_end_of_log(environment_, plan_.cluster, source_.keepers());
  if (!end.ok() || end->durable <= recorded_) return {};
  spdlog::warn(
      "the log at {} was freed before the backup had it; the pages that have changed will be copied again",
      recorded_);
  if (!end->lineage.includes(source_.provenance().point())) return {};
  source_.provenance().follow(end->lineage);
  source_.provenance().advance_to(end->durable);
  RETURN_IF_ERROR(save_point(end->durable));  // The segments that tell the position are about to go.
  return start_at(end->durable);
}

Status RedoRecorder::start_at(Lsn position) {
  unsaved_ = ExcerptsByShard(storage::shard_count);
  unsaved_bytes_ = 0;
  return drop_segments_until(position);
}

// An empty segment marks the place. It is written before the old ones go, so some start is always on disk.
Status RedoRecorder::drop_segments_until(Lsn position) {
  const SegmentName mark{position, position};
  RETURN_IF_ERROR(write_segment(blobs_, directory_, plan_.id, mark, ExcerptsByShard(storage::shard_count),
                                io::master_keys_of(environment_))
                      .status());
  recorded_ = std::max(recorded_, position);
  std::vector<SegmentName> dropped;
  for (const SegmentName& old : std::exchange(segments_, {mark})) {
    if (old != mark) (old.end > position ? segments_ : dropped).push_back(old);
  }
  CHECK(segments_.size() == 1 || segments_[1].start == position);  // RR2.
  for (const SegmentName& old : dropped) RETURN_IF_ERROR(blobs_.remove(path_in(directory_, old.to_string())));
  return {};
}

void RedoRecorder::report() {
  source_.report({.store = options_.self,
                  .applied = recorded_,
                  .can_apply_until = recorded_,
                  .replay_from = segments_.back().end,
                  .point = source_.provenance().point()},
                 nullptr);
}

}  // namespace spillway::backup
