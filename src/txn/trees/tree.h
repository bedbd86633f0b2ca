// A Tree is what the API calls a tree. Its rows lie in one physical tree, the base, which
// truncation or a bulk load may replace. For a while after a large commit, some lie in an overlay.
// The catalog (catalog.h) has the truth about both, at every position of the log; this is a cache.
//   E1. Whoever commits a change to the tree's catalog entries calls unsettle() before, and
//       settle() when the change is over or has failed.
//   E2. Whoever commits an erasure calls note_erasure() before releasing the row's lock.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "base/check.h"
#include "base/ids.h"
#include "base/latch.h"
#include "spillway/keys.h"
#include "txn/common/raise.h"
#include "txn/locks/tree_locks.h"
#include "txn/trees/back_pressure.h"
#include "txn/trees/convoy.h"
#include "txn/trees/reused_keys.h"
#include "txn/trees/spilled_locks.h"
#include "txn/trees/tree_store.h"

namespace spillway::txn {

class Tree {
 public:
  Tree(TreeId id, RootId base) : id_(id), base_(base), lock_(id) {
    for (std::atomic<PageId>& leaf : appended_leaves_) leaf = btree::no_hint;
  }

  TreeId id() const { return id_; }
  TreeLock& lock() { return lock_; }
  SpilledLocks& spilled_locks() { return spilled_locks_; }
  ReusedKeys& reused_keys() { return reused_keys_; }
  const ReusedKeys& reused_keys() const { return reused_keys_; }
  BackPressure& back_pressure() { return back_pressure_; }
  Convoy& convoy() const { return convoy_; }
  // Only a hint: the leaf that the worker has last appended to.
  std::atomic<PageId>& appended_leaf(size_t worker) {
    return appended_leaves_[worker % appended_leaves_.size()];
  }

  // As last committed. It stands still for a holder of the lock in mode `write`.
  RootId base() const { return base_.load(); }
  bool exists() const { return base() != no_root; }
  bool is_settled() const { return settled_from_.load() != max_lsn; }

  // No earlier snapshot agrees with its rows. no_lsn for a tree that an earlier primary made.
  Lsn creation() const { return creation_.load(); }
  void set_creation(Lsn position) { creation_ = position; }
  // The last one that this primary has committed, or no_lsn. It stands still for any holder of the lock.
  Lsn truncation() const { return truncation_.load(); }
  void set_truncation(Lsn position) { truncation_ = position; }

  // The end of the last commit that gave it another base or an overlay. See Engine::publish().
  Lsn published() const { return published_.load(); }
  void publish(Lsn position) {
    const std::lock_guard guard(latch_);
    published_ = std::max(published(), position);
  }

  // The base, if it is certain that at `position` it was the whole tree.
  std::optional<RootId> sole_root_at(Lsn position) const {
    const Lsn settled_from = settled_from_.load();
    const RootId root = base();
    if (position < settled_from || settled_from != settled_from_.load()) return std::nullopt;
    return root;
  }

  // The base, if whatever replaces it will come after `position`, which was durable before this call.
  // Nothing replaces a base while an overlay is being folded into it.
  std::optional<RootId> lasting_base_at(Lsn position) const {
    return folds_.load() > 0 ? base() : sole_root_at(position);
  }
  void begin_fold() { ++folds_; }
  void end_fold() { --folds_; }

  void unsettle() {
    const std::lock_guard guard(latch_);
    ++changes_under_way_;
    settled_from_ = max_lsn;
  }

  void set_base(RootId root) {
    CHECK(!is_settled());  // E1.
    base_ = root;
  }

  // `position` is the end of the change's last group, or no_lsn if nothing was changed.
  void settle(Lsn position) {
    const std::lock_guard guard(latch_);
    CHECK(changes_under_way_ > 0);  // E1.
    last_change_ = std::max(last_change_, position);
    if (--changes_under_way_ == 0) settled_from_ = last_change_;
  }

  // Whether a transaction of this primary may have written or replaced a parted value (common/long_value.h).
  bool has_parted_values() const { return has_parted_values_.load(); }
  void note_parted_value() {
    if (!has_parted_values()) has_parted_values_ = true;
  }

  void note_erasure(Lsn position) { raise_to(last_erasure_, position); }
  // Besides that, for a commit whose keys are too many to be noted in RecentErasures.
  void note_large_erasure(Lsn position) { raise_to(last_large_erasure_, position); }
  // These cover all rows whose locks the caller holds.
  bool may_have_erased_since(Lsn position) const { return last_erasure_ > position; }
  bool has_large_erasure_since(Lsn position) const { return last_large_erasure_ > position; }

 private:
  const TreeId id_;
  std::atomic<RootId> base_;
  std::atomic<Lsn> settled_from_ = no_lsn;
  std::atomic<size_t> folds_ = 0;
  std::atomic<Lsn> creation_ = no_lsn;
  std::atomic<Lsn> truncation_ = no_lsn;
  std::atomic<Lsn> published_ = no_lsn;
  std::atomic<bool> has_parted_values_ = false;
  BackPressure back_pressure_;
  TreeLock lock_;
  SpilledLocks spilled_locks_;

  alignas(cache_line_bytes) std::atomic<Lsn> last_erasure_ = no_lsn;
  std::atomic<Lsn> last_large_erasure_ = no_lsn;
  ReusedKeys reused_keys_;
  Latch latch_;
  size_t changes_under_way_ = 0;
  Lsn last_change_ = no_lsn;
  mutable Convoy convoy_;
  std::array<std::atomic<PageId>, 32> appended_leaves_;
};

using TreeHandle = std::shared_ptr<Tree>;

}  // namespace spillway::txn
