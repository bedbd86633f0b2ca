#include "txn/context/context.h"

#include <algorithm>

#include "io/tasks/preemption.h"

namespace spillway::txn {
namespace {

constexpr int32_t steps_for_a_call = 8;
// Taking a reference anew would write a count that all workers share.
constexpr size_t external_locks_kept_between_transactions = 16;

Status no_such_tree(TreeId id) { return error(Code::not_found, "tree {} does not exist", raw(id)); }

}  // namespace

Context::Context(Engine& engine, Confirmation confirmation)
    : engine_(engine),
      gate_(engine, confirmation),
      locker_(engine.locks().new_locker()),
      writes_(engine.store(), engine.memory(), engine.limits().write_set_bytes),
      row_locker_(engine, *locker_, writes_, interrupt_),
      reads_(engine.memory()) {
  interrupt_.watch(locker_->starves_readers_until);
}

PageId Context::take_leaf_hint(RowName row) {
  constexpr size_t rows_in_a_stage = 3;
  const PageId leaf = leaf_hints_.take(row);
  if (leaf == btree::no_hint) return leaf;
  if (const LeafHints::Hint* const near = leaf_hints_.ahead(rows_in_a_stage)) {
    locks().preload(near->row);
    pool().preload_page(near->leaf);
    if (const LeafHints::Hint* const far = leaf_hints_.ahead(2 * rows_in_a_stage))
      pool().preload_state_of(far->leaf);
  }
  return leaf;
}

void Context::open(const TransactionOptions& options) {
  options_ = options;
  is_open_ = true;
  leaf_hints_.begin_transaction();
  locker_->waited = {};
  locker_->starves_readers_until.store(io::Instant::min(), std::memory_order_relaxed);
}

void Context::close() {
  for (const TreeHold& hold : locker_->trees) {
    if (hold.mode == TreeMode::exclusive) hold.lock->note_exclusive_end(tail().end());
  }
  row_locker_.release_all_layers();
  engine_.locks().release_since(*locker_, {});
  if (external_locks_.size() > external_locks_kept_between_transactions) external_locks_.clear();
  writes_.clear();
  reads_.clear();
  locked_reads_.release(0);
  leaf_hints_.end_transaction();
  feeds_.clear();
  gate_.end_transaction();
  ++transaction_number_;
  if (!further_trees_.empty()) [[unlikely]] {
    further_trees_.clear();
  }
  is_open_ = false;
  if (kind_ && has_locked()) engine_.contention_limiter().learn(*kind_, locks_taken_);
  kind_.reset();
  admission_.reset();
  locks_taken_ = 0;
}

Status Context::enter() {
  RETURN_IF_ERROR(check_open());
  RETURN_IF_ERROR(io::preemption_point(steps_for_a_call));
  return interrupt_.check();
}

void Context::cancel() {
  interrupt_.cancel();
  locker_->wakeup.wake();
}

const TreeHandle& Context::handle_of(const Tree& tree) const {
  const auto* const recent = std::ranges::find(recent_trees_, tree.id(), &RecentTree::id);
  return recent != recent_trees_.end() ? recent->handle : further_trees_.at(tree.id());
}

Tree* Context::hold_tree(TreeId id, TreeHandle handle) {
  Tree* const tree = handle.get();
  gate_.use_tree(*tree);
  RecentTree& oldest = *std::ranges::min_element(recent_trees_, {}, &RecentTree::last_used_in);
  if (oldest.last_used_in == transaction_number_) {
    further_trees_.emplace(id, std::move(handle));
  } else {
    oldest = {id, transaction_number_, std::move(handle)};
  }
  return tree;
}

Tree* Context::look_up_tree(TreeId id) {
  for (RecentTree& recent : recent_trees_) {
    if (recent.id != id || recent.handle == nullptr) continue;
    recent.last_used_in = transaction_number_;
    gate_.use_tree(*recent.handle);
    return recent.handle.get();
  }
  if (const auto further = further_trees_.find(id); further != further_trees_.end())
    return further->second.get();
  if (TreeHandle tree = engine_.catalog().find_for_worker(id)) return hold_tree(id, std::move(tree));
  gate_.depend_on(engine_.last_drop());
  return nullptr;
}

Status Context::acquire(TreeLock& lock, TreeMode mode, LockWait wait, const Interlude* interlude) {
  const size_t holds = locker_->trees.size();
  Status status = engine_.locks().lock_tree(*locker_, lock, mode, wait, interrupt_, interlude);
  const bool is_new = locker_->trees.size() != holds;
  // A reader's lock that is granted tells only of exclusive holders. So plain reads seldom count.
  if (mode != TreeMode::read || !status.ok() || (is_new && lock.last_exclusive_end() > tail().durable()))
    gate_.observe_others();
  if (is_new && mode >= TreeMode::no_writers) note_lock();
  return status;
}

Result<Tree*> Context::use_tree(TreeId id, TreeMode mode, LockWait wait, const Interlude* interlude) {
  Tree* tree = find_tree(id);
  if (tree == nullptr) return no_such_tree(id);
  const LockMark before = LockManager::mark(*locker_);
  RETURN_IF_ERROR(acquire(tree->lock(), mode, wait, interlude));
  const Draft* draft = writes_.draft_of(*tree);
  if (draft != nullptr ? draft->kind == Draft::Kind::drop : !tree->exists()) [[unlikely]] {
    engine_.locks().release_since(*locker_, before);
    return no_such_tree(id);
  }
  return tree;
}

Result<Tree*> Context::use_new_tree() {
  const TreeHandle tree = engine_.catalog().new_tree();
  hold_tree(tree->id(), tree);
  RETURN_IF_ERROR(
      engine_.locks().lock_tree(*locker_, tree->lock(), TreeMode::exclusive, LockWait::wait, interrupt_));
  return tree.get();
}

Status Context::use_external_lock(const std::shared_ptr<TreeLock>& lock, TreeMode mode, LockWait wait) {
  if (std::ranges::count(external_locks_, lock) == 0) external_locks_.push_back(lock);
  return acquire(*lock, mode, wait, nullptr);
}

Context::FeedNumber Context::open_feed(TreeId tree) {
  feeds_.push_back({FeedNumber{++feeds_opened_}, tree});
  return last_feed();
}

void Context::close_feed(FeedNumber feed) {
  std::erase_if(feeds_, [&](const Feed& each) { return each.number == feed; });
}

Status Context::conflict(std::string_view reason) {
  // The rival may not be durable yet. Depending on it also lets the next attempt see it.
  gate_.depend_on(engine_.tail().end());
  engine_.counters().conflicts.add();
  return {Code::conflict, std::string(reason)};
}

}  // namespace spillway::txn
