// Context is the state that the reading, writing and committing parts of a Session share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "base/preload.h"
#include "spillway/transaction.h"
#include "txn/common/interrupt.h"
#include "txn/context/leaf_hints.h"
#include "txn/context/locked_reads.h"
#include "txn/context/read_set.h"
#include "txn/context/row_locker.h"
#include "txn/context/write_set.h"
#include "txn/engine/engine.h"
#include "txn/engine/gate.h"

namespace spillway::txn {

class Context {
 public:
  Context(Engine& engine, Confirmation confirmation);

  Engine& engine() { return engine_; }
  log::Tail& tail() { return engine_.tail(); }
  LockManager& locks() { return engine_.locks(); }
  TreeStore& store() { return engine_.store(); }
  pool::BufferPool& pool() { return engine_.pool(); }
  btree::Forest& forest() { return engine_.forest(); }
  btree::Prefetcher& prefetcher() { return engine_.forest().prefetcher(); }
  Gate& gate() { return gate_; }
  Interrupt& interrupt() { return interrupt_; }
  io::Deadline deadline() const { return interrupt_.deadline(); }
  Locker& locker() { return *locker_; }
  bool is_waited_for() {
    return locker_->is_in_demand.load(std::memory_order_relaxed) || locks().is_waited_for(*locker_);
  }
  RowLocker& row_locker() { return row_locker_; }
  WriteSet& writes() { return writes_; }
  ReadSet& reads() { return reads_; }
  LockedReads& locked_reads() { return locked_reads_; }
  LeafHints& leaf_hints() { return leaf_hints_; }
  // In a batch, it also asks the processor for what the next rows will need.
  PageId take_leaf_hint(RowName row);
  const TransactionOptions& options() const { return options_; }
  void set_options(const TransactionOptions& options) { options_ = options; }

  void preload() const { preload_object(*locker_); }

  // ---- The transaction

  bool is_open() const { return is_open_; }
  Status check_open() const {
    return is_open_ ? Status() : error(Code::invalid_argument, "no transaction is open");
  }
  void open(const TransactionOptions& options);
  // Drops the writes and releases the locks.
  void close();
  // Begins every call that reads or writes. Now and then it lets other tasks run.
  Status enter();
  void cancel();

  // ---- Trees

  // Locks the tree and checks that it exists. The pointer lasts until the transaction ends.
  Result<Tree*> use_tree(TreeId id, TreeMode mode, LockWait wait = LockWait::wait,
                         const Interlude* interlude = nullptr);
  Result<Tree*> use_new_tree();
  Status use_external_lock(const std::shared_ptr<TreeLock>& lock, TreeMode mode, LockWait wait);
  // Without a lock. Null if it is unknown. It is the only way to a tree, so the Gate learns of each (G5).
  Tree* find_tree(TreeId id) {
    for (const RecentTree& recent : recent_trees_) {
      if (recent.id == id && recent.last_used_in == transaction_number_) return recent.handle.get();
    }
    return look_up_tree(id);
  }
  // Of a tree that this transaction has found.
  const TreeHandle& handle_of(const Tree& tree) const;

  // ---- Change feeds. They read the log, and so would miss a change to the transaction's own writes (CF3).

  enum class FeedNumber : uint64_t {};  // They rise.
  FeedNumber open_feed(TreeId tree);
  void close_feed(FeedNumber feed);
  FeedNumber last_feed() const { return FeedNumber{feeds_opened_}; }
  bool has_feed() const { return !feeds_.empty(); }
  bool has_feed_after(FeedNumber feed) const { return !feeds_.empty() && feeds_.back().number > feed; }
  Status check_unfollowed(TreeId tree) const {
    if (std::ranges::find(feeds_, tree, &Feed::tree) == feeds_.end()) [[likely]] {
      return {};
    }
    return error(Code::invalid_argument, "a transaction cannot change a tree while it follows it");
  }

  // ---- Other transactions

  // It has, or is about to have, a lock for which others may queue.
  void note_lock() { has_locked_ = true; }
  bool has_locked() const { return has_locked_; }

  Status conflict(std::string_view reason);

 private:
  struct Feed {
    FeedNumber number;
    TreeId tree;
  };

  struct RecentTree {
    TreeId id{};
    uint64_t last_used_in = 0;  // The number of a transaction.
    TreeHandle handle;
  };

  // Every lock on a row needs one on its tree, so this is where the Gate learns of all of them (G8).
  Status acquire(TreeLock& lock, TreeMode mode, LockWait wait, const Interlude* interlude);
  Tree* hold_tree(TreeId id, TreeHandle handle);
  Tree* look_up_tree(TreeId id);

  Engine& engine_;
  TransactionOptions options_;
  bool is_open_ = false;
  bool has_locked_ = false;
  Gate gate_;
  Interrupt interrupt_;
  uint64_t transaction_number_ = 1;
  std::array<RecentTree, 8> recent_trees_;                 // They spare the next transactions the catalog.
  absl::flat_hash_map<TreeId, TreeHandle> further_trees_;  // Of this transaction, once it uses all of those.
  std::vector<std::shared_ptr<TreeLock>> external_locks_;  // They must outlive the holds on them.
  const LockerLoan locker_;
  WriteSet writes_;
  RowLocker row_locker_;
  ReadSet reads_;
  LockedReads locked_reads_;
  LeafHints leaf_hints_;
  std::vector<Feed> feeds_;
  uint64_t feeds_opened_ = 0;
};

}  // namespace spillway::txn
