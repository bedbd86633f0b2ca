// The engine holds latches and locks across its allocations, and no exception may pass through it. So each
// call that allocates forbids the heap to refuse.
#include "spillway/transaction.h"

#include <algorithm>

#include "base/memory_account.h"
#include "txn/api/database_parts.h"
#include "txn/api/housekeeping.h"
#include "txn/online/loaded_tree.h"
#include "txn/online/log_follower.h"
#include "txn/session.h"

namespace spillway {
namespace {

template <typename Outcome>
Outcome answer(txn::Session& session, Outcome outcome) {
  return session.context().gate().pass(std::move(outcome));
}

// X3: a lock whose grant cannot be confirmed is given back.
template <typename Request>
Status answer_about_lock(txn::Session& session, Request request) {
  txn::Context& context = session.context();
  const txn::LockMark before = txn::LockManager::mark(context.locker());
  Status status = answer(session, request());
  if (!status.ok() && context.is_open()) context.locks().release_since(context.locker(), before);
  return status;
}

// G8, for a report that passes no Gate.
template <typename Report>
Report tell_of_others(txn::Engine& engine, Report report) {
  engine.raise_snapshot_floor(engine.tail().end());
  return report;
}

}  // namespace

ExternalLock::ExternalLock() : lock_(std::make_shared<txn::TreeLock>()) {}

Transaction::Transaction(Database& database, Confirmation confirmation)
    : session_(std::make_unique<txn::Session>(*database.parts_->engine, confirmation)) {}
Transaction::Transaction(Transaction&&) noexcept = default;
Transaction& Transaction::operator=(Transaction&&) noexcept = default;
Transaction::~Transaction() = default;

Status Transaction::begin(const TransactionOptions& options) {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->begin(options);
}
Status Transaction::set_options(const TransactionOptions& options) {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->set_options(options);
}
bool Transaction::is_open() const { return session_->context().is_open(); }
Status Transaction::commit(const std::function<void()>& on_placed) {
  const auto refusal = MemoryRefusal::forbidden();
  if (!on_placed) return answer(*session_, session_->commit(std::nullopt));
  return answer(*session_, session_->commit([&](Lsn position) {
    session_->context().engine().publish(position);
    on_placed();
  }));
}
Status Transaction::commit_version(const std::function<void(LogPosition)>& on_placed) {
  const auto refusal = MemoryRefusal::forbidden();
  return answer(*session_, session_->commit([&](Lsn position) {
    session_->publish_on_altered_trees(position);
    on_placed(LogPosition{raw(position)});
  }));
}
LogPosition Transaction::visible_position() const {
  return LogPosition{raw(session_->reader().new_snapshot(session_->context().tail().durable()))};
}
LogPosition Transaction::durable_position() const {
  return LogPosition{raw(session_->context().tail().durable())};
}
void Transaction::observe_others() { session_->context().gate().observe_others(); }
void Transaction::depend_on(LogPosition position) {
  session_->context().gate().depend_without_excuse_on(Lsn{raw(position)});
}
void Transaction::rollback() {
  const auto refusal = MemoryRefusal::forbidden();
  session_->rollback();
}
Status Transaction::confirm() {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->context().gate().confirm();
}
Status Transaction::confirm_interruptibly() {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->context().gate().confirm(&session_->context().interrupt());
}
bool Transaction::has_unconfirmed_commit() const {
  return session_->context().gate().has_unconfirmed_commit();
}

void Transaction::disown_unconfirmed() {
  rollback();
  session_->context().gate().disown_unconfirmed();
}

void Transaction::excuse_statement(TreeId tree, Bytes key, const std::function<bool(Bytes)>& would_succeed,
                                   const std::string* outcome) {
  const auto refusal = MemoryRefusal::forbidden();
  txn::Gate& gate = session_->context().gate();
  // The durable version knows nothing of the transaction's own first change.
  if (!gate.is_held_by_statement() || gate.find_deferred(tree, key) != nullptr) return;
  std::string value;
  const Result<bool> found = session_->reader().get_durable(tree, key, value);
  if (found.ok() && *found && would_succeed(value))
    gate.defer_statement(
        {tree, std::string(key), outcome == nullptr ? std::nullopt : std::optional(*outcome)});
}

void Transaction::answer_early() { session_->context().gate().answer_early(); }

Result<Savepoint> Transaction::savepoint() {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->savepoint();
}
Status Transaction::rollback_to(Savepoint savepoint) {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->rollback_to(savepoint);
}
Status Transaction::release(Savepoint savepoint) {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->release(savepoint);
}

void Transaction::begin_statement(const StatementLimits& limits) {
  session_->context().interrupt().begin_statement(limits);
  session_->context().gate().begin_statement();
  session_->context().locker().set_idle(false);
}
void Transaction::note_idle() {
  txn::Locker& locker = session_->context().locker();
  if (!locker.is_idle()) io::set_hurried(locker.take_hurried_round_trip());
  locker.set_idle(true);
  session_->reader().leave_batch_place();
}

void Transaction::release_buffers() {
  if (is_open()) return;
  session_->context().writes().release_buffers();
  session_->reader().release_buffers();
}

void Transaction::cancel() { session_->context().cancel(); }
Status Transaction::check_interrupt() const { return session_->context().interrupt().check(); }

Status Transaction::import_snapshot(Snapshot snapshot) {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->reader().import_snapshot(std::move(snapshot));
}

Result<View> Transaction::view(ViewPurpose purpose) {
  const auto refusal = MemoryRefusal::forbidden();
  if (purpose == ViewPurpose::locking) session_->context().note_lock();
  ASSIGN_OR_RETURN(txn::ReadView* const view,
                   session_->reader().open_view(purpose == ViewPurpose::constraint
                                                    ? txn::Reader::Freshness::latest_unrecorded
                                                    : txn::Reader::Freshness::by_isolation));
  return View(view);
}

// These two lock first, so that a snapshot taken now includes whatever they had to wait for.
Result<bool> Transaction::get(TreeId tree, Bytes key, std::string& value) {
  RETURN_IF_ERROR(lock_tree(tree, LockMode::shared));
  ASSIGN_OR_RETURN(const View now, view());
  return now.get(tree, key, value);
}

Result<Cursor> Transaction::scan(TreeId tree, const KeyRange& range, Direction direction) {
  RETURN_IF_ERROR(lock_tree(tree, LockMode::shared));
  ASSIGN_OR_RETURN(const View now, view());
  return now.scan(tree, range, direction);
}

Result<Cursor> Transaction::scan_for_update(TreeId tree) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(lock_tree(tree, LockMode::exclusive));
  ASSIGN_OR_RETURN(txn::ReadView* const latest, session_->reader().open_view(txn::Reader::Freshness::latest));
  return View(latest).scan(tree);
}

Result<bool> Transaction::get_for_update(TreeId tree, Bytes key, std::string& value, LockWait wait,
                                         PartSet unwanted) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(session_->make_room(tree, key));
  return answer(*session_, session_->writer().get_for_update(tree, key, value, wait, unwanted));
}

Result<bool> Transaction::get_same_for_update(TreeId tree, Bytes key, std::string& value, PartSet unwanted) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(session_->make_room(tree, key));
  return answer(*session_, session_->writer().get_same_for_update(tree, key, value, unwanted));
}

Result<uint64_t> Transaction::tree_bytes(TreeId tree) {
  const auto refusal = MemoryRefusal::forbidden();
  // A snapshot that is older than our look at the root keeps its pages from being freed.
  ASSIGN_OR_RETURN(const View guard, view());
  txn::Context& context = session_->context();
  const txn::Tree* found = context.find_tree(tree);
  RootId root = found == nullptr ? no_root : found->base();
  if (found != nullptr &&
      context.engine().is_standby()) {  // Its base may be one that has yet to be replayed.
    ASSIGN_OR_RETURN(const txn::Layout layout,
                     session_->reader().layout_at(*found, context.tail().durable()));
    root = layout.base;
  }
  if (root == no_root) return answer(*session_, Result<uint64_t>(0));
  ASSIGN_OR_RETURN(const uint64_t pages, context.engine().forest().count_pages(root, context.deadline()));
  return answer(*session_, Result<uint64_t>(pages * page::page_bytes));
}

bool Transaction::prefetch(TreeId tree, Bytes key) {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->reader().prefetch(tree, key);
}

bool Transaction::prefetch(std::span<const TreeKey> keys) {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->reader().prefetch(keys, txn::Reader::Arrival::leave);
}

bool Transaction::fetch(std::span<const TreeKey> keys) {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->reader().prefetch(keys, txn::Reader::Arrival::await);
}

bool Transaction::fetch_to_change(std::span<const TreeKey> keys) {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->reader().prefetch(keys, txn::Reader::Arrival::await_to_change);
}

bool Transaction::prefetch_scan(TreeId tree, const KeyRange& range, Direction direction) {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->reader().prefetch_scan(tree, range, direction);
}

void Transaction::preload() const { session_->preload(); }

Result<InsertOutcome> Transaction::insert(TreeId tree, Bytes key, Bytes value, std::string* existing,
                                          const ValueLayout* layout) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(session_->make_room(tree, key, value.size()));
  return answer(*session_, session_->writer().insert(tree, key, value, existing, layout));
}

void Transaction::begin_passing(TreeId tree, Bytes key) {
  session_->context().locker().passing_row = session_->context().locks().name_of(tree, key);
}

void Transaction::end_passing() { session_->context().locker().passing_row = txn::RowName{}; }

void Transaction::mark_lock(TreeId tree, Bytes key) {
  const auto refusal = MemoryRefusal::forbidden();
  txn::Context& context = session_->context();
  context.row_locker().mark(context.locks().name_of(tree, key));
}

Result<bool> Transaction::is_lock_marked(TreeId tree, Bytes key, LockWait wait) {
  const auto refusal = MemoryRefusal::forbidden();
  return answer(*session_, session_->writer().is_lock_marked(tree, key, wait));
}

Status Transaction::await_writer(TreeId tree, Bytes key) {
  const auto refusal = MemoryRefusal::forbidden();
  return answer(*session_, session_->writer().await_writer(tree, key));
}

Status Transaction::put(TreeId tree, Bytes key, Bytes value, const ValueLayout* layout, PartSet unchanged) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(session_->make_room(tree, key, value.size()));
  return answer(*session_, session_->writer().put(tree, key, value, layout, unchanged));
}

Status Transaction::append(TreeId tree, Bytes key, Bytes value) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(session_->make_room(tree, key, value.size()));
  return answer(*session_, session_->writer().append(tree, key, value));
}

Status Transaction::erase(TreeId tree, Bytes key) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(session_->make_room(tree, key));
  return answer(*session_, session_->writer().erase(tree, key));
}

Status Transaction::add_derived(TreeId tree, Bytes key, Bytes value) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(session_->make_room(tree, key, value.size()));
  return answer(*session_, session_->writer().add_derived(tree, key, value));
}

Status Transaction::erase_derived(TreeId tree, Bytes key, Bytes value) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(session_->make_room(tree, key));
  return answer(*session_, session_->writer().erase_derived(tree, key, value));
}

Status Transaction::add_fresh(TreeId tree, Bytes key, Bytes value, const ValueLayout* layout) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(session_->make_room(tree, key, value.size()));
  return answer(*session_, session_->writer().add_fresh(tree, key, value, layout));
}

Result<TreeId> Transaction::create_tree() {
  const auto refusal = MemoryRefusal::forbidden();
  return session_->writer().create_tree();
}

Status Transaction::drop_tree(TreeId tree) {
  const auto refusal = MemoryRefusal::forbidden();
  return answer(*session_, session_->writer().replace_tree(tree, txn::Draft::Kind::drop));
}

Status Transaction::truncate_tree(TreeId tree) {
  const auto refusal = MemoryRefusal::forbidden();
  return answer(*session_, session_->writer().replace_tree(tree, txn::Draft::Kind::replacement));
}

Result<ChangeFeed> Transaction::follow_tree(TreeId tree) {
  const auto refusal = MemoryRefusal::forbidden();
  RETURN_IF_ERROR(lock_tree(tree, LockMode::alter));
  txn::Context& context = session_->context();
  session_->reader().note_locked_read_of(*context.find_tree(tree));
  return ChangeFeed(std::make_unique<txn::LogFollower>(context, *context.find_tree(tree)));
}

Result<TreeLoader> Transaction::load_tree() {
  const auto refusal = MemoryRefusal::forbidden();
  ASSIGN_OR_RETURN(const RootId root, session_->writer().create_private_tree());
  return TreeLoader(std::make_unique<txn::LoadedTree>(session_->context(), root));
}

Result<TreeId> Transaction::adopt_tree(TreeLoader loader) {
  const auto refusal = MemoryRefusal::forbidden();
  if (loader.tree_->lacks_rows()) {
    return error(Code::invalid_argument, "a writer of the tree was given rows that it has not flushed");
  }
  ASSIGN_OR_RETURN(const TreeId tree, session_->writer().create_tree(loader.tree_->root()));
  loader.tree_->release();
  // What is read in it tells of the tree that it was copied from, which is one of these.
  for (const txn::TreeHold& hold : session_->context().locker().trees) {
    if (hold.mode < txn::TreeMode::alter || hold.lock->tree() == TreeId{}) continue;
    if (const txn::Tree* original = session_->context().find_tree(hold.lock->tree()))
      session_->reader().note_locked_read_of(*original);
  }
  return tree;
}

bool Transaction::is_newer_than_snapshot(TreeId tree) const {
  const auto refusal = MemoryRefusal::forbidden();
  const std::optional<Lsn> snapshot = session_->reader().transaction_snapshot_if_taken();
  const txn::Tree* const found = snapshot ? session_->context().find_tree(tree) : nullptr;
  return found != nullptr && found->creation() > *snapshot;
}

bool Transaction::was_truncated_since_snapshot(TreeId tree) const {
  const auto refusal = MemoryRefusal::forbidden();
  const std::optional<Lsn> snapshot = session_->reader().transaction_snapshot_if_taken();
  const txn::Tree* const found = snapshot ? session_->context().find_tree(tree) : nullptr;
  if (found == nullptr || found->truncation() <= *snapshot) return false;
  const txn::Draft* const own = session_->context().writes().draft_of(*found);
  return own == nullptr || own->kind == txn::Draft::Kind::changes;
}

Result<bool> Transaction::has_changed_since_snapshot(TreeId tree) {
  const auto refusal = MemoryRefusal::forbidden();
  return answer(*session_, session_->reader().has_changed_since_snapshot(tree));
}

Status Transaction::lock_tree(TreeId tree, LockMode mode, LockWait wait) {
  const auto refusal = MemoryRefusal::forbidden();
  return answer_about_lock(*session_, [&] { return session_->lock_tree(tree, mode, wait); });
}

Status Transaction::lock_tree_before_dropping(TreeId tree, LockMode mode, std::span<const TreeId> dropped,
                                              std::span<const ExternalLock> with) {
  const auto refusal = MemoryRefusal::forbidden();
  return answer_about_lock(*session_,
                           [&] { return session_->lock_tree_before_dropping(tree, mode, dropped, with); });
}

Status Transaction::lock_key(TreeId tree, Bytes key, LockWait wait) {
  const auto refusal = MemoryRefusal::forbidden();
  // Other tasks may be reading our rows through a feed, so a spill is left to the next write.
  if (!session_->context().has_feed()) RETURN_IF_ERROR(session_->make_room(tree, key));
  return answer(*session_, session_->writer().lock_key(tree, key, wait));
}

Status Transaction::lock(const ExternalLock& lock, LockMode mode, LockWait wait) {
  const auto refusal = MemoryRefusal::forbidden();
  return answer_about_lock(*session_, [&] { return session_->lock(lock, mode, wait); });
}

void Transaction::unlock_shared(const ExternalLock& lock) { session_->unlock_shared(lock); }

Status Transaction::lock_advisory(const AdvisoryLock& lock, LockWait wait) {
  const auto refusal = MemoryRefusal::forbidden();
  txn::Context& context = session_->context();
  RETURN_IF_ERROR(context.enter());
  context.gate().observe_others();
  const bool was_held = context.locker().advisory.contains(lock);
  Status status = context.locks().advisory().acquire(context.locker(), lock, wait, context.interrupt());
  if (status.ok()) context.note_lock();
  status = answer(*session_, std::move(status));
  if (!status.ok() && !was_held) unlock_advisory(lock);  // X3.
  return status;
}

void Transaction::unlock_advisory(const AdvisoryLock& lock) {
  const auto refusal = MemoryRefusal::forbidden();
  session_->context().locks().advisory().release(session_->context().locker(), lock);
}

bool Transaction::has_locked_tree(TreeId tree) const {
  return std::ranges::any_of(session_->context().locker().trees,
                             [&](const txn::TreeHold& hold) { return hold.lock->tree() == tree; });
}

void Transaction::keep_tree_locked(TreeId tree) {
  txn::Locker& locker = session_->context().locker();
  const auto hold =
      std::ranges::find(locker.trees, tree, [](const txn::TreeHold& each) { return each.lock->tree(); });
  if (hold != locker.trees.end()) txn::LockManager::keep_past_savepoints(locker, *hold->lock);
}

void Transaction::set_tag(TransactionTag tag) { session_->context().locker().tag = tag; }

LockReport Transaction::locks() const {
  return tell_of_others(session_->context().engine(), txn::Housekeeping::locks_of(*this));
}

std::vector<TransactionTag> Transaction::blockers() const {
  return tell_of_others(session_->context().engine(), txn::Housekeeping::blockers_of(*this));
}

}  // namespace spillway
