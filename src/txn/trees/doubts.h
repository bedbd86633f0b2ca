// Doubts is the durable record of the keys that have lain in a quarantined leaf (page/doubt.h). It lies in the
// list of trees, so failovers, backups and restores keep it. Any task of a primary may call it.
//   DB1. A doubt is about a Tree and a range of its keys, and not about a page. No split, merge or fold ends it.
//   DB2. A tree into which the rows are rewritten inherits it, even if the stores report it only afterwards.
//   DB3. It ends with the rows, when the tree is dropped or emptied, or by the operator's repair.
//   DB4. A store may forget a doubt only once the record of it is durable.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "btree/salvage.h"
#include "io/tasks/sync.h"
#include "page/page_source.h"
#include "txn/trees/catalog.h"

namespace spillway::txn {

// Where a TreeId is needed for the list of trees itself.
inline constexpr TreeId list_of_trees{};

struct RecordedDoubt {
  TreeId tree{};
  PageId page{};  // By which the operator knows it. It may have another use by now.
  Lsn version{};
  btree::KeyInterval keys;  // As they are stored.
  Lsn since{};              // A base that is younger than this has none of the rows (DB3).
  TreeId origin{};          // The tree that `tree` will replace, or else `tree`.
};

// The note that ends the doubts about the list of trees or the first tree, which are repaired in place.
Note note_that_settles(TreeId tree);

class Doubts {
 public:
  // The quarantined leaves of a tree at some time, which a repair shows to the operator.
  struct Survey {
    Lsn position = no_lsn;
    std::vector<RecordedDoubt> doubts;
  };

  enum class RewriteKind : uint8_t {
    same_keys,
    other_keys,  // All rows of the heir are in doubt.
    repair,      // The heir inherits only what note_repair() has not been shown.
  };

  explicit Doubts(btree::Forest& forest) : forest_(forest) {}

  // Records what the stores have found.
  Status collect(page::StoreChoice stores, io::Deadline deadline);
  // Has the stores build every leaf of the tree first, so that nothing stays unnoticed.
  Result<Survey> survey(TreeId tree, io::Deadline deadline);
  // It also erases from the record those that have ended.
  Result<std::vector<RecordedDoubt>> list(io::Deadline deadline);

  // DB2. Call these before the commit.
  Status note_rewrite(TreeId old, TreeId heir, RewriteKind kind, io::Deadline deadline);
  void note_repair(TreeId tree, const Survey& shown);
  void note_overlay(RootId overlay, TreeId tree);

 private:
  // A physical tree that is no longer listed, or soon will not be.
  struct FormerPart {
    btree::TreeName name;
    TreeId tree;
    Lsn since;
  };
  struct Rewrite {
    TreeId old;
    TreeId heir;
    Lsn since;
    RewriteKind kind;
  };
  struct Repair {
    TreeId tree;
    Lsn position;
    std::set<PageId> pages;
  };
  class Record;

  Status record(std::span<const page::Doubt> found, io::Deadline deadline);
  std::optional<FormerPart> find_former_part(btree::TreeName name) const;
  std::optional<RecordedDoubt> as_inherited(RecordedDoubt doubt) const;

  btree::Forest& forest_;
  io::Mutex recording_;
  bool is_known_to_be_empty_ = false;  // Guarded by that.

  // The stores report within seconds, so only the latest of each are kept.
  mutable Latch latch_;
  std::deque<FormerPart> former_parts_;
  std::deque<Rewrite> rewrites_;
  std::deque<Repair> repairs_;
};

}  // namespace spillway::txn
