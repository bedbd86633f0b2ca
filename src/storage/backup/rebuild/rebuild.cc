#include "storage/backup/rebuild/rebuild.h"

#include <algorithm>
#include <deque>

#include "io/tasks/preemption.h"
#include "storage/backup/common/parallel.h"
#include "storage/backup/format/redo_segment.h"
#include "storage/backup/rebuild/extent_builder.h"
#include "storage/backup/rebuild/redo_spool.h"
#include "storage/placement/placement.h"

namespace spillway::storage {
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
        show_(show) {
    const size_t spool_count = std::min(options.extents_at_once, most_spools);
    while (spools_.size() < spool_count) {
      spools_.emplace_back(environment.disk(), options.temporary_directory,
                           options.redo_memory_bytes / spool_count);
    }
    for (const BackupPart& part : parts) {
      for (const PieceName& piece : part.label().pieces) {
        if (options.shards.contains(shard_of(piece.extent))) as_of_[piece.extent] = piece.as_of;
      }
    }
  }

  Status sort_redo_of_backup() {
    size_t segments = 0;
    for (const BackupPart& part : parts_) segments += part.label().segments.size();
    ProgressMeter meter(show_, "reading the backup's redo", segments);
    for (const BackupPart& part : parts_) {
      for (const SegmentName& segment : part.label().segments) {
        ASSIGN_OR_RETURN(const ExcerptsByShard excerpts, read_redo(part, segment));
        RETURN_IF_ERROR(sort(excerpts, label_.position));
        meter.add(1, total_size(excerpts));
      }
    }
    return {};
  }

  Result<RestorePoint> sort_redo_of_archive() {
    if (options_.archive == nullptr) return RestorePoint{label_.position, label_.taken_at};
    const ArchiveQuery query{label_.plan.cluster, label_.position, options_.until, label_.plan.layout,
                             options_.shards};
    const auto take = [this](const ExcerptsByShard& excerpts) { return sort(excerpts, max_lsn); };
    ASSIGN_OR_RETURN(const ArchiveEnd end, read_archive(environment_, *options_.archive, query, take, show_));
    return RestorePoint{end.position, std::max(end.time.value_or(label_.taken_at), label_.taken_at)};
  }

  Status build_extents(TakeExtent take) {
    std::vector<ExtentId> extents;
    for (const RedoSpool& spool : spools_) std::ranges::copy(spool.extents(), std::back_inserter(extents));
    for (const auto& [extent, as_of] : as_of_) extents.push_back(extent);
    std::ranges::sort(extents);
    extents.erase(std::ranges::unique(extents).begin(), extents.end());

    // The extents with the most redo go first, or the others would end up waiting for one of them.
    const auto work_for = [this](ExtentId extent) {
      return label_.plan.layout.extent_pages * page::page_bytes +
             work_of_redo_byte * spools_[spool_of(extent)].bytes_of_extent(extent);
    };
    std::vector<std::pair<uint64_t, ExtentId>> jobs;
    uint64_t total_work = 0;
    for (const ExtentId extent : extents) total_work += jobs.emplace_back(work_for(extent), extent).first;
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

  Result<ExcerptsByShard> read_redo(const BackupPart& part, const SegmentName& segment) const {
    const ShardSet wanted = options_.shards & part.label().plan.shards();
    if (wanted.empty()) return ExcerptsByShard();
    const std::string& directory = part.chain.front().directory;
    Result<ExcerptsByShard> excerpt = part.repository->read_redo(directory, label_.plan.id, segment, wanted);
    const std::string path = part.repository->describe(path_in(directory, segment.to_string()));
    if (excerpt.status().is(Code::not_found))
      return error(Code::corrupt, "the backup is damaged: {} is missing", path);
    RETURN_IF_ERROR(excerpt.status().with_context(path));
    return excerpt;
  }

  size_t spool_of(ExtentId extent) const { return shard_of(extent) % spools_.size(); }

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
    if (record.lsn >= end || record.page >= Placement::page_id) return {};
    const ExtentId extent = label_.plan.layout.extent_of(record.page);
    if (shard_of(extent) != shard)
      return error(Code::corrupt, "the redo of page {} came with that of shard {}", record.page, shard);
    const auto piece = as_of_.find(extent);
    if (piece != as_of_.end() && record.lsn < piece->second) return {};
    return spools_[spool_of(extent)].add(extent, record);
  }

  Result<std::vector<std::string>> build(ExtentId extent) const {
    const auto part = std::ranges::find_if(parts_, [&](const BackupPart& candidate) {
      return shard_of(extent) % label_.plan.part_count == candidate.label().plan.part;
    });
    if (part == parts_.end())
      return error(Code::corrupt, "the backup has redo for extent {} in the wrong part", extent);
    Result<std::vector<std::string>> images = build(*part, extent, ExtentBuilder::OnBadRedo::fail);
    if (!images.status().is(Code::corrupt)) return images;
    return build(*part, extent, ExtentBuilder::OnBadRedo::quarantine);
  }

  Result<std::vector<std::string>> build(const BackupPart& part, ExtentId extent,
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
  absl::flat_hash_map<ExtentId, Lsn> as_of_;  // Of each wanted piece.
  std::deque<RedoSpool> spools_;              // Each has the redo of some shards.
};

}  // namespace

Result<RestorePoint> rebuild_pages(io::Environment& environment, const std::vector<BackupPart>& parts,
                                   const RebuildOptions& options, TakeExtent take, const ShowProgress& show) {
  if (const io::WallTime taken_at = parts.front().label().taken_at; options.until < taken_at) {
    return error(Code::invalid_argument, "the backup ended at {}, after that time; restore an older one",
                 format_time(taken_at));
  }
  Rebuild rebuild(environment, parts, options, show);
  RETURN_IF_ERROR(rebuild.sort_redo_of_backup());
  ASSIGN_OR_RETURN(const RestorePoint point, rebuild.sort_redo_of_archive());
  RETURN_IF_ERROR(rebuild.build_extents(take));
  return point;
}

}  // namespace spillway::storage
