// ExtentTable is the state of a page store: which shards it holds, their extents, and how much of the
// log is in them. The store's tasks share it, all on one worker, and wait on it for each other.
//   T1. Every extent that is present holds all changes before applied().
//   T2. In a shard that is listed, an extent that is not in the table has no pages. A shard that the
//       store gains is unlisted, and its extents are missing, until a peer has named them.
//   T3. A store that the log has left behind keeps its runs, but all its extents are missing and all its
//       shards unlisted. The manifest says so no later than it names the new position in the log.
//   T4. A shard that the manifest does not call sound is not sound until all its extents have been read.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <set>
#include <unordered_map>
#include <vector>

#include "io/tasks/signal.h"
#include "storage/common/redo_source.h"
#include "storage/extents/doubt_list.h"
#include "storage/extents/extent.h"
#include "storage/files/manifest.h"

namespace spillway::storage {

class ExtentTable {
 public:
  using Extents = std::unordered_map<ExtentId, std::shared_ptr<Extent>>;

  // It claims the space of the runs, and reads nothing. An extent whose space is not in the file is missing.
  ExtentTable(const Manifest& manifest, std::vector<Manifest::Extent> extents, StoreIdentity self,
              BlockFile& file);

  // The batch starts at applied(), and was asked for with the shards that are held now.
  Status apply(const RedoBatch& batch);
  // For a store that the log has left behind: it goes on from here (T3).
  void restart_at(Lsn position);

  // The store has caught up once it has a checkpoint at this position. It never falls.
  void raise_target(Lsn position);

  // These take the word of a peer that had reached applied() when it was asked, in this same tenure.
  void learn_placement(Placement placement);
  void learn_extents(const ExtentList& list);

  // The extent, loaded and with room for one more run. Null if it is no longer missing.
  Result<std::shared_ptr<Extent>> prepare_for_copy(ExtentId id);
  // Puts one without runs in the place of an extent that is missing.
  void discard_old_pages(const Extent& extent);

  void report_damage(Extent& extent, Slot slot, const Status& reason);
  void report_damaged_index(Extent& extent, const Status& reason);
  void report_quarantined(Extent& extent, Slot slot);
  // Says that the manifest is out of date.
  void note_change();

  const Layout& layout() const { return layout_; }
  Lsn applied() const { return applied_; }
  // How much of the log that it has applied was of no concern to it.
  uint64_t skipped_bytes() const { return skipped_bytes_; }
  // None until it has learnt, in this life, how far the log has come.
  std::optional<Lsn> target() const { return target_; }
  io::Instant last_applied_at() const { return last_applied_at_; }
  // Null until it has been learnt, after a restart_at().
  const SharedPlacement& placement() const { return placement_; }
  const ShardSet& held() const { return held_; }
  const ShardSet& listed() const { return listed_; }
  // Rises whenever the store gains shards or restarts, after which earlier answers are void.
  uint64_t tenure() const { return tenure_; }
  // Rises with each change that belongs in the manifest.
  uint64_t revision() const { return revision_; }

  const Extents& extents() const { return extents_; }
  // Whoever looks at all extents again and again rests this long in between, which keeps its share of
  // the worker small in a store of any size.
  io::Duration rest_between_surveys() const { return std::chrono::microseconds(4) * extents_.size(); }
  // Null if the extent has no pages. Fails as unavailable if it is elsewhere, or yet to be copied.
  Result<std::shared_ptr<Extent>> find(ExtentId id) const;
  // The same for one who needs its versions or its pages. The first time, it waits while the extent's indexes
  // are read. If one of those is damaged, the extent is missing from then on.
  Result<std::shared_ptr<Extent>> find_loaded(ExtentId id);

  // The runs hold all changes before this position, for the extents that are present.
  Lsn flushed() const;
  // The shards of which, as far as we know, every page can be built from the runs and the log.
  ShardSet sound() const;
  // Those, and the shards of which it has some pages, however old.
  ShardSet kept() const;
  uint64_t buffered_bytes() const { return totals_.buffered_bytes; }
  // What the next checkpoint would free, and whether it has an extent to record.
  uint64_t replaced_bytes() const { return totals_.replaced_bytes; }
  bool has_changed_extents() const { return !totals_.changed.empty(); }
  // For the checkpoint: the extents that have come, gone or changed their runs since the last call.
  std::set<ExtentId> take_changed_extents();

  // A page whose buffered redo is too long to be replayed at each read.
  std::optional<PageId> take_hot_page();
  bool has_hot_pages() const { return !hot_pages_.empty(); }

  // Is shown each new placement before anything follows from it.
  std::function<void(const Placement&)> on_placement;

  DoubtList doubts;

  io::Signal log_applied;
  io::Signal reader_waiting;
  io::Signal page_got_hot;
  io::Signal repair_needed;
  io::Signal changed;

 private:
  // A record of a shard that is held, and where it goes.
  struct Filing {
    page::Record record;
    ExtentId id;
    Slot slot;
    Extent* extent = nullptr;
  };

  void file_all(std::span<Filing> filings);
  void apply_placement(const page::Record& record);
  Extent& find_or_add(ExtentId id);
  Extent& put(ExtentId id, Extent::State state, Runs runs = {});
  void claim(Manifest::Extent named);
  ShardSet shards_to_hold(const ShardSet& held_before) const;
  using Lookup = absl::FunctionRef<Result<std::shared_ptr<Extent>>()>;
  Result<std::shared_ptr<Extent>> wait_until_loaded(ExtentId id, Lookup look_up);
  Status load(Extent& extent);
  void note_damage();
  void replace_by_copy(ExtentId id, const Status& reason);

  const Layout layout_;
  const StoreIdentity self_;
  BlockFile& file_;
  ExtentTotals totals_;
  Extents extents_;
  std::set<ExtentId> being_loaded_;
  io::Signal load_ended_;
  std::set<PageId> hot_pages_;
  Lsn applied_{};
  uint64_t skipped_bytes_ = 0;
  uint64_t taken_bytes_ = 0;  // Of the present batch.
  std::optional<Lsn> target_;
  io::Instant last_applied_at_ = io::now();

  SharedPlacement placement_;
  ShardSet held_;
  ShardSet listed_;
  uint64_t tenure_ = 0;
  uint64_t revision_ = 0;
};

}  // namespace spillway::storage
