// Extent is all that a store knows of one range of pages. It does no I/O, and belongs to the store's
// worker.
//   X1. While it is present, its runs and buffers together hold each page up to version(), unless
//       the disk has damaged them.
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

namespace spillway::storage {

class Extent {
 public:
  enum class State : uint8_t {
    present,
    missing,  // It has to be copied from a peer. Redo is dropped until then.
    copying,  // Redo is buffered, to go on top of the copy.
  };

  // What a flush is to write: the buffers of the view, and the versions that they lead to.
  struct Frozen {
    ExtentView view;
    Versions versions;
  };

  // It counts the memory of its buffers in `buffered_bytes`.
  Extent(ExtentId id, State state, const Layout& layout, uint64_t& buffered_bytes);

  ExtentId id() const { return id_; }
  State state() const { return state_; }
  Lsn version(Slot slot) const { return versions_[slot]; }
  Lsn latest_version() const { return std::ranges::max(versions_); }
  const Runs& runs() const { return runs_; }
  ExtentView view() const;
  // For collecting many pages.
  ExtentView indexed_view();

  // `applied` is a position in the log before the record.
  void add(Slot slot, const page::Record& record, Lsn applied);
  bool has_long_chain(Slot slot) const;
  // Replaces the page's history with an image, made from `page` and the buffered redo after it.
  // Fails if a flush has taken some of that redo away; try again with a newer version.
  Status adopt(Slot slot, std::unique_ptr<page::Page> page, Lsn applied);

  // One flush at a time. After one that was abandoned, the next takes up its buffers.
  Frozen begin_flush();
  void finish_flush(size_t first_merged_run, std::shared_ptr<const Run> run);
  void abandon_flush() { is_flushing_ = false; }
  bool can_flush() const { return state_ == State::present && !is_flushing_ && damaged_.empty(); }

  // The copy must hold all changes that were applied before begin_copy().
  void begin_copy();
  void abandon_copy();
  // Takes the run of a copy, or the runs of a manifest one by one.
  void install(Run::WithVersions stored);

  void mark_damaged(Slot slot) { damaged_.insert(slot); }
  // Once the page has been adopted.
  void mark_repaired(Slot slot);
  const std::set<Slot>& damaged() const { return damaged_; }
  // Pages whose redo does not apply. Each is a suspect until a peer has confirmed that, since the fault
  // might be in this node's memory.
  void mark_quarantined(Slot slot);
  // Once the page has been adopted.
  void confirm_quarantine(Slot slot) { suspects_.erase(slot); }
  const std::set<Slot>& quarantined() const { return quarantined_; }
  const std::set<Slot>& suspects() const { return suspects_; }
  // The index in memory is still good, so a fold mends it.
  void mark_index_damaged() { needs_fold_ = true; }
  bool needs_fold() const { return needs_fold_; }
  // Whether, as far as we know, every page can be built from the runs and the log.
  bool is_sound() const;

  // The oldest buffer, if there are changes that no run holds.
  const RedoBuffer* oldest_buffer() const { return frozen_.empty() ? active_.get() : frozen_.front().get(); }
  uint64_t memory_bytes() const;
  uint64_t disk_bytes() const;
  size_t page_count() const { return page_count_; }

  // Pages that had to be read from several runs since the last flush, which fewer runs would help.
  void count_scattered_read() { ++scattered_reads_; }
  uint64_t scattered_reads() const { return scattered_reads_; }

 private:
  RedoBuffer& active_buffer(Lsn applied);
  void set_version(Slot slot, Lsn version);
  void lift_quarantine(Slot slot);

  const ExtentId id_;
  const Layout layout_;
  uint64_t& buffered_bytes_;
  State state_;
  Versions versions_;
  size_t page_count_ = 0;

  Runs runs_;
  std::vector<std::shared_ptr<const RedoBuffer>> frozen_;
  Versions frozen_versions_;
  std::shared_ptr<RedoBuffer> active_;
  bool is_flushing_ = false;
  uint64_t scattered_reads_ = 0;

  std::set<Slot> damaged_;
  std::set<Slot> quarantined_;
  std::set<Slot> suspects_;
  bool needs_fold_ = false;
  bool active_holds_repairs_ = false;
  bool frozen_holds_repairs_ = false;
};

}  // namespace spillway::storage
