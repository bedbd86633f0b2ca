#include "txn/session.h"

#include <algorithm>
#include <ranges>

#include "base/preload.h"

namespace spillway::txn {
namespace {

// Bans do not keep out batches that are quick, or that each come over a new connection. Then payments have
// to wait for one fold, or the statement would never end (R11).
constexpr int most_interludes_for_folds = 3;
constexpr io::Duration first_wait_with_external_locks = std::chrono::milliseconds(40);
constexpr int most_doublings = 16;

TreeMode tree_mode_for(LockMode mode) {
  switch (mode) {
    case LockMode::shared:
      return TreeMode::read;
    case LockMode::write:
      return TreeMode::write;
    case LockMode::alter:
      return TreeMode::alter;
    case LockMode::no_writers:
      return TreeMode::no_writers;
    case LockMode::sole_writer:
      return TreeMode::all_rows;
    case LockMode::exclusive:
      return TreeMode::exclusive;
  }
  UNREACHABLE();
}

}  // namespace

Session::Session(Engine& engine, Confirmation confirmation)
    : context_(engine, confirmation), reader_(context_), writer_(context_, reader_), committer_(context_) {}

void Session::preload() const {
  preload_object(*this);
  context_.preload();
  reader_.preload();
  writer_.preload();
}

Status Session::begin(const TransactionOptions& options) {
  if (context_.is_open()) return error(Code::invalid_argument, "a transaction is open already");
  context_.open(options);
  return {};
}

Status Session::set_options(const TransactionOptions& options) {
  RETURN_IF_ERROR(context_.check_open());
  const bool has_begun = reader_.has_begun_reading() || !context_.writes().empty();
  if (has_begun && options.isolation != context_.options().isolation) {
    return error(Code::invalid_argument, "the isolation level cannot change after the first read or write");
  }
  context_.set_options(options);
  return {};
}

Status Session::commit(std::optional<absl::FunctionRef<void(Lsn)>> on_placed) {
  RETURN_IF_ERROR(context_.check_open());
  Engine& engine = context_.engine();
  const io::Instant begun_at = io::recent_time();
  const Result<Lsn> placed = place(on_placed ? Committer::Locks::stay : Committer::Locks::may_go);
  if (!placed.ok()) {
    context_.gate().note_refused_commit();
  } else if (*placed != no_lsn) {
    context_.gate().note_commit(*placed, begun_at);
    engine.counters().commits.add();
  }
  if (placed.ok() && on_placed) (*on_placed)(*placed);
  committer_.forget_dropped_trees();
  rollback();
  if (placed.ok() && *placed != no_lsn && committer_.was_staged())
    engine.tail().bulk_pace().note_large_commit();
  committer_.await_folds();
  // The group of a staged commit is tiny. Taken for a payment, it would make the next load give way to it
  // (BW5), and so be staged too.
  if (placed.ok() && *placed != no_lsn && !committer_.was_staged()) {
    // A load that commits a few megabytes at a time is bulk work too. A payment never waits here.
    engine.tail().bulk_pace().after_commit(committer_.row_bytes(), *placed, begun_at, context_.deadline());
  }
  committer_.yield_to_builds();
  return placed.status();
}

void Session::publish_on_altered_trees(Lsn position) {
  for (const TreeHold& hold : context_.locker().trees) {
    Tree* const tree = hold.mode >= TreeMode::alter ? context_.find_tree(hold.lock->tree()) : nullptr;
    if (tree != nullptr) context_.engine().publish(position, *tree);
  }
}

Result<Lsn> Session::place(Committer::Locks locks) {
  if (context_.reads().has_read_past_snapshot()) {
    return context_.conflict("the transaction has seen a row that is newer than its snapshot");
  }
  if (!context_.writes().empty()) {
    Result<Lsn> placed = committer_.place(reader_.transaction_snapshot_if_taken(), locks);
    if (!placed.ok() || *placed != no_lsn) return placed;
  }
  RETURN_IF_ERROR(reader_.validate_at_snapshot());
  if (committer_.requires_outcome()) [[unlikely]] {
    return committer_.place_outcome_alone();
  }
  return no_lsn;
}

void Session::rollback() {
  if (!context_.is_open()) return;
  context_.close();
  large_place_.reset();
  reader_.end_transaction();
  writer_.forget_rows();
  committer_.forget_outcome();
  savepoints_.clear();
}

Result<Savepoint> Session::savepoint() {
  RETURN_IF_ERROR(context_.check_open());
  if (savepoints_.size() == max_savepoints) {
    return error(Code::too_large, "a transaction may keep {} savepoints", max_savepoints);
  }
  writer_.note_unwritten_lock();
  const Savepoint name{++savepoints_made_};
  savepoints_.push_back({name, context_.writes().prepare_for_rollback(), LockManager::mark(context_.locker()),
                         context_.last_feed()});
  context_.locked_reads().note_savepoint();
  return name;
}

Result<std::vector<Session::Mark>::iterator> Session::find(Savepoint savepoint) {
  const auto mark = std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), savepoint, &Mark::name);
  if (mark == savepoints_.rend()) return error(Code::not_found, "the savepoint does not exist");
  return std::prev(mark.base());
}

Status Session::rollback_to(Savepoint savepoint) {
  ASSIGN_OR_RETURN(const auto mark, find(savepoint));
  if (context_.has_feed_after(mark->last_feed)) {
    return error(Code::invalid_argument, "a change feed that is younger than the savepoint is still open");
  }
  reader_.end_views_after(mark->step);
  if (context_.locked_reads().roll_back(mark - savepoints_.begin() + 1, context_.reads()))
    context_.reads().note_position(context_.tail().end());
  writer_.forget_rows();
  if (context_.writes().roll_back_to(mark->step)) context_.row_locker().release_dropped_layers();
  LockManager::carry_kept_holds_back(context_.locker(), mark->locks);
  context_.locks().release_since(context_.locker(), mark->locks);
  savepoints_.erase(std::next(mark), savepoints_.end());
  return {};
}

Status Session::release(Savepoint savepoint) {
  ASSIGN_OR_RETURN(const auto mark, find(savepoint));
  savepoints_.erase(mark, savepoints_.end());
  context_.locked_reads().release(savepoints_.size());
  return {};
}

Status Session::lock(const ExternalLock& lock, LockMode mode, LockWait wait) {
  RETURN_IF_ERROR(context_.enter());
  RETURN_IF_ERROR(context_.use_external_lock(lock.lock_, tree_mode_for(mode), wait));
  if (mode == LockMode::shared) LockManager::keep_past_savepoints(context_.locker(), *lock.lock_);
  return {};
}

Status Session::lock_tree(TreeId tree, LockMode mode, LockWait wait) {
  RETURN_IF_ERROR(context_.enter());
  return context_.use_tree(tree, tree_mode_for(mode), wait).status();
}

// It alternates between waiting for the tree alone and for the others alone. With the tree in hand it does
// not wait for them at all, since their users may be waiting for the tree. With them in hand it waits for the
// tree briefly, and twice as long each time, or overlapping reports could keep it from ever having both.
Status Session::lock_tree_before_dropping(TreeId tree, LockMode mode, std::span<const TreeId> dropped,
                                          std::span<const ExternalLock> with) {
  const LockMark before = LockManager::mark(context_.locker());
  const auto let_go = [&] { context_.locks().release_since(context_.locker(), before); };
  for (int round = 0;; ++round) {
    RETURN_IF_ERROR(lock_tree_after_folds(tree, mode, dropped));
    Status locked = lock_all(with, LockWait::no_wait);
    if (!locked.is(Code::lock_unavailable)) return locked;

    for (const ExternalLock& each : with | std::views::reverse) {  // It keeps the first.
      let_go();
      RETURN_IF_ERROR(lock(each, LockMode::exclusive, LockWait::wait));
    }
    const io::Duration patience = first_wait_with_external_locks * (1 << std::min(round, most_doublings));
    const Interrupt::Attempt attempt(context_.interrupt(), io::after(patience));
    locked = lock_all(with, LockWait::wait);
    if (locked.ok()) locked = lock_tree(tree, mode, LockWait::wait);
    if (!locked.is(Code::lock_unavailable)) RETURN_IF_ERROR(locked);
    if (locked.ok() && (round >= most_interludes_for_folds || !is_any_being_folded(dropped))) {
      return await_folds(dropped);
    }
    let_go();
  }
}

Status Session::lock_all(std::span<const ExternalLock> locks, LockWait wait) {
  for (const ExternalLock& each : locks) RETURN_IF_ERROR(lock(each, LockMode::exclusive, wait));
  return {};
}

bool Session::is_any_being_folded(std::span<const TreeId> trees) {
  return std::ranges::any_of(trees, [this](TreeId id) {
    const Tree* const found = context_.find_tree(id);
    return found != nullptr && !found->is_settled();
  });
}

Status Session::await_folds(std::span<const TreeId> trees) {
  for (const TreeId id : trees) {
    if (!is_any_being_folded({&id, 1})) continue;
    RETURN_IF_ERROR(
        context_.engine().folder().await_before_replacing(*context_.find_tree(id), context_.interrupt()));
  }
  return {};
}

// The usual case is a DROP INDEX that has waited for a bulk load, and so gets the lock just as the fold
// begins.
Status Session::lock_tree_after_folds(TreeId tree, LockMode mode, std::span<const TreeId> dropped) {
  int interludes = 0;
  const auto should_step_back = [&] {
    return is_any_being_folded(dropped) && ++interludes <= most_interludes_for_folds;
  };
  const auto wait = [&] { return await_folds(dropped); };
  const Interlude interlude{should_step_back, wait};

  RETURN_IF_ERROR(context_.enter());
  RETURN_IF_ERROR(context_.use_tree(tree, tree_mode_for(mode), LockWait::wait, &interlude).status());
  return await_folds(dropped);
}

Status Session::make_room(TreeId tree, Bytes key, size_t value_bytes) {
  if (context_.writes().memory_bytes() >= LargeWriteSets::least_bytes) [[unlikely]] {
    RETURN_IF_ERROR(grow_large());
  }
  // A spill between a locked read and its write would need layers for that one lock.
  if (context_.writes().should_spill() && !writer_.has_in_hand(tree, key)) RETURN_IF_ERROR(spill());
  // A long value can spill only at the next write, which may never come.
  if (value_bytes < MemoryShare::usual_step_bytes || has_memory_for(value_bytes, MemoryNeed::refusable))
      [[likely]] {
    return {};
  }
  return error(Code::overloaded, "there is no memory left for a value of {} bytes", value_bytes);
}

Status Session::grow_large() {
  if (!large_place_) {
    large_place_.emplace(context_.engine().large_write_sets());
    RETURN_IF_ERROR(large_place_->await_turn(
        context_.interrupt(), [this] { return context_.locks().is_waited_for(context_.locker()); }));
  }
  large_place_->note_size(context_.writes().memory_bytes());
  return {};
}

Status Session::spill() {
  if (large_place_) large_place_->leave();
  writer_.note_unwritten_lock();
  std::vector<Step> marks;
  reader_.list_steps_of_views(marks);
  for (const Mark& mark : savepoints_) marks.push_back(mark.step);
  std::ranges::sort(marks);
  context_.engine().counters().spills.add();
  RETURN_IF_ERROR(context_.writes().spill(marks, context_.interrupt()));
  context_.row_locker().hand_over_to_layers();
  for (Mark& mark : savepoints_) mark.locks = context_.row_locker().clamp(mark.locks);
  return {};
}

}  // namespace spillway::txn
