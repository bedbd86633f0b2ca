// ExtentView is the runs and buffers of an extent at one moment. It keeps them alive, so that a
// reader can wait for the disk while the extent is flushed and merged behind its back.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/extents/page_history.h"
#include "storage/extents/redo_buffer.h"
#include "storage/files/run.h"

namespace spillway::storage {

struct ExtentView {
  PageId first_page{};
  Runs runs;
  std::vector<std::shared_ptr<const RedoBuffer>> buffers;  // Oldest first, and all newer than the runs.

  // Starts `history` with what the buffers hold. It does not suspend.
  void collect_buffered(Slot slot, PageHistory& history) const;
  // Adds what it still needs from the oldest `run_count` runs, reading from all of them at once.
  // Returns the number of disk reads.
  Result<size_t> collect_stored(BlockFile& file, Slot slot, size_t run_count, PageHistory& history) const;
};

// Merges the buffers and the newest runs of a view page by page, reading each block once.
class ExtentScanner {
 public:
  ExtentScanner(BlockFile& file, const Layout& layout, const ExtentView& view, size_t first_run)
      : file_(file), layout_(layout), view_(view), first_run_(first_run), cursors_(view.runs.size()) {}

  // For a scan of every page: reads the first block of all runs at once. Most merges need no more.
  void read_ahead();
  // The buffers no longer change, so it may copy the redo of later pages early.
  void expect_frozen_buffers();

  // The page's merged fragment, or nothing if it has none. It is an image if the scan covers all
  // runs, and valid until the next call. Slots must rise. An error concerns only this page.
  Result<std::optional<Fragment>> merge(Slot slot);

 private:
  // What was last read from a run.
  struct Cursor {
    std::optional<Sectors> block;
    const Run::Frame* frame = nullptr;
    std::optional<FrameReader> fragments;
  };

  void collect_buffered(Slot slot);
  Status collect_from_run(size_t run, const Run::Frame& frame, Slot slot);

  BlockFile& file_;
  const Layout layout_;
  const ExtentView& view_;
  const size_t first_run_;
  std::vector<Cursor> cursors_;
  std::vector<RedoBuffer::Reader> buffer_readers_;
  PageHistory history_;
  const std::unique_ptr<page::Page> scratch_ = std::make_unique_for_overwrite<page::Page>();
  std::string merged_;
};

}  // namespace spillway::storage
