#include "storage/extents/extent_view.h"

#include <absl/container/inlined_vector.h>

namespace spillway::storage {

void ExtentView::collect_buffered(Slot slot, PageHistory& history) const {
  history.start(first_page + slot);
  for (size_t i = buffers.size(); i-- > 0 && !history.is_complete();) buffers[i]->collect(slot, history);
}

Result<size_t> ExtentView::collect_stored(BlockFile& file, Slot slot, size_t run_count,
                                          PageHistory& history) const {
  struct Read {
    const Run& run;
    const Run::Place& place;
    Sectors sectors;
  };
  absl::InlinedVector<Read, max_runs_per_extent> reads;
  absl::InlinedVector<io::ReadRequest, max_runs_per_extent> requests;
  bool is_complete = history.is_complete();
  for (size_t i = run_count; i-- > 0 && !is_complete;) {
    const Run::Place* place = runs[i]->find(slot);
    if (place == nullptr) continue;
    reads.push_back({*runs[i], *place, Sectors(runs[i]->file_offset(place->offset), place->size)});
    requests.push_back(reads.back().sectors.request());
    is_complete = place->is_image;
  }
  if (!requests.empty()) RETURN_IF_ERROR(file.read(requests));
  for (const auto& [run, place, sectors] : reads) {
    ASSIGN_OR_RETURN(const Fragment fragment,
                     run.unwrap(place, sectors.at(run.file_offset(place.offset), place.size)));
    history.add_older(fragment);
  }
  return reads.size();
}

Result<std::optional<Fragment>> ExtentScanner::merge(Slot slot) {
  view_.collect_buffered(slot, history_);
  for (size_t run = view_.runs.size(); run-- > first_run_ && !history_.is_complete();) {
    RETURN_IF_ERROR(collect_from_run(run, slot));
  }
  if (history_.is_empty()) return std::optional<Fragment>();
  if (first_run_ == 0 || history_.size_bytes() > layout_.chain_bytes) {
    RETURN_IF_ERROR(view_.collect_stored(file_, slot, first_run_, history_).status());
    ASSIGN_OR_RETURN(const Fragment image, history_.to_image(*scratch_, merged_));
    return std::optional(image);
  }
  ASSIGN_OR_RETURN(const Fragment fragment, history_.condense(*scratch_, merged_));
  return std::optional(fragment);
}

Status ExtentScanner::collect_from_run(size_t index, Slot slot) {
  const Run& run = *view_.runs[index];
  const Run::Place* place = run.find(slot);
  if (place == nullptr) return {};
  const uint64_t offset = run.file_offset(place->offset);
  std::optional<Sectors>& block = blocks_[index];
  if (!block || !block->contains(offset, place->size)) {
    const size_t rest_of_block = layout_.block_bytes - place->offset % layout_.block_bytes;
    Sectors next(offset, std::min<size_t>(rest_of_block, run.content_bytes() - place->offset));
    RETURN_IF_ERROR(file_.read(std::array{next.request()}));
    block = std::move(next);
  }
  ASSIGN_OR_RETURN(const Fragment fragment, run.unwrap(*place, block->at(offset, place->size)));
  history_.add_older(fragment);
  return {};
}

}  // namespace spillway::storage
