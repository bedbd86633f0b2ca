// TreeStore is the way by which transactions change the Forest. It also owns the lifetime of the
// physical trees. Any task may call it.
//   D1. A discarded tree is destroyed in the background, once no snapshot can read it and no pin is on it.
//   D2. After a crash, the trees that the catalog does not name are destroyed too. So a transaction
//       may fill a tree of its own without recording it anywhere.
#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "btree/forest.h"
#include "io/tasks/sync.h"
#include "txn/history/snapshots.h"
#include "txn/history/spilled_history.h"

namespace spillway::txn {

class TreeStore {
 public:
  // Keeps a tree from being destroyed.
  class Pin {
   public:
    Pin(TreeStore& store, RootId root);  // Before the tree is discarded.
    Pin(Pin&& other) noexcept : store_(std::exchange(other.store_, nullptr)), root_(other.root_) {}
    Pin& operator=(Pin&&) = delete;
    ~Pin();

    RootId root() const { return root_; }

   private:
    TreeStore* store_;
    RootId root_;
  };

  TreeStore(io::Environment& environment, btree::Forest& forest, log::Tail& tail, SpilledHistory& history,
            Snapshots& snapshots)
      : forest_(forest), tail_(tail), history_(history), snapshots_(snapshots), tasks_(environment) {}

  // Until this has listed the trees that the last primary left, create() waits. It fails if an attempt does.
  void start_reclaiming(std::vector<RootId> in_use);

  btree::Forest& forest() { return forest_; }
  log::Tail& tail() { return tail_; }

  template <typename... Validator>
  Result<Lsn> write(std::span<const btree::Mutation> mutations, io::Deadline deadline,
                    Validator... validator) {
    using enum SpilledHistory::Append;
    history_.keep_up(mutations.size() > mutations_of_a_small_append ? large : small);
    return forest_.apply(mutations, deadline, validator...);
  }

  Result<RootId> create(io::Deadline deadline, page::Confidential confidential = page::Confidential::no);
  // Snapshots before `unused_from` may still read the tree. It never suspends.
  void discard(RootId root, Lsn unused_from = no_lsn);

  size_t discarded_count() const;
  // D1 also covers the snapshots of a standby, none of which is before `horizon`, until it has been silent
  // for too long.
  void keep_for_standby(uint64_t standby, Lsn horizon, io::Deadline until);

 private:
  static constexpr size_t mutations_of_a_small_append = 16;

  struct Discarded {
    RootId root;
    Lsn unused_from;
  };

  Status await_listing(io::Deadline deadline);
  Status discard_orphans(std::span<const RootId> in_use);
  Lsn horizon_with_standbys();
  Status destroy_unused();

  btree::Forest& forest_;
  log::Tail& tail_;
  SpilledHistory& history_;
  Snapshots& snapshots_;
  io::Event orphans_known_;
  mutable Latch latch_;
  uint64_t listings_ = 0;
  Status listing_failure_;  // Of the last of them.
  std::vector<Discarded> discarded_;
  std::multiset<RootId> pinned_;
  std::map<uint64_t, std::pair<Lsn, io::Deadline>> standbys_;
  io::TaskGroup tasks_;
};

// Background work fails while storage is away or full. This repeats it, until the task is cancelled.
Status retry_until_done(std::string_view what, absl::FunctionRef<Status()> work);

}  // namespace spillway::txn
