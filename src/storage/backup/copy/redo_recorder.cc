#include "storage/backup/copy/redo_recorder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/backup/common/log_end.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t full_segment_bytes = 32 * MiB;
// What is not saved yet has to be fetched again after a crash, so the keepers are asked to keep it.
constexpr io::Duration saving_interval = 5s;
constexpr uint64_t worthwhile_redo_bytes = 256 * KiB;
constexpr io::Duration rest_between_fetches = 20ms;
// One keeper may have freed what another, which was out of reach for a moment, still has.
constexpr size_t tries_before_giving_log_up = 10;

StoreOptions options_of_recorder(const BackupPlan& plan) {
  const io::Address name{fmt::format("backup-{:x}-{}", raw(plan.id), plan.part), 1};
  return {.cluster = plan.cluster,
          .self = {StoreRole::backup, name},
          .first_worker = io::worker_index(),
          .layout = plan.layout};
}

}  // namespace

Result<std::unique_ptr<RedoRecorder>> RedoRecorder::open(io::Environment& environment,
                                                         const std::string& directory, const BackupPlan& plan,
                                                         const std::vector<io::Address>& keepers,
                                                         const std::vector<std::string>& files) {
  std::unique_ptr<RedoRecorder> recorder(new RedoRecorder(environment, directory, plan, keepers));
  std::vector<SegmentName>& segments = recorder->segments_;
  for (auto file = files.rbegin(); file != files.rend(); ++file) {
    const std::optional<SegmentName> segment = SegmentName::parse(*file);
    if (!segment) continue;
    if (segments.empty() || segment->end == segments.back().start) {
      segments.push_back(*segment);
    } else {
      RETURN_IF_ERROR(environment.disk().remove(path_in(directory, *file)));
    }
  }
  std::ranges::reverse(segments);
  if (segments.empty()) RETURN_IF_ERROR(recorder->start_at(plan.began_at));
  recorder->recorded_ = segments.back().end;
  recorder->report();
  return recorder;
}

RedoRecorder::RedoRecorder(io::Environment& environment, std::string directory, BackupPlan plan,
                           const std::vector<io::Address>& keepers)
    : environment_(environment),
      directory_(std::move(directory)),
      plan_(std::move(plan)),
      shards_(plan_.shards()),
      options_(options_of_recorder(plan_)),
      source_(environment, options_, keepers) {}

Status RedoRecorder::record_more() {
  RedoBatch batch;
  const Status read = source_.read(recorded_, shards_, batch, io::after(1s));
  times_found_freed_ = read.is(Code::not_found) ? times_found_freed_ + 1 : 0;
  if (times_found_freed_ >= tries_before_giving_log_up) RETURN_IF_ERROR(skip_freed_log());
  if (read.ok()) RETURN_IF_ERROR(take(batch));
  if (unsaved_bytes_ >= full_segment_bytes || io::now() - saved_at_ >= saving_interval)
    RETURN_IF_ERROR(save());
  report();
  if (batch.end - batch.start < worthwhile_redo_bytes) io::sleep_for(rest_between_fetches).ignore();
  return {};
}

Status RedoRecorder::take(const RedoBatch& batch) {
  CHECK(batch.start == recorded_);  // RR2.
  RETURN_IF_ERROR(batch.for_each_record([this](const page::Record& record) {
    const Shard shard = shard_of(plan_.layout.extent_of(record.page));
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
  const SegmentName name{segments_.back().end, recorded_};
  RETURN_IF_ERROR(write_segment(environment_.disk(), directory_, plan_.id, name, unsaved_).status());
  // A power cut that lost this name and kept a later one would leave a gap, and make all pieces stale.
  RETURN_IF_ERROR(environment_.disk().sync_directory(directory_));
  segments_.push_back(name);
  unsaved_ = ExcerptsByShard(shard_count);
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
  return start_at(end->durable);
}

// An empty segment marks the place. It is written before the old ones go, so some start is always on disk.
Status RedoRecorder::start_at(Lsn position) {
  unsaved_ = ExcerptsByShard(shard_count);
  unsaved_bytes_ = 0;
  const SegmentName mark{position, position};
  RETURN_IF_ERROR(write_segment(environment_.disk(), directory_, plan_.id, mark, unsaved_).status());
  recorded_ = position;
  for (const SegmentName& old : std::exchange(segments_, {mark})) {
    RETURN_IF_ERROR(environment_.disk().remove(path_in(directory_, old.to_string())));
  }
  return {};
}

void RedoRecorder::report() {
  source_.report({.store = options_.self,
                  .applied = recorded_,
                  .can_apply_until = recorded_,
                  .replay_from = segments_.back().end},
                 nullptr);
}

}  // namespace spillway::storage
