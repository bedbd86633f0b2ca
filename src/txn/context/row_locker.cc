#include "txn/context/row_locker.h"

#include <algorithm>

namespace spillway::txn {

Status RowLocker::lock(Tree& tree, Bytes stored_key, const RowWatch& watch, LockWait wait,
                       GetReady get_ready) {
  LockManager& locks = engine_.locks();
  const SpilledLocks& spilled = tree.spilled_locks();
  const LockMark before = LockManager::mark(locker_);
  // An owner that spills the row, or rolls back to a savepoint, ends our wait without giving up the row.
  const Interrupt::LockRequest request(interrupt_);
  // The first look comes before the lock in the table, so that a hot row is not held during a fetch.
  // Each further round follows a wait for a lock, which heeds the interrupt, or another's spill.
  for (bool is_in_table = false;;) {
    const SpilledLocks::Version seen = spilled.version();
    if (!SpilledLocks::is_empty_at(seen)) [[unlikely]] {
      ASSIGN_OR_RETURN(SpilledLocks::Set set,
                       spilled.find(engine_.forest(), stored_key, interrupt_.deadline()));
      if (set != nullptr && set->owner == &locker_) return {};
      if (set != nullptr) {
        const RowName token = std::exchange(set, nullptr)->token;
        locks.release_since(locker_, before);  // RL3.
        is_in_table = false;
        engine_.counters().spilled_lock_waits.add();
        RETURN_IF_ERROR(locks.lock_row(locker_, tree.lock(), token, wait, interrupt_));
        locks.release_since(locker_, before);
        continue;
      }
    }
    if (is_in_table) return {};
    RETURN_IF_ERROR(locks.lock_row(locker_, tree.lock(), watch.name, wait, interrupt_, get_ready));
    if (spilled.version() == seen) [[likely]] {
      return {};
    }
    is_in_table = true;  // RL2.
  }
}

void RowLocker::mark(RowName name) {
  if (!engine_.locks().mark_row(locker_, name) || needs_entry()) locker_.marked_rows.add(name);
}

// The table comes first, since a lock may move from there to the layers meanwhile (RL2).
Result<Marked> RowLocker::is_marked(Tree& tree, Bytes stored_key, RowName name) {
  if (engine_.locks().is_marked(name)) return Marked::yes;
  if (SpilledLocks::is_empty_at(tree.spilled_locks().version())) return Marked::no;
  ASSIGN_OR_RETURN(const SpilledLocks::Set set,
                   tree.spilled_locks().find(engine_.forest(), stored_key, interrupt_.deadline()));
  // The first locks stay in the table, with their own marks (RL1).
  if (set == nullptr || engine_.locks().holder_of(name) == set->owner) return Marked::no;
  return set->owner->marked_rows.contains(name);
}

void RowLocker::hand_over_to_layers() {
  if (!needs_entry()) return;
  if (token_ == nullptr) token_ = engine_.locks().new_token(locker_);
  list_layers();  // RL2.
  engine_.locks().release_since(locker_, clamp(LockManager::mark(locker_)));
}

LockMark RowLocker::clamp(LockMark mark) const {
  mark.rows = std::min(mark.rows, engine_.limits().resident_row_locks);
  return mark;
}

void RowLocker::release_dropped_layers() {
  if (token_ == nullptr) return;
  // The end of the old token wakes all who wait. Those whose rows are still locked then find the new one.
  const LockToken old = std::exchange(token_, engine_.locks().new_token(locker_));
  list_layers();
}

void RowLocker::release_all_layers() {
  for (Tree* tree : listed_with_) tree->spilled_locks().replace(locker_, {});
  listed_with_.clear();
  token_.reset();
}

void RowLocker::list_layers() {
  std::vector<const Draft*> drafts = writes_.spilled_drafts_with_locks();
  for (const Draft* draft : drafts) {
    if (std::ranges::count(listed_with_, draft->tree) == 0) listed_with_.push_back(draft->tree);
  }
  for (Tree* tree : listed_with_) {
    std::vector<SpilledLocks::Set> sets;
    for (const Draft* draft : drafts) {
      if (draft->tree != tree) continue;
      auto set =
          std::make_shared<SpilledLockSet>(SpilledLockSet{&locker_, token_->name, draft->spilled_keys});
      for (const Layer& layer : draft->layers) set->layers.emplace_back(engine_.store(), layer.root);
      sets.push_back(std::move(set));
    }
    tree->spilled_locks().replace(locker_, std::move(sets));
  }
}

}  // namespace spillway::txn
