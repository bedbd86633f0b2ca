#include "backup/rebuild/rebuild.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>

#include "backup/common/parallel.h"
#include "backup/format/redo_segment.h"
#include "backup/rebuild/extent_builder.h"
#include "backup/rebuild/redo_spool.h"
#include "io/tasks/preemption.h"
#include "storage/placement/placement.h"

namespace spillway::backup {
namespace {

uint64_t total_size(const std::vector<std::string>& strings) {
  uint64_t bytes = 0;
  for (const std::string& string : strings) bytes += string.size();
  return bytes;
}

class Rebuild {
 public:
  Rebuild(io::Environment& environment, const std::vector<BackupPart>& parts, const RebuildOptions& options,
          const ShowProgress& show)
      : environment_(environment),
        parts_(parts),
        label_(parts.front().label()),
        options_(options),
        show_(show),
        is_out_of_reach_(parts.size()) {
    const size_t spool_count = std::min(options.extents_at_once, most_spools);
    while (spools_.size() < spool_count) {
      spools_.emplace_back(environment.disk(), options.temporary_directory,
                           options.redo_memory_bytes / spool_count);
    }
  }

  Status sort_redo_of_backup() {
    size_t segments = 0;
    std::vector<const BackupPart*> parts;
    for (const BackupPart& part : parts_) segments += parts.emplace_back(&part)->label().segments.size();
    std::ranges::sort(parts, {}, [](const BackupPart* part) {
      return std::pair(part->label().segments.front().start, part->label().plan.part);
    });
    ProgressMeter meter(show_, "reading the backup's redo", segments);
    for (const BackupPart* part : parts) {
      for (const SegmentName& segment : part->label().segments) {
        const storage::ShardSet wanted = lacking_redo(segment.end) & part->label().plan.shards();
        const Result<ExcerptsByShard> excerpts = read_redo(*part, segment, wanted);
        if (!excerpts.ok()) {
          redo_failure_ = note_failure(*part, excerpts.status());
          break;
        }
        RETURN_IF_ERROR(sort(*excerpts, label_.position));
        extend_redo(wanted, segment);
        meter.add(1, total_size(*excerpts));
      }
    }
    return lacking_redo(label_.position).empty() ? Status() : redo_failure_;
  }

  Result<RestorePoint> sort_redo_of_archive() {
    if (options_.archive == nullptr)
      return RestorePoint{label_.position, label_.as_of(), label_.point().timeline};
    const auto take = [this](const ExcerptsByShard& excerpts) { return sort(excerpts, max_lsn); };
    ASSIGN_OR_RETURN(ArchivedLog log,
                     ArchivedLog::open(*options_.archive, label_.plan.cluster, label_.point(), show_,
                                       options_.target.until, options_.target.timeline));
    ASSIGN_OR_RETURN(const ArchiveEnd end,
                     read_archive(environment_, log, label_, options_.target, options_.shards, take, show_));
    return RestorePoint{end.position, end.time, end.timeline};
  }

  Status build_extents(TakeExtent take) {
    std::vector<storage::ExtentId> extents;
    for (const RedoSpool& spool : spools_) std::ranges::copy(spool.extents(), std::back_inserter(extents));
    for (const BackupPart& part : parts_) {
      for (const PieceName& piece : part.label().pieces) {
        if (options_.shards.contains(storage::shard_of(piece.extent))) extents.push_back(piece.extent);
      }
    }
    std::ranges::sort(extents);
    extents.erase(std::ranges::unique(extents).begin(), extents.end());

    // The extents with the most redo go first, or the others would end up waiting for one of them.
    const auto work_for = [this](storage::ExtentId extent) {
      return label_.plan.layout.extent_pages * page::page_bytes +
             work_of_redo_byte * spools_[spool_of(extent)].bytes_of_extent(extent);
    };
    std::vector<std::pair<uint64_t, storage::ExtentId>> jobs;
    uint64_t total_work = 0;
    for (const storage::ExtentId extent : extents)
      total_work += jobs.emplace_back(work_for(extent), extent).first;
    std::ranges::sort(jobs, std::greater());

    ProgressMeter meter(show_, "building pages", total_work);
    return for_each_in_parallel(environment_, jobs.size(), options_.extents_at_once,
                                [&](size_t index) -> Status {
                                  const auto [work, extent] = jobs[index];
                                  ASSIGN_OR_RETURN(const std::vector<std::string> images, build(extent));
                                  RETURN_IF_ERROR(take(extent, images));
                                  meter.add(work, total_size(images));
                                  return {};
                                });
  }

 private:
  static constexpr size_t most_spools = 8;
  // Roughly how much longer it takes to apply a byte of redo than to copy a byte of an image.
  static constexpr uint64_t work_of_redo_byte = 4;

  storage::ShardSet lacking_redo(Lsn until) const {
    storage::ShardSet shards;
    for (storage::Shard shard = 0; shard < storage::shard_count; ++shard) {
      if (sorted_[shard].end < std::min(until, label_.position)) shards.insert(shard);
    }
    return shards & options_.shards;
  }

  void extend_redo(const storage::ShardSet& shards, const SegmentName& segment) {
    for (storage::Shard shard = 0; shard < storage::shard_count; ++shard) {
      if (!shards.contains(shard)) continue;
      SegmentName& sorted = sorted_[shard];
      sorted = {segment.start > sorted.end ? segment.start : sorted.start,
                std::min(segment.end, label_.position)};
    }
  }

  // Each try at a server that is gone would cost a minute.
  Status note_failure(const BackupPart& part, Status failure) {
    const bool is_news = !may_pass(failure) || !is_out_of_reach_[&part - parts_.data()].exchange(true);
    if (is_news && part.label().plan.extra_copies > 0 && parts_.size() > 1)
      spdlog::warn("looking for another copy: {}", failure.message());
    return failure;
  }

  Result<ExcerptsByShard> read_redo(const BackupPart& part, const SegmentName& segment,
                                    const storage::ShardSet& wanted) const {
    if (wanted.empty()) return ExcerptsByShard();
    const std::string& directory = part.chain.front().directory;
    Result<ExcerptsByShard> excerpt = part.repository->read_redo(directory, label_.plan.id, segment, wanted);
    const std::string path = part.repository->describe(path_in(directory, segment.to_string()));
    if (excerpt.status().is(Code::not_found))
      return error(Code::corrupt, "the backup is damaged: {} is missing", path);
    RETURN_IF_ERROR(excerpt.status().with_context(path));
    return excerpt;
  }

  size_t spool_of(storage::ExtentId extent) const { return storage::shard_of(extent) % spools_.size(); }

  Status sort(const ExcerptsByShard& excerpts, Lsn end) {
    return for_each_in_parallel(environment_, spools_.size(), spools_.size(), [&](size_t spool) -> Status {
      for (size_t shard = spool; shard < excerpts.size(); shard += spools_.size()) {
        RETURN_IF_ERROR(for_each_in_excerpt(
            excerpts[shard], [&](const page::Record& record) { return add_to_spool(record, shard, end); }));
      }
      return {};
    });
  }

  Status add_to_spool(const page::Record& record, size_t shard, Lsn end) {
    RETURN_IF_ERROR(io::preemption_point());
    // The placement is that of the old cluster's stores.
    if (record.lsn >= end || record.page >= storage::Placement::page_id) return {};
    const storage::ExtentId extent = label_.plan.layout.extent_of(record.page);
    if (storage::shard_of(extent) != shard || !options_.shards.contains(shard))
      return error(Code::corrupt, "the redo of page {} came with that of shard {}", record.page, shard);
    if (record.lsn < sorted_[shard].end) return {};  // Another part has had it.
    return spools_[spool_of(extent)].add(extent, record);
  }

  // RB1.
  std::vector<const BackupPart*> holders_of(storage::ExtentId extent) const {
    const storage::Shard shard = storage::shard_of(extent);
    std::vector<const BackupPart*> holders;
    for (const BackupPart& part : parts_) {
      if (part.label().plan.shards().contains(shard) &&
          sorted_[shard].start <= ExtentBuilder::needs_redo_from(part, extent))
        holders.push_back(&part);
    }
    // The shard's own part comes first, so that each server has an equal share of the work.
    const std::vector<bool> is_last(is_out_of_reach_.begin(), is_out_of_reach_.end());
    std::ranges::sort(holders, {}, [&](const BackupPart* part) {
      const BackupPlan& plan = part->label().plan;
      return std::pair<bool, size_t>(is_last[part - parts_.data()], plan.rank_for(shard));
    });
    return holders;
  }

  Result<std::vector<std::string>> build(storage::ExtentId extent) {
    Result<std::vector<std::string>> images =
        redo_failure_.ok()
            ? error(Code::corrupt, "the backup has redo for extent {} in the wrong part", extent)
            : redo_failure_;
    for (const BackupPart* part : holders_of(extent)) {
      images = build(*part, extent, ExtentBuilder::OnBadRedo::fail);
      if (images.status().is(Code::corrupt))
        images = build(*part, extent, ExtentBuilder::OnBadRedo::quarantine);
      if (images.ok() || io::is_cancelled()) break;
      note_failure(*part, images.status()).ignore();
    }
    return images;
  }

  Result<std::vector<std::string>> build(const BackupPart& part, storage::ExtentId extent,
                                         ExtentBuilder::OnBadRedo on_bad_redo) const {
    ExtentBuilder builder(part, extent, on_bad_redo);
    RETURN_IF_ERROR(builder.read_pieces());
    RETURN_IF_ERROR(spools_[spool_of(extent)].replay(
        extent, [&](const page::Record& record) { return builder.apply(record); }));
    return builder.finish();
  }

  io::Environment& environment_;
  const std::vector<BackupPart>& parts_;
  const BackupLabel& label_;
  const RebuildOptions& options_;
  const ShowProgress& show_;
  std::vector<std::atomic<bool>> is_out_of_reach_;  // For each part.
  std::array<SegmentName, storage::shard_count>
      sorted_{};  // The backup's redo that the spools have without a gap.
  Status redo_failure_;
  std::deque<RedoSpool> spools_;  // Each has the redo of some shards.
};

}  // namespace

Result<RestorePoint> rebuild_pages(io::Environment& environment, const std::vector<BackupPart>& parts,
                                   const RebuildOptions& options, TakeExtent take, const ShowProgress& show) {
  Rebuild rebuild(environment, parts, options, show);
  RETURN_IF_ERROR(rebuild.sort_redo_of_backup());
  ASSIGN_OR_RETURN(const RestorePoint point, rebuild.sort_redo_of_archive());
  RETURN_IF_ERROR(rebuild.build_extents(take));
  return point;
}

}  // namespace spillway::backup
