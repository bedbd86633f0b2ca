#include "txn/writes/writer.h"

#include "btree/access/prefetcher.h"
#include "txn/reads/folded_rows.h"

namespace spillway::txn {
namespace {

// Gives back the locks of a call that turns out not to need them.
class LockScope {
 public:
  LockScope(Context& context, Writer& writer)
      : context_(context), writer_(writer), mark_(LockManager::mark(context.locker())) {
    writer.note_unwritten_lock();
  }
  LockScope(const LockScope&) = delete;
  LockScope& operator=(const LockScope&) = delete;
  ~LockScope() {
    if (is_kept_) return;
    context_.locks().release_since(context_.locker(), mark_);
    writer_.forget_rows();
  }

  void keep() { is_kept_ = true; }

 private:
  Context& context_;
  Writer& writer_;
  const LockMark mark_;
  bool is_kept_ = false;
};

}  // namespace

Status Writer::enter(Bytes key, Bytes value) {
  RETURN_IF_ERROR(context_.enter());
  if (context_.options().read_only || context_.engine().is_standby())
    return error(Code::read_only, "the transaction is read-only");
  if (key.size() > max_key_bytes) {
    return error(Code::too_large, "a key of {} bytes is over the limit of {}", key.size(), max_key_bytes);
  }
  if (value.size() > max_value_bytes) {
    return error(Code::too_large, "a value of {} bytes is over the limit of {}", value.size(),
                 max_value_bytes);
  }
  return {};
}

Status Writer::choose_tree_and_key(TreeId tree, Bytes key, LockWait wait) {
  row_.is_locked = false;
  ASSIGN_OR_RETURN(row_.tree, context_.use_tree(tree, TreeMode::write, wait));
  make_row_key(key, row_.stored_key);
  return {};
}

Status Writer::choose_row(TreeId tree, Bytes key, LockWait wait) {
  const Tree* const last_tree = row_.tree;
  RETURN_IF_ERROR(choose_tree_and_key(tree, key, wait));
  row_.name = context_.locks().name_of(tree, key);
  const PageId hint = context_.take_leaf_hint(row_.name);
  // A scan gives no hints. But if its last two rows shared a leaf, that has come whole, and the next is
  // likely there.
  const bool repeats_leaf =
      std::exchange(leaf_before_last_, row_.found.leaf) == row_.found.leaf && row_.tree == last_tree;
  row_.found = {.leaf = hint == btree::no_hint && repeats_leaf ? row_.found.leaf : hint};
  row_.former_overlay = no_root;
  row_.changed_since_snapshot = false;
  if (uses_one_snapshot()) reader_.transaction_snapshot();
  return {};
}

Stack Writer::latest_stack() const {
  Stack stack(context_.forest(), context_.writes().draft_of(*row_.tree), latest_step);
  if (stack.needs_committed()) stack.add_committed({.base = row_.tree->base()}, max_lsn);
  return stack;
}

Status Writer::read_row(const Stack& stack, std::string& stored_value) {
  ASSIGN_OR_RETURN(row_.found, stack.find(row_.stored_key, stored_value, context_.deadline(), row_.found.leaf,
                                          /*past=*/nullptr, reader_.uncached_rows()));
  row_.stored_value.clear();
  if (row_.found.exists &&
      (is_long(stored_value) ||
       (!row_.found.is_own && context_.writes().wants_old_values(row_.found.is_uncached))))
    row_.stored_value = stored_value;
  return {};
}

Status Writer::read_and_lock(const Stack& stack, std::string& stored_value, Wanted wanted, LockWait wait) {
  // Whoever has made or replaced a tree holds all of it.
  if (!stack.needs_committed()) return read_row(stack, stored_value);

  RowLocker& locks = context_.row_locker();
  const RowWatch watch = locks.watch(*row_.tree, row_.name);
  const bool may_be_in_overlay = !row_.tree->is_settled();
  RETURN_IF_ERROR(read_row(stack, stored_value));
  row_.first_read_version = row_.found.depends_on;
  const bool needs_lock = row_.found.exists || wanted != Wanted::present_row || may_be_in_overlay;
  if (row_.found.is_own || !needs_lock) return {};

  const bool is_taken = wanted == Wanted::absent_row && row_.found.exists && !may_be_in_overlay &&
                        context_.locks().is_merely_locked(row_.name) && row_.tree->is_settled();  // U6.
  if (!is_taken) {
    RETURN_IF_ERROR(lock_row(watch, wait));
    // A large commit may have come while we waited for the lock, or its fold may have ended.
    if (may_be_in_overlay || !row_.tree->is_settled()) [[unlikely]] {
      ASSIGN_OR_RETURN(row_.former_overlay, context_.engine().folder().move_row(*row_.tree, row_.stored_key,
                                                                                context_.interrupt()));
      RETURN_IF_ERROR(read_row(stack, stored_value));
    } else if (locks.may_have_changed(*row_.tree, watch)) {
      RETURN_IF_ERROR(read_row(stack, stored_value));
    }
  }
  if (uses_one_snapshot() && wanted != Wanted::own_key) {
    ASSIGN_OR_RETURN(row_.changed_since_snapshot, has_changed_since_snapshot());
  }
  return {};
}

Status Writer::read_and_lock_same_row(const Stack& stack, std::string& stored_value) {
  const Reader::HistoryPin pin(reader_);
  const bool is_in_base = row_.tree->is_settled();
  Lsn since = pin.position();
  if (!is_in_base) [[unlikely]] {
    // The base alone does not say whether there is a row to wait for.
    since = context_.tail().end();
    ASSIGN_OR_RETURN(const Stack whole, reader_.stack_at(*row_.tree, since, latest_step));
    ASSIGN_OR_RETURN(const Found found, whole.find(row_.stored_key, stored_value, context_.deadline()));
    context_.gate().depend_on(found.depends_on);
    if (!found.exists) return {};
  }
  RETURN_IF_ERROR(read_and_lock(stack, stored_value, Wanted::present_row, LockWait::wait));
  if (!row_.found.exists || row_.found.is_own || !stack.needs_committed()) return {};
  if (is_in_base) since = std::max(since, row_.first_read_version);  // U8.
  ASSIGN_OR_RETURN(const bool was_erased, reader_.was_erased_since(since, *row_.tree, row_.stored_key));
  return was_erased ? context_.conflict("another row has taken the row's key") : Status();
}

Status Writer::lock_row(const RowWatch& watch, LockWait wait) {
  context_.note_lock();
  KeptLeaves kept;
  bool has_slept = false;
  RowLocker& locks = context_.row_locker();
  RETURN_IF_ERROR(locks.lock(*row_.tree, row_.stored_key, watch, wait, [&] {
    kept = keep_leaves();
    has_slept = true;
  }));
  row_.lacks_entry = locks.needs_entry();
  if (has_slept) reader_.fetch_again_from(row_.stored_key);  // U3.
  return {};
}

// A leaf that has left the cache while we were far back in the queue is fetched again.
Writer::KeptLeaves Writer::keep_leaves() {
  reader_.leave_batch_place();
  KeptLeaves kept;
  const auto keep = [&](const Tree& tree, Bytes key, PageId leaf) {
    if (leaf == btree::no_hint) return;
    kept.push_back(context_.pool().keep(leaf));
    context_.prefetcher().fetch_key(tree.base(), key);
  };
  keep(*row_.tree, row_.stored_key, row_.found.leaf);
  size_t rows = 0;
  for (const Draft& draft : context_.writes().drafts()) {
    if (draft.kind != Draft::Kind::changes) continue;
    for (const DraftRow& row : draft.rows.all()) {
      if (++rows == max_kept_leaves) return kept;
      keep(*draft.tree, row.key(), row.leaf_hint);
    }
  }
  return kept;
}

Status Writer::split_crowded_leaf() {
  const Tree& tree = *std::exchange(crowded_tree_, nullptr);
  const DraftRow* const row = context_.writes().draft_of(tree)->rows.find(crowded_key_);
  if (row == nullptr) return {};  // It has been spilled.
  const btree::Mutation mutation{tree.base(), crowded_key_, row->newest->stored_value(), row->leaf_hint};
  return context_.forest().make_room({&mutation, 1}, context_.deadline());
}

Result<bool> Writer::has_changed_since_snapshot() {
  const Lsn snapshot = reader_.transaction_snapshot();
  ASSIGN_OR_RETURN(const Layout then, reader_.layout_at(*row_.tree, snapshot));
  if (then.base != row_.tree->base()) {
    return context_.conflict("the tree was replaced after the snapshot was taken");
  }
  if (row_.found.depends_on < snapshot) return false;
  // Our own move is no change, and any other writer would have moved the row before us.
  if (std::ranges::count(then.overlays, row_.former_overlay) != 0) return false;
  // Ascending keys all go to one leaf, whose history since the snapshot is that of every other client.
  if (!row_.found.exists && !row_.tree->may_have_erased_since(snapshot)) return false;
  ASSIGN_OR_RETURN(const bool was_edited,
                   reader_.changed_keys().contains(then.base, row_.stored_key, snapshot, context_.deadline(),
                                                   row_.found.leaf));
  if (!was_edited || then.overlays.empty()) return was_edited;
  ASSIGN_OR_RETURN(const bool was_folded,
                   was_only_folded(reader_.past_rows(), reader_.changed_keys(), row_.tree->id(), then,
                                   snapshot, row_.stored_key, context_.deadline()));
  return !was_folded;
}

Result<bool> Writer::exists_in_snapshot(std::string& scratch) {
  ASSIGN_OR_RETURN(const Stack stack,
                   reader_.stack_at(*row_.tree, reader_.transaction_snapshot(), latest_step));
  ASSIGN_OR_RETURN(const Found found,
                   stack.find(row_.stored_key, scratch, context_.deadline(), row_.found.leaf,
                              &reader_.past_rows(), reader_.uncached_rows()));
  row_.found.leaf = found.leaf;
  context_.gate().depend_on(found.depends_on);
  if (!found.is_own) note_read(stack);
  return found.exists;
}

void Writer::note_read(const Stack& stack) {
  if (ReadSet* reads = reader_.read_set_for(*row_.tree, stack)) reads->add_key(stack.base(), row_.stored_key);
}

Status Writer::refuse_changed_row() {
  return row_.changed_since_snapshot ? context_.conflict("a concurrent transaction has changed the row")
                                     : Status();
}

Result<bool> Writer::get_locked(TreeId tree, Bytes key, std::string& value, Wanted wanted, LockWait wait,
                                PartSet unwanted) {
  RETURN_IF_ERROR(enter({}, {}));
  if (key.size() > max_key_bytes) return false;
  if (crowded_tree_ != nullptr) RETURN_IF_ERROR(split_crowded_leaf());
  LockScope locks(context_, *this);
  RETURN_IF_ERROR(choose_row(tree, key, wait));
  if (uses_one_snapshot()) {
    ASSIGN_OR_RETURN(const bool exists, exists_in_snapshot(value));
    if (!exists) return false;
    wanted = Wanted::key;
  }
  const Stack stack = latest_stack();
  RETURN_IF_ERROR(wanted == Wanted::same_row ? read_and_lock_same_row(stack, value)
                                             : read_and_lock(stack, value, wanted, wait));
  RETURN_IF_ERROR(refuse_changed_row());
  reader_.depend_on_row(*row_.tree, row_.stored_key, row_.found, value);
  if (!row_.found.exists) return false;
  RETURN_IF_ERROR(stack.unpack(key_of_row(row_.stored_key), value, context_.deadline(), nullptr, unwanted));
  RETURN_IF_ERROR(context_.gate().pass_early());
  locks.keep();
  row_.is_locked = true;
  return true;
}

Result<InsertOutcome> Writer::insert(TreeId tree, Bytes key, Bytes value, std::string* existing,
                                     const ValueLayout* layout) {
  RETURN_IF_ERROR(enter(key, value));
  RETURN_IF_ERROR(context_.check_unfollowed(tree));
  LockScope locks(context_, *this);
  RETURN_IF_ERROR(choose_row(tree, key, LockWait::wait));
  const Stack stack = latest_stack();
  const auto report = [&](InsertOutcome outcome) -> Result<InsertOutcome> {
    if (existing == nullptr) return outcome;
    *existing = scratch_;
    RETURN_IF_ERROR(stack.unpack(key, *existing, context_.deadline()));
    return outcome;
  };
  RETURN_IF_ERROR(read_and_lock(stack, scratch_, Wanted::absent_row, LockWait::wait));
  reader_.depend_on_row(*row_.tree, row_.stored_key, row_.found, scratch_);
  if (row_.found.exists && row_.changed_since_snapshot &&
      !context_.reads().covers(stack.base(), row_.stored_key)) {
    if (context_.options().isolation == Isolation::serializable) context_.reads().note_read_past_snapshot();
    return report(InsertOutcome::exists_after_snapshot);
  }
  RETURN_IF_ERROR(refuse_changed_row());
  // A lock that is kept to the end vouches for the read by itself.
  if (!row_.found.is_own && (row_.found.exists || context_.writes().may_roll_back())) note_read(stack);
  if (row_.found.exists) return report(InsertOutcome::exists);
  RETURN_IF_ERROR(context_.gate().pass_early());
  RETURN_IF_ERROR(write_value(value, layout, /*unchanged=*/0));
  locks.keep();
  return InsertOutcome::inserted;
}

Status Writer::await_writer(TreeId tree, Bytes key) {
  RETURN_IF_ERROR(enter(key, {}));
  const LockScope locks(context_, *this);
  RETURN_IF_ERROR(choose_row(tree, key, LockWait::wait));
  if (context_.locks().is_merely_locked(row_.name)) return {};
  return lock_row(context_.row_locker().watch(*row_.tree, row_.name), LockWait::wait);
}

Result<bool> Writer::is_lock_marked(TreeId tree_id, Bytes key, LockWait wait) {
  RETURN_IF_ERROR(context_.enter());
  ASSIGN_OR_RETURN(Tree* const tree, context_.use_tree(tree_id, TreeMode::write, LockWait::wait));
  std::string buffer;
  ASSIGN_OR_RETURN(const Marked marked,
                   context_.row_locker().is_marked(*tree, make_row_key(key, buffer),
                                                   context_.locks().name_of(tree_id, key)));
  if (marked == Marked::perhaps && wait != LockWait::wait)
    return context_.conflict("the row's holder has too many locks to tell whether this one is in the way");
  return marked != Marked::no;
}

Status Writer::lock_for_write(TreeId tree, Bytes key, Tag tag) {
  RETURN_IF_ERROR(context_.check_unfollowed(tree));
  if (has_in_hand(tree, key)) return context_.gate().pass_early();
  LockScope locks(context_, *this);
  RETURN_IF_ERROR(choose_row(tree, key, LockWait::wait));
  RETURN_IF_ERROR(read_and_lock(latest_stack(), scratch_, Wanted::key, LockWait::wait));
  RETURN_IF_ERROR(refuse_changed_row());
  if (tag == Tag::erased && !row_.found.exists) context_.gate().depend_on(row_.found.depends_on);  // U7.
  RETURN_IF_ERROR(context_.gate().pass_early());
  locks.keep();
  return {};
}

Status Writer::put(TreeId tree, Bytes key, Bytes value, const ValueLayout* layout, PartSet unchanged) {
  RETURN_IF_ERROR(enter(key, value));
  RETURN_IF_ERROR(lock_for_write(tree, key, Tag::whole));
  return write_value(value, layout, unchanged);
}

Status Writer::append(TreeId tree, Bytes key, Bytes value) {
  RETURN_IF_ERROR(enter(key, value));
  RETURN_IF_ERROR(choose_tree_and_key(tree, key, LockWait::wait));
  RETURN_IF_ERROR(context_.check_unfollowed(tree));
  // As put(). But nobody else writes the key, so it is no conflict if the tree was emptied after the
  // snapshot.
  const auto write_under_lock = [&] {
    LockScope locks(context_, *this);
    RETURN_IF_ERROR(choose_row(tree, key, LockWait::wait));
    RETURN_IF_ERROR(read_and_lock(latest_stack(), scratch_, Wanted::own_key, LockWait::wait));
    RETURN_IF_ERROR(context_.gate().pass_early());
    locks.keep();
    return write_value(value, nullptr, 0);
  };
  if (!may_presume()) return write_under_lock();
  std::atomic<PageId>& hint = row_.tree->appended_leaf(io::worker_index());
  const PageId last_leaf = hint.load(std::memory_order_relaxed);
  row_.found = {.leaf = last_leaf};
  RETURN_IF_ERROR(read_row(latest_stack(), scratch_));
  if (row_.found.leaf != last_leaf) hint.store(row_.found.leaf, std::memory_order_relaxed);
  RETURN_IF_ERROR(context_.gate().pass_early());
  if (row_.found.exists || value.size() >= least_compressed_value_bytes) return write_under_lock();
  write_whole_value(value);
  return {};
}

Status Writer::erase(TreeId tree, Bytes key) {
  RETURN_IF_ERROR(enter(key, {}));
  RETURN_IF_ERROR(lock_for_write(tree, key, Tag::erased));
  if (row_.found.exists) {
    note_write();
    write_row_entry({}, Tag::erased);
    erase_chunks_except({});
    row_.lacks_entry = false;
  }
  row_.is_locked = false;
  return {};
}

// Otherwise the key may be in an overlay (U2), or the write may be a conflict.
bool Writer::may_presume() const {
  const Tree& tree = *row_.tree;
  return latest_stack().needs_committed() && tree.is_settled() &&
         (!uses_one_snapshot() || tree.sole_root_at(reader_.transaction_snapshot()));
}

Status Writer::add_derived(TreeId tree, Bytes key, Bytes value) {
  RETURN_IF_ERROR(enter(key, value));
  RETURN_IF_ERROR(context_.check_unfollowed(tree));
  LockScope locks(context_, *this);
  RETURN_IF_ERROR(choose_tree_and_key(tree, key, LockWait::wait));
  if (may_presume() && fits_in_row(key, value)) {
    RETURN_IF_ERROR(context_.gate().pass_early());
    const btree::Prior absent;
    context_.writes().write(*row_.tree, row_.stored_key, value, Tag::whole, btree::no_hint, &absent);
  } else {
    RETURN_IF_ERROR(put(tree, key, value));
  }
  locks.keep();
  return {};
}

// The lock is for those who want to insert the key.
Status Writer::lock_and_write_unread(Bytes payload, Tag tag, const btree::Prior& presumed) {
  row_.name = context_.locks().name_of(row_.tree->id(), key_of_row(row_.stored_key));
  row_.found = {};
  RETURN_IF_ERROR(lock_row(context_.row_locker().watch(*row_.tree, row_.name), LockWait::wait));
  RETURN_IF_ERROR(context_.gate().pass_early());
  note_write();
  context_.writes().write(*row_.tree, row_.stored_key, payload, tag, btree::no_hint, &presumed);
  row_.lacks_entry = false;
  return {};
}

Status Writer::add_fresh(TreeId tree, Bytes key, Bytes value, const ValueLayout* layout) {
  RETURN_IF_ERROR(enter(key, value));
  RETURN_IF_ERROR(context_.check_unfollowed(tree));
  LockScope locks(context_, *this);
  RETURN_IF_ERROR(choose_tree_and_key(tree, key, LockWait::wait));
  RETURN_IF_ERROR(may_presume() && value.size() < least_compressed_value_bytes
                      ? lock_and_write_unread(value, Tag::whole, btree::Prior())
                      : put(tree, key, value, layout));
  locks.keep();
  return {};
}

Status Writer::erase_derived(TreeId tree, Bytes key, Bytes value) {
  RETURN_IF_ERROR(enter(key, value));
  RETURN_IF_ERROR(context_.check_unfollowed(tree));
  LockScope locks(context_, *this);
  RETURN_IF_ERROR(choose_tree_and_key(tree, key, LockWait::wait));
  if (may_presume() && fits_in_row(key, value)) {
    const btree::Prior present{.value = scratch_.assign(value).append(1, raw(Tag::whole))};
    RETURN_IF_ERROR(lock_and_write_unread({}, Tag::erased, present));
  } else {
    RETURN_IF_ERROR(erase(tree, key));
  }
  locks.keep();
  return {};
}

void Writer::write_row_entry(Bytes payload, Tag tag) {
  if (tag == Tag::parted || tag_of(row_.stored_value) == Tag::parted) row_.tree->note_parted_value();
  const Found& found = row_.found;
  btree::Prior prior{.read_in = found.depends_on};
  if (found.exists) prior.value = row_.stored_value;
  const bool is_known =
      !found.is_own && found.depends_on != no_lsn && found.exists != row_.stored_value.empty();
  context_.writes().write(*row_.tree, row_.stored_key, payload, tag, found.leaf, is_known ? &prior : nullptr);
}

void Writer::note_write() {
  if (!row_.found.is_own) context_.locks().note_write(context_.locker(), row_.name);
}

Status Writer::write_value(Bytes value, const ValueLayout* layout, PartSet unchanged) {
  std::optional<PackedValue> packed;
  static_assert(max_key_bytes + least_compressed_value_bytes + 2 <= page::max_entry_bytes);
  if (value.size() >= least_compressed_value_bytes || is_long(row_.stored_value)) [[unlikely]] {
    ASSIGN_OR_RETURN(packed,
                     pack_value(key_of_row(row_.stored_key), value, layout, row_.stored_value, unchanged));
  }
  note_write();
  if (row_.found.is_own && !row_.found.exists) context_.writes().note_reused_key(*row_.tree, row_.stored_key);
  if (packed) {
    write_long_value(*packed);
  } else {
    write_whole_value(value);
  }
  row_.lacks_entry = false;
  row_.is_locked = false;
  return {};
}

void Writer::write_whole_value(Bytes value) {
  write_row_entry(value, Tag::whole);
  const size_t bytes = page::Page::footprint(row_.stored_key.size(), value.size() + sizeof(Tag));
  if (!row_.found.exists && bytes > row_.found.leaf_free_bytes) [[unlikely]] {
    crowded_tree_ = row_.tree;
    crowded_key_ = row_.stored_key;
    // A statement may crowd many leaves. Their splits should not wait for them one after another.
    context_.pool().prefetch(row_.found.leaf, pool::Need::whole());
  }
  erase_chunks_except({});
}

void Writer::write_long_value(const PackedValue& packed) {
  write_row_entry(payload_of(packed.stored_value), tag_of(packed.stored_value));
  for (auto [index, bytes, tag] : packed.new_pieces) {
    ChunkKeys chunks(key_of_row(row_.stored_key));
    for (size_t offset = 0; offset < bytes.size(); offset += chunks.chunk_bytes()) {
      context_.writes().write(*row_.tree, chunks.key(index++), bytes.substr(offset, chunks.chunk_bytes()),
                              tag);
    }
  }
  erase_chunks_except(chunk_runs_of(packed.stored_value));
}

// Those of the row's old value.
void Writer::erase_chunks_except(const ChunkRuns& kept) {
  if (!is_long(row_.stored_value)) [[likely]] {
    return;
  }
  for (const auto [first_index, bytes] : chunk_runs_of(row_.stored_value)) {
    ChunkKeys chunks(key_of_row(row_.stored_key));
    const auto* const successor = std::ranges::find(kept, first_index, &ChunkRun::first_index);
    const size_t kept_chunks = successor == kept.end() ? 0 : chunks.count_for(successor->bytes);
    for (size_t index = kept_chunks; index < chunks.count_for(bytes); ++index) {
      context_.writes().write(*row_.tree, chunks.key(first_index + index), {}, Tag::erased);
    }
  }
}

Status Writer::lock_key(TreeId tree_id, Bytes key, LockWait wait) {
  RETURN_IF_ERROR(context_.enter());
  LockScope scope(context_, *this);
  ASSIGN_OR_RETURN(Tree* const tree, context_.use_tree(tree_id, TreeMode::write, wait));
  // Names that are too long for a layer share the lock of their beginning.
  const Bytes stored_key = make_row_key(key.substr(0, max_key_bytes), scratch_);
  const RowName name = context_.locks().name_of(tree_id, key_of_row(stored_key));
  RowLocker& locks = context_.row_locker();
  RETURN_IF_ERROR(locks.lock(*tree, stored_key, locks.watch(*tree, name), wait));
  RETURN_IF_ERROR(context_.gate().pass_early());
  if (locks.needs_entry()) context_.writes().note_lock(*tree, stored_key);
  context_.note_lock();
  scope.keep();
  return {};
}

Status Writer::enter_tree_change() {
  RETURN_IF_ERROR(enter({}, {}));
  if (context_.writes().drafts().size() < max_tree_changes) return {};
  return error(Code::too_large, "a transaction may create, truncate or drop {} trees", max_tree_changes);
}

Result<RootId> Writer::create_private_tree() {
  RETURN_IF_ERROR(enter_tree_change());
  return context_.store().create(context_.deadline());
}

Result<TreeId> Writer::create_tree(RootId loaded) {
  RETURN_IF_ERROR(enter_tree_change());
  ASSIGN_OR_RETURN(Tree* const tree, context_.use_new_tree());
  context_.writes().begin_draft(*tree, Draft::Kind::replacement).loaded = loaded;
  if (loaded != no_root) tree->set_creation(context_.tail().end());
  return tree->id();
}

Status Writer::replace_tree(TreeId tree_id, Draft::Kind kind) {
  RETURN_IF_ERROR(enter_tree_change());
  RETURN_IF_ERROR(context_.check_unfollowed(tree_id));
  if (tree_id == first_tree && kind == Draft::Kind::drop) {
    return error(Code::not_permitted, "the first tree cannot be dropped");
  }
  LockScope locks(context_, *this);
  ASSIGN_OR_RETURN(Tree* const tree, context_.use_tree(tree_id, TreeMode::exclusive));
  // A fold writes to the base.
  RETURN_IF_ERROR(context_.engine().folder().await_before_replacing(*tree, context_.interrupt()));
  RETURN_IF_ERROR(context_.gate().pass_early());
  context_.writes().begin_draft(*tree, kind);
  locks.keep();
  forget_rows();
  return {};
}

}  // namespace spillway::txn
