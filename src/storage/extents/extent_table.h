// ExtentTable is the state of a page store: its extents, and how much of the log they hold. The
// store's tasks share it, all on one worker, and wait on it for each other.
//   T1. Every extent that is present holds all changes before applied().
//   T2. An extent that is not in the table has no pages, provided that knows_all_extents().
#pragma once

#include <memory>
#include <set>
#include <unordered_map>
#include <vector>

#include "storage/extents/extent.h"
#include "storage/extents/signal.h"
#include "storage/files/manifest.h"

namespace spillway::storage {

class ExtentTable {
 public:
  using Extents = std::unordered_map<ExtentId, std::shared_ptr<Extent>>;

  explicit ExtentTable(const Layout& layout) : layout_(layout) {}

  // Reads the indexes of the manifest's runs. An extent with a damaged one is missing.
  Status load(const Manifest& manifest, BlockFile& file);

  // Takes the whole groups that follow applied().
  Status apply(Bytes groups);
  // For a store that the log has left behind: all its extents are missing, and it goes on from here.
  void restart_at(Lsn position);
  // Takes the list of extents of a peer that had applied the position of the restart.
  void learn_extents(const std::vector<ExtentId>& ids);

  void report_damage(Extent& extent, Slot slot, const Status& reason);

  // Says that the manifest is out of date.
  void note_new_runs();

  const Layout& layout() const { return layout_; }
  Lsn applied() const { return applied_; }
  io::Instant last_applied_at() const { return last_applied_at_; }
  bool knows_all_extents() const { return knows_all_extents_; }
  // Rises with each restart_at(), after which what was learnt before is void.
  uint64_t restarts() const { return restarts_; }
  // Rises with each change that belongs in the manifest.
  uint64_t revision() const { return revision_; }
  const Extents& extents() const { return extents_; }
  // Null if the extent has no pages. Fails as unavailable if it has yet to be copied.
  Result<std::shared_ptr<Extent>> find(ExtentId id) const;

  // The runs hold all changes before this position, for the extents that are present.
  Lsn flushed() const;
  bool is_sound() const;
  uint64_t buffered_bytes() const { return buffered_bytes_; }

  // A page whose buffered redo is too long to be replayed at each read.
  std::optional<PageId> take_hot_page();

  Signal log_applied;
  Signal reader_waiting;
  Signal page_got_hot;
  Signal repair_needed;
  Signal runs_changed;

 private:
  Extent& find_or_add(ExtentId id);
  Extent& put(ExtentId id, Extent::State state);

  const Layout layout_;
  uint64_t buffered_bytes_ = 0;
  Extents extents_;
  Lsn applied_{};
  io::Instant last_applied_at_ = io::now();
  bool knows_all_extents_ = true;
  uint64_t restarts_ = 0;
  uint64_t revision_ = 0;
  std::set<PageId> hot_pages_;
};

}  // namespace spillway::storage
