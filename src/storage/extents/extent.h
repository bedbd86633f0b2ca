// Extent is all that a store knows of one range of pages. It does no I/O, and belongs to the store's
// worker.
//   X1. While it is present and loaded, its runs and buffers together hold each page up to version(),
//       unless the disk has damaged them. Until it is loaded it takes redo, and answers for no page.
//   X2. A record that a page already has is ignored. So the log may be replayed from any earlier
//       position, and a page from a peer may be ahead of the log.
//   X3. Nothing is discarded before its replacement is written.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "storage/extents/extent_view.h"
#include "storage/extents/version_table.h"

namespace spillway::storage {

// What the extents of a store keep account of together.
struct ExtentTotals {
  uint64_t buffered_bytes = 0;
  // Since the last checkpoint: the runs that it will free, and the extents that it must record.
  uint64_t replaced_bytes = 0;
  std::set<ExtentId> changed;
};

class Extent {
 public:
  enum class State : uint8_t {
    present,
    // It has to be copied from a peer, and redo is dropped until then. It may have runs, which are out of
    // date.
    missing,
    copying,  // Redo is buffered, to go on top of the copy.
  };

  // What a flush is to write: the buffers of the view, which hold all changes before `until`.
  struct Frozen {
    ExtentView view;
    Lsn until;
  };

  // The runs are those of a manifest. With any, it is not loaded until it has been given their indexes.
  Extent(ExtentId id, State state, const Layout& layout, ExtentTotals& totals, Runs runs = {});

  ExtentId id() const { return id_; }
  State state() const { return state_; }
  bool is_loaded() const { return is_loaded_; }
  // What each of its runs lists, oldest first.
  void finish_loading(std::span<const std::vector<PageVersion>> indexes);

  Lsn version(Slot slot) const { return versions().at(slot); }
  const VersionTable& versions() const {
    CHECK(is_loaded_);  // X1.
    return versions_;
  }
  const Runs& runs() const { return runs_; }
  // The runs hold all changes before this position.
  Lsn stored_until() const { return stored_until_; }
  ExtentView view() const;
  // For collecting many pages.
  ExtentView indexed_view();

  // The steps by which add() finds its way. Each reads what the one before has asked for.
  void prefetch() const {
    __builtin_prefetch(&layout_);
    __builtin_prefetch(&active_);
    __builtin_prefetch(&stored_until_);
  }
  void prefetch_version(Slot slot) const {
    versions_.prefetch(slot);
    if (active_) active_->prefetch();
  }
  void prefetch_end_of_buffer(Slot slot) const {
    if (active_) active_->prefetch_end(slot);
  }

  // `applied` is a position in the log before the record.
  void add(Slot slot, const page::Record& record, Lsn applied);
  bool has_long_chain(Slot slot) const;
  // Replaces the page's history with an image, made from `page` and the buffered redo after it.
  // Fails if a flush has taken some of that redo away; try again with a newer version.
  Status adopt(Slot slot, std::unique_ptr<page::Page> page, Lsn applied);
  // Gives back the memory of redo that images have replaced. False if there was too little of it.
  bool compact_buffers();

  // One flush at a time. After one that was abandoned, the next takes up its buffers.
  Frozen begin_flush(Lsn applied);
  void finish_flush(size_t first_merged_run, Run::WithVersions written);
  void abandon_flush();
  // Whether redo is still in memory only because its flush failed.
  bool has_failed_flush() const { return has_failed_flush_; }
  bool is_flushing() const { return is_flushing_; }
  bool can_flush() const { return state_ == State::present && !is_flushing_ && damaged_.empty(); }

  // The copy must hold all changes that were applied before begin_copy().
  void begin_copy();
  void abandon_copy();
  // What the runs hold. Only while it is copying.
  const VersionTable& versions_before_copy() const { return *versions_before_copy_; }
  // The run has the pages that were out of date, if there were any.
  void install(std::optional<Run::WithVersions> copy);

  void mark_damaged(Slot slot) { damaged_.insert(slot); }
  // Once the page has been adopted.
  void mark_repaired(Slot slot);
  const std::set<Slot>& damaged() const { return damaged_; }
  // Pages whose redo does not apply. Each is a suspect until a peer has confirmed that, since the fault
  // might be in this node's memory.
  void mark_quarantined(Slot slot);
  // Once the page has been adopted.
  void confirm_quarantine(Slot slot);
  const std::set<Slot>& quarantined() const { return quarantined_; }
  const std::set<Slot>& suspects() const { return suspects_; }
  // The index in memory is still good, so a fold mends it.
  void mark_index_damaged() { needs_fold_ = true; }
  bool needs_fold() const { return needs_fold_; }
  // An earlier life of the store may have known of damage here. It is not sound until it has all been read.
  void set_in_doubt(bool is_in_doubt) { is_in_doubt_ = is_in_doubt; }
  bool is_in_doubt() const { return is_in_doubt_; }
  // Whether a repair is waiting for a flush.
  bool holds_repairs() const { return needs_fold_ || active_holds_repairs_ || frozen_holds_repairs_; }
  // Whether, as far as we know, every page can be built from the runs and the log.
  bool is_sound() const;

  // The oldest buffer, if there are changes that no run holds.
  const RedoBuffer* oldest_buffer() const { return frozen_.empty() ? active_.get() : frozen_.front().get(); }
  uint64_t memory_bytes() const;
  uint64_t disk_bytes() const { return disk_bytes_; }
  uint64_t index_bytes() const { return versions_.memory_bytes() + run_index_bytes_; }
  // Free pages do not count.
  size_t page_count() const { return versions_.live_pages(); }
  size_t free_pages() const { return versions_.free_pages(); }
  // Roughly how many of the free pages still have their old content in the runs, until the next fold.
  size_t dead_pages() const { return dead_pages_; }
  // However few they are, they are not to stay for long.
  void expire_dead_pages() { are_dead_pages_overdue_ = dead_pages_ > 0; }
  bool are_dead_pages_overdue() const { return are_dead_pages_overdue_; }

  // Pages that had to be read from several runs since the last flush, which fewer runs would help.
  void count_scattered_read() { ++scattered_reads_; }
  uint64_t scattered_reads() const { return scattered_reads_; }

 private:
  RedoBuffer& active_buffer(Lsn applied);
  void set_version(Slot slot, Lsn version, bool is_free);
  void take_versions(std::span<const PageVersion> versions);
  void note_new_runs();
  void lift_quarantine(Slot slot);

  const ExtentId id_;
  const Layout layout_;
  ExtentTotals& totals_;
  State state_;
  bool is_loaded_;
  bool is_flushing_ = false;
  bool has_failed_flush_ = false;
  VersionTable versions_;
  std::unique_ptr<VersionTable> versions_before_copy_;
  std::shared_ptr<RedoBuffer> active_;
  std::vector<std::shared_ptr<const RedoBuffer>> frozen_;
  Lsn frozen_until_{};

  Runs runs_;
  // These three follow from the runs. Each record and each survey would miss the cache to work them out.
  Lsn stored_until_{};
  uint64_t disk_bytes_ = 0;
  uint64_t run_index_bytes_ = 0;
  uint64_t scattered_reads_ = 0;

  size_t dead_pages_ = 0;
  size_t frozen_dead_pages_ = 0;
  bool are_dead_pages_overdue_ = false;

  std::set<Slot> damaged_;
  std::set<Slot> quarantined_;
  std::set<Slot> suspects_;
  bool is_in_doubt_ = false;
  bool needs_fold_ = false;
  bool active_holds_repairs_ = false;
  bool frozen_holds_repairs_ = false;
};

}  // namespace spillway::storage
