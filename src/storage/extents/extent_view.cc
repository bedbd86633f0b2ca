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
    const Run::Frame& frame;
    Sectors sectors;
  };
  absl::InlinedVector<Read, max_runs_per_extent> reads;
  absl::InlinedVector<io::ReadRequest, max_runs_per_extent> requests;
  bool is_complete = history.is_complete();
  for (size_t i = run_count; i-- > 0 && !is_complete;) {
    const Run::Frame* frame = runs[i]->find(slot);
    if (frame == nullptr) continue;
    reads.push_back({*runs[i], *frame, Sectors(runs[i]->file_offset(frame->offset), frame->size)});
    requests.push_back(reads.back().sectors.request());
    is_complete = frame->is_image;
  }
  if (!requests.empty()) RETURN_IF_ERROR(file.read(requests));
  for (const auto& [run, frame, sectors] : reads) {
    ASSIGN_OR_RETURN(FrameReader fragments, run.unwrap(frame, sectors));
    ASSIGN_OR_RETURN(const Fragment fragment, fragments.find(slot));
    history.add_older(fragment);
  }
  return reads.size();
}

void ExtentScanner::read_ahead() {
  std::vector<io::ReadRequest> requests;
  for (size_t index = first_run_; index < view_.runs.size(); ++index) {
    const Run& run = *view_.runs[index];
    if (run.content_bytes() == 0) continue;
    const size_t size = std::min(layout_.block_bytes, run.content_bytes());
    requests.push_back(cursors_[index].block.emplace(run.file_offset(0), size).request());
  }
  // After a failure they are read one by one, which shows whose it was.
  if (!requests.empty() && !file_.read(requests).ok()) cursors_ = std::vector<Cursor>(cursors_.size());
}

void ExtentScanner::expect_frozen_buffers() {
  for (const auto& buffer : view_.buffers) buffer_readers_.emplace_back(*buffer);
}

void ExtentScanner::collect_buffered(Slot slot) {
  if (buffer_readers_.empty()) return view_.collect_buffered(slot, history_);
  history_.start(view_.first_page + slot);
  for (size_t i = buffer_readers_.size(); i-- > 0 && !history_.is_complete();)
    buffer_readers_[i].collect(slot, history_);
}

Result<std::optional<Fragment>> ExtentScanner::merge(Slot slot) {
  collect_buffered(slot);
  for (size_t run = view_.runs.size(); run-- > first_run_ && !history_.is_complete();) {
    if (const Run::Frame* frame = view_.runs[run]->find(slot)) {
      RETURN_IF_ERROR(collect_from_run(run, *frame, slot));
    }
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

Status ExtentScanner::collect_from_run(size_t index, const Run::Frame& frame, Slot slot) {
  const Run& run = *view_.runs[index];
  Cursor& cursor = cursors_[index];
  if (cursor.frame != &frame || !cursor.fragments) {
    cursor.fragments.reset();
    const uint64_t offset = run.file_offset(frame.offset);
    if (!cursor.block || !cursor.block->contains(offset, frame.size)) {
      const size_t rest_of_block = layout_.block_bytes - frame.offset % layout_.block_bytes;
      Sectors next(offset, std::min<size_t>(rest_of_block, run.content_bytes() - frame.offset));
      RETURN_IF_ERROR(file_.read(std::array{next.request()}));
      cursor.block = std::move(next);
    }
    ASSIGN_OR_RETURN(cursor.fragments, run.unwrap(frame, *cursor.block));
    cursor.frame = &frame;
  }
  ASSIGN_OR_RETURN(const Fragment fragment, cursor.fragments->find(slot));
  history_.add_older(fragment);
  return {};
}

}  // namespace spillway::storage
