#include "txn/reads/reader.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/fixed_array.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.h"
#include "btree/access/prefetcher.h"
#include "io/tasks/preemption.h"
#include "io/tasks/priority.h"
#include "pool/misses/uncached_rows.h"
#include "txn/reads/scan.h"

namespace spillway::txn {
namespace {

constexpr size_t idle_scans_kept = 2;
constexpr uint64_t lookups_without_cache = 2;
constexpr size_t usual_fetched_keys = 8;
constexpr size_t keys_of_a_limited_batch = 48;
constexpr int most_waits_for_hints = 8;

Status outlived_view() {
  return error(Code::invalid_argument, "the view or cursor has outlived its transaction or savepoint");
}

// A large commit changes rows by changing the catalog.
void add_catalog_entries(ReadSet& reads, TreeId tree) {
  reads.add(catalog_root, {base_key(tree), end_of_entries(tree)});
}

}  // namespace

// A copy of the last long list of keys that had to be fetched.
class Reader::FetchedKeys {
 public:
  // The keys lie in `bytes`.
  void assign(std::span<const btree::KeyFetch> keys, Bytes bytes) {
    bytes_ = bytes;
    keys_.assign(keys.begin(), keys.end());
    for (btree::KeyFetch& each : keys_) {
      each.key = Bytes(bytes_).substr(each.key.data() - bytes.data(), each.key.size());
      each.is_missing = true;
    }
  }

  std::span<const btree::KeyFetch> from(Bytes key) const {
    return {std::ranges::find(keys_, key, &btree::KeyFetch::key), keys_.end()};
  }

 private:
  std::string bytes_;
  std::vector<btree::KeyFetch> keys_;
};

Reader::Caches::Caches(Engine& engine)
    : past_rows(engine.forest(), engine.memory(), engine.cache_space()),
      changed_keys(engine.forest(), engine.memory(), btree::Changes::all) {}

Reader::Reader(Context& context)
    : context_(context),
      slot_(context.engine().snapshots().new_slot()),
      caches_(std::make_unique<Caches>(context.engine())) {
  if (context.engine().is_standby()) context.gate().watch(*slot_);
}

Reader::~Reader() = default;

Reader::Caches& Reader::caches() {
  has_used_caches_ = true;
  return *caches_;
}

Lsn Reader::fix_position(std::optional<Lsn> position) {
  fixed_position_ = position ? *position : slot_->pin(context_.tail());
  update_pin();
  return fixed_position_;
}

Lsn Reader::new_snapshot(Lsn durable) const {
  if (fixed_position_ != max_lsn) return fixed_position_;
  return context_.has_locked() ? context_.tail().end() : context_.gate().least_snapshot(durable);
}

Lsn Reader::transaction_snapshot() {
  if (!snapshot_) snapshot_ = new_snapshot(slot_->pin(context_.tail()));
  has_begun_reading_ = true;
  return *snapshot_;
}

Result<ReadView*> Reader::open_view(Freshness freshness) {
  RETURN_IF_ERROR(context_.enter());
  if (idle_views_.empty()) idle_views_.push_back(std::make_unique<ReadView>());
  ReadView* view = idle_views_.back().release();
  idle_views_.pop_back();

  const log::Tail& tail = context_.tail();
  view->pinned_ = std::min(slot_->pin(tail), fixed_position_);
  const bool is_read_committed = context_.options().isolation == Isolation::read_committed;
  view->position_ = is_read_committed ? new_snapshot(view->pinned_) : transaction_snapshot();
  if (freshness != Freshness::by_isolation) view->position_ = tail.end();
  if (freshness == Freshness::latest) context_.reads().note_position(view->position_);
  view->records_reads_ = freshness != Freshness::latest_unrecorded;
  CHECK(view->position_ >= view->pinned_ || snapshot_);  // D2.
  view->reader_ = this;
  view->step_ = context_.writes().step();
  view->references_ = 1;
  view->lookups_ = 0;
  view->is_live_ = true;
  if (is_read_committed) choose_slot(*view);
  live_views_.push_back(view);
  has_begun_reading_ = true;
  return view;
}

void Reader::choose_slot(ReadView& view) {
  constexpr uint64_t same_age_bytes = 256 * KiB;
  view.slot_position_ = view.pinned_;
  if (live_views_.empty()) return;
  const ReadView& before = *live_views_.back();
  if (view.pinned_ > before.slot_position_ + same_age_bytes) {
    view.own_slot_ =
        std::make_shared<Snapshots::Loan>(context_.engine().snapshots().new_slot_at(view.pinned_));
  } else {
    view.slot_position_ = before.slot_position_;
    view.own_slot_ = before.own_slot_;
  }
}

Result<Snapshot> Reader::export_snapshot(const ReadView& view) {
  if (!view.is_live_) return outlived_view();
  context_.gate().depend_on(view.position_);
  Snapshots& snapshots = context_.engine().snapshots();
  return std::make_shared<const SharedSnapshot>(SharedSnapshot{
      &snapshots, view.position_, snapshots.new_slot_at(std::min(view.position_, view.pinned_))});
}

Status Reader::import_snapshot(Snapshot snapshot) {
  RETURN_IF_ERROR(context_.check_open());
  if (!snapshot || snapshot->database != &context_.engine().snapshots())
    return error(Code::invalid_argument, "that is no snapshot of this database");
  if (context_.options().isolation == Isolation::read_committed)
    return error(Code::invalid_argument, "a snapshot cannot be imported under read_committed");
  if (has_begun_reading_ || !context_.writes().empty())
    return error(Code::invalid_argument, "a snapshot cannot be imported after the first read or write");
  slot_->pin(context_.tail());
  if (!context_.engine().snapshots().join(*slot_, *snapshot->slot, snapshot->position))
    return context_.conflict("the primary has freed pages of the snapshot");
  snapshot_ = snapshot->position;
  imported_ = std::move(snapshot);
  has_begun_reading_ = true;
  return {};
}

void Reader::release(ReadView* view) {
  CHECK(view->references_ > 0);
  if (--view->references_ > 0) return;
  if (view->is_live_) {
    view->end();
    std::erase(live_views_, view);
    update_pin();
  }
  idle_views_.emplace_back(view);
}

void Reader::update_pin() {
  if (!snapshot_) slot_->advance(live_views_.empty() ? fixed_position_ : live_views_.front()->pinned_);
}

Result<Tree*> Reader::enter(const ReadView& view, TreeId tree) {
  if (!view.is_live_) [[unlikely]] {
    return outlived_view();
  }
  RETURN_IF_ERROR(context_.enter());
  return context_.use_tree(tree, TreeMode::read);
}

// Once a large commit has changed the tree, an older snapshot finds its layout by undoing all that has since
// happened to a leaf of the catalog, perhaps from disk. That must not be repeated for every row that it
// reads.
Result<Layout> Reader::layout_at(const Tree& tree, Lsn position) {
  if (const std::optional<RootId> root = tree.sole_root_at(position)) [[likely]] {
    return Layout{.base = *root};
  }
  const auto known = std::ranges::find(past_layouts_, tree.id(), &PastLayout::tree);
  if (known != past_layouts_.end() && known->position == position) return known->layout;
  ASSIGN_OR_RETURN(Layout layout, context_.engine().catalog().layout_at(tree, position, context_.deadline()));
  std::erase_if(past_layouts_, [&](const PastLayout& past) { return past.tree == tree.id(); });
  past_layouts_.push_back({tree.id(), position, layout});
  return layout;
}

Result<Stack> Reader::stack_at(const Tree& tree, Lsn position, Step step) {
  Engine& engine = context_.engine();
  Stack stack(engine.forest(), context_.writes().draft_of(tree, step), step);
  if (!stack.needs_committed()) return stack;
  ASSIGN_OR_RETURN(const Layout layout, layout_at(tree, position));
  // A large commit shows in the catalog a moment before it is published, and its leaves are older than it.
  if (!tree.is_settled()) context_.gate().depend_on(position);
  if (layout.base == no_root) return context_.conflict("the tree was created after the snapshot was taken");
  stack.add_committed(layout, position);
  return stack;
}

ReadSet* Reader::read_set_for(const Tree& tree, const Stack& stack) {
  if (context_.options().isolation != Isolation::serializable || stack.base() == no_root) return nullptr;
  if (std::ranges::find(trees_read_, tree.id()) == trees_read_.end()) {
    trees_read_.push_back(tree.id());
    add_catalog_entries(context_.reads(), tree.id());
  }
  return &context_.reads();
}

ReadSet* Reader::locked_reads_for(const Tree& tree, RootId base) {
  if (context_.options().isolation != Isolation::serializable || base == no_root ||
      !context_.locked_reads().has_savepoint())
    return nullptr;
  transaction_snapshot();  // The read would be validated from there, so it must not be taken later.
  ReadSet& reads = context_.locked_reads().current(context_.engine().memory());
  add_catalog_entries(reads, tree.id());
  return &reads;
}

void Reader::note_locked_read_of(const Tree& tree) {
  const RootId base = tree.base();
  if (ReadSet* reads = locked_reads_for(tree, base))
    reads->add(base, make_row_span({}, stored_key_, stored_end_));
}

Status Reader::validate_at_snapshot() {
  ReadSet& reads = context_.reads();
  if (reads.empty() || !snapshot_ || reads.latest_position() <= *snapshot_) return {};
  reads.prepare();
  const Status status = reads.validate(context_.engine().history(), *snapshot_, reads.latest_position());
  return status.is(Code::conflict) ? context_.conflict(status.message()) : status;
}

Result<bool> Reader::get(const ReadView& view, TreeId tree_id, Bytes key, std::string& value,
                         PartSet unwanted, const ValueProjection* used) {
  ASSIGN_OR_RETURN(const Tree* const tree, enter(view, tree_id));
  if (key.size() > max_key_bytes) return false;
  ASSIGN_OR_RETURN(const Stack stack, stack_of(view, *tree));
  const Bytes stored_key = make_row_key(key, stored_key_);
  const RowName name = context_.locks().name_of(tree_id, key);
  const PageId leaf = context_.take_leaf_hint(name);
  // Most views end after a lookup or two, and the cache would only cost them its cold memory.
  const bool outlasts_view = view.position_ == snapshot_ || view.position_ == fixed_position_;
  PastRows* const past = outlasts_view || ++view.lookups_ > lookups_without_cache ? &past_rows() : nullptr;
  ASSIGN_OR_RETURN(const Found found,
                   stack.find(stored_key, value, context_.deadline(), leaf, past, uncached_rows()));
  context_.leaf_hints().note_read(name, found.leaf);
  depend_on_row(*tree, stored_key, found, value, used);
  if (ReadSet* reads = found.is_own ? nullptr : read_set_for(view, *tree, stack)) {
    reads->add_key(stack.base(), stored_key);
  }
  if (found.exists)
    RETURN_IF_ERROR(stack.unpack(key_of_row(stored_key), value, context_.deadline(),
                                 is_long(value) ? &past_rows() : nullptr, unwanted));
  return found.exists;
}

Result<bool> Reader::was_written_since(const ReadView& view, TreeId tree_id, Bytes key) {
  ASSIGN_OR_RETURN(const Tree* const tree, enter(view, tree_id));
  const Draft* const draft = context_.writes().draft_of(*tree);
  if (draft == nullptr || key.size() > max_key_bytes) return false;
  if (draft->kind != Draft::Kind::changes && draft->first_step > view.step_) return true;
  const Bytes stored_key = make_row_key(key, stored_key_);
  const DraftRow* const row = draft->rows.find(stored_key);
  if (row != nullptr && row->newest != nullptr) return row->newest->step > view.step_;
  std::string value;
  for (const Layer& layer : draft->layers) {
    if (layer.first_step <= view.step_ || !draft->may_have_spilled(stored_key)) continue;
    ASSIGN_OR_RETURN(const btree::Lookup lookup,
                     context_.forest().get(layer.root, stored_key, max_lsn, value, context_.deadline()));
    if (lookup.found) return true;
  }
  return false;
}

Result<bool> Reader::was_erased_since(const ReadView& view, TreeId tree_id, Bytes key) {
  ASSIGN_OR_RETURN(const Tree* const tree, enter(view, tree_id));
  if (key.size() > max_key_bytes) return false;
  return was_erased_since(view.position_, *tree, make_row_key(key, stored_key_));
}

// The base has seen every erasure of a locked key, also one that a large commit made (OF3), unless that
// commit wrote the key again.
Result<bool> Reader::was_erased_since(Lsn position, const Tree& tree, Bytes stored_key) {
  if (!tree.may_have_erased_since(position)) [[likely]] {
    return false;
  }
  Engine& engine = context_.engine();
  const RowName row = context_.locks().name_of(tree.id(), stored_key);
  if (!tree.has_large_erasure_since(position) &&
      !engine.recent_erasures().may_have_erased_since(row, position)) {
    return false;
  }
  if (!erased_keys_) {
    erased_keys_ = std::make_unique<ChangedKeys>(engine.forest(), engine.memory(), btree::Changes::erasures);
  }
  ASSIGN_OR_RETURN(bool was_erased, erased_keys_->contains(tree.base(), stored_key, position,
                                                           context_.deadline(), btree::no_hint));
  if (!was_erased) {
    ASSIGN_OR_RETURN(was_erased,
                     tree.reused_keys().contains(engine.forest(), stored_key, position, context_.deadline()));
  }
  if (was_erased) context_.gate().depend_on(context_.tail().end());  // The erasure may not be durable yet.
  return was_erased;
}

Result<bool> Reader::has_changed_since_snapshot(TreeId tree_id) {
  RETURN_IF_ERROR(context_.enter());
  const Tree* const tree = context_.find_tree(tree_id);
  if (!snapshot_ || tree == nullptr || !tree->exists()) return false;
  // A large commit changes rows by changing the catalog.
  const std::string first_entry = base_key(tree_id);
  bool has_changed = false;
  const auto stop_at_change = [&](RootId root, Bytes key) {
    has_changed = root == tree->base() || (root == catalog_root && key.starts_with(first_entry));
    return has_changed ? Status(Code::conflict, "changed") : io::preemption_point();
  };
  const Lsn end = context_.tail().end();
  const Status walked =
      btree::for_each_changed_key(context_.engine().history(), *snapshot_, end, stop_at_change);
  if (!has_changed) RETURN_IF_ERROR(walked);
  if (has_changed) context_.gate().depend_on(end);
  return has_changed;
}

Result<Scan*> Reader::open_scan(ReadView& view, TreeId tree, const KeyRange& range, Direction direction) {
  RETURN_IF_ERROR(enter(view, tree).status());
  if (idle_scans_.empty()) idle_scans_.push_back(std::make_unique<Scan>());
  Scan* scan = idle_scans_.back().release();
  idle_scans_.pop_back();
  view.retain();
  scan->start(view, tree, range, direction);
  return scan;
}

void Reader::release_buffers() { idle_scans_.clear(); }

void Reader::release(Scan* scan) {
  std::unique_ptr<Scan> owned(scan);
  release(&scan->view());
  if (scan->has_small_buffers() && idle_scans_.size() < idle_scans_kept) {
    idle_scans_.push_back(std::move(owned));
  }
}

template <typename Fetch>
btree::Prefetcher::Outcome Reader::prefetch_in_each_part(TreeId tree_id, Fetch fetch) {
  const Tree* tree = context_.find_tree(tree_id);
  if (tree == nullptr) return {};
  const Stack own(context_.forest(), context_.writes().draft_of(*tree), latest_step);
  bool is_missing = false;
  for (const Stack::Part& layer : own.parts()) is_missing |= fetch(layer.root).is_missing;
  if (!own.needs_committed()) return {.is_missing = is_missing};

  // No lock is held, so it takes a snapshot to keep the base from being destroyed meanwhile.
  const RootId base = tree->lasting_base_at(slot_->pin(context_.tail())).value_or(no_root);
  const btree::Prefetcher::Outcome in_base = base == no_root ? btree::Prefetcher::Outcome() : fetch(base);
  update_pin();
  return {in_base.leaf, in_base.is_missing || is_missing};
}

bool Reader::prefetch(TreeId tree, Bytes key) {
  if (key.size() > max_key_bytes) return false;
  make_row_key(key, stored_key_);
  // A new row's parents have often just been written, and are then read without their leaves.
  const Tree* const known = context_.find_tree(tree);
  const Draft* const draft = known == nullptr ? nullptr : context_.writes().draft_of(*known);
  const DraftRow* const own = draft == nullptr ? nullptr : draft->rows.find(stored_key_);
  if (own != nullptr && own->newest != nullptr) return false;

  const RowName name = context_.locks().name_of(tree, key);
  context_.locks().preload(name);
  const auto [leaf, is_missing] = prefetch_in_each_part(
      tree, [&](RootId root) { return context_.prefetcher().fetch_key(root, stored_key_); });
  if (leaf != btree::no_hint) context_.leaf_hints().add(name, leaf);
  return is_missing;
}

// A descent stops at the first inner page that is missing. Left at that, each key would later fetch the rest
// of its way alone.
bool Reader::await_leaves(std::span<btree::KeyFetch> keys, Arrival arrival) {
  // A short commit is quickest with its leaves at hand.
  const bool bypasses_cache =
      arrival == Arrival::await_to_change && keys.size() > btree::ShortBatch::max_mutations;
  if (bypasses_cache && !uncached_rows_) uncached_rows_ = std::make_unique<pool::UncachedRows>();
  if (bypasses_cache) uncached_rows_->begin_list(keys.size());
  const auto await = [&] {
    const io::ExpectedInBatch about_to_commit(keys.size() <= usual_fetched_keys);
    context_.prefetcher().await_keys(keys, io::recent_time() + longest_wait_for_hints,
                                     bypasses_cache ? uncached_rows() : nullptr);
  };
  const auto has_stopped = [](const btree::KeyFetch& key) {
    return key.is_missing && key.leaf == btree::no_hint;
  };
  await();
  const bool was_missing = std::ranges::any_of(keys, &btree::KeyFetch::is_missing);
  std::string unused;
  for (int round = 1; round < most_waits_for_hints; ++round) {
    const auto stopped = std::ranges::find_if(keys, has_stopped);
    if (stopped == keys.end() || !context_.interrupt().check().ok()) break;
    // That wait leaves out pages that come from storage (AR1), as inner ones do after a failover. So one key
    // is read for real. The inner pages of the others have been asked for at the same time.
    const io::Deadline deadline = io::recent_time() + longest_wait_for_hints;
    context_.forest().get(stopped->root, stopped->key, max_lsn, unused, deadline).status().ignore();
    await();
  }
  if (was_missing && keys.size() > usual_fetched_keys)
    context_.prefetcher().await_rest(keys, io::recent_time() + longest_wait_for_hints, uncached_rows());
  return was_missing;
}

void Reader::begin_writing_statement(uint64_t statement) {
  batch_place_.begin_statement(context_.engine().batch_limiter(), statement, context_.interrupt(),
                               [this] { return context_.is_waited_for(); });
}

bool Reader::prefetch(std::span<const TreeKey> keys, Arrival arrival) {
  // Others would queue for our rows while we slept until the turn's batch ran, and a few keys gain less.
  if (context_.has_locked() && keys.size() <= usual_fetched_keys) {
    bool is_missing = false;
    for (const TreeKey& each : keys) is_missing |= prefetch(each.tree, each.key);
    return is_missing;
  }
  const auto is_for_writing = [](const TreeHold& hold) { return hold.mode == TreeMode::write; };
  const bool is_batch = keys.size() >= keys_of_a_limited_batch && arrival != Arrival::leave &&
                        std::ranges::any_of(context_.locker().trees, is_for_writing);
  BatchLimiter& limiter = context_.engine().batch_limiter();
  if (is_batch)
    batch_place_.note_long_list(limiter, context_.interrupt(), [this] { return context_.is_waited_for(); });
  if (io::is_long_work()) {
    batch_place_.leave();
  } else if (is_batch && !context_.has_locked()) {
    batch_place_.enter(limiter, context_.interrupt());
  }
  // One alone has nothing to overlap with.
  const auto leads_on = [](const TreeKey& key) { return key.leads_to.has_value(); };
  if (arrival == Arrival::leave || std::ranges::count_if(keys, leads_on) <= 1)
    return fetch_leaves_of(keys, arrival);
  const bool was_missing = fetch_leaves_of(keys, Arrival::await);
  return fetch_keys_led_to(keys) || was_missing;
}

// The values serve only as hints, so they are read as they are now, and not waited for long.
bool Reader::fetch_keys_led_to(std::span<const TreeKey> keys) {
  std::vector<std::string> values(keys.size());
  std::vector<TreeKey> further;
  const io::Deadline deadline = io::recent_time() + longest_wait_for_hints;
  for (const auto& [tree, key, leads_to] : keys) {
    if (!leads_to || key.size() > max_key_bytes) continue;
    const PageId leaf = context_.take_leaf_hint(context_.locks().name_of(tree, key));
    std::string& value = values[further.size()];
    if (context_.prefetcher().glimpse_value(leaf, make_row_key(key, stored_key_), value, deadline) &&
        tag_of(value) == Tag::whole) {
      further.push_back({*leads_to, payload_of(value)});
    }
  }
  return fetch_leaves_of(further, Arrival::await);
}

bool Reader::fetch_leaves_of(std::span<const TreeKey> keys, Arrival arrival) {
  size_t bytes = 0;
  for (const TreeKey& each : keys) bytes += row_prefix.size() + std::min(each.key.size(), max_key_bytes);
  absl::FixedArray<char, 256> stored_keys(bytes);
  char* next_key = stored_keys.data();
  absl::InlinedVector<btree::KeyFetch, usual_fetched_keys> fetches;
  absl::InlinedVector<std::pair<RowName, size_t>, usual_fetched_keys> in_bases;

  fetches.reserve(keys.size());
  in_bases.reserve(keys.size());

  const HistoryPin pin(*this);  // No lock is held, so this keeps the bases from being destroyed meanwhile.
  for (const auto& [tree_id, key, leads_to] : keys) {
    const Tree* const tree = key.size() > max_key_bytes ? nullptr : context_.find_tree(tree_id);
    if (tree == nullptr) continue;
    const Bytes stored_key(next_key, row_prefix.size() + key.size());
    next_key = copy_bytes(copy_bytes(next_key, row_prefix), key);

    const Stack own(context_.forest(), context_.writes().draft_of(*tree), latest_step);
    for (const Stack::Part& layer : own.parts()) fetches.push_back({layer.root, stored_key});
    const RootId base =
        own.needs_committed() ? tree->lasting_base_at(pin.position()).value_or(no_root) : no_root;
    if (base == no_root) continue;
    in_bases.emplace_back(context_.locks().name_of(tree_id, key), fetches.size());
    fetches.push_back({base, stored_key});
  }
  if (fetches.empty()) return false;

  const std::span<btree::KeyFetch> all(fetches.data(), fetches.size());
  if (arrival == Arrival::leave) context_.prefetcher().fetch_keys(all);
  const bool was_missing = arrival == Arrival::leave ? std::ranges::any_of(all, &btree::KeyFetch::is_missing)
                                                     : await_leaves(all, arrival);
  if (was_missing && all.size() > usual_fetched_keys && arrival != Arrival::leave) {
    if (!fetched_keys_) fetched_keys_ = std::make_unique<FetchedKeys>();
    fetched_keys_->assign(all, {stored_keys.data(), next_key});
  }
  for (const auto& [name, position] : in_bases) {
    context_.locks().preload(name);
    if (fetches[position].leaf != btree::no_hint) context_.leaf_hints().add(name, fetches[position].leaf);
  }
  if (arrival != Arrival::leave && keys.size() <= usual_fetched_keys) {
    // A hot leaf and its latch have been written by other cores meanwhile.
    for (const btree::KeyFetch& fetch : fetches) context_.pool().preload_state_of(fetch.leaf);
    for (const btree::KeyFetch& fetch : fetches) context_.pool().preload_page(fetch.leaf);
  }
  return was_missing;
}

void Reader::fetch_again_from(Bytes stored_key) {
  if (fetched_keys_)
    context_.prefetcher().await_rest(fetched_keys_->from(stored_key), io::now() + longest_wait_for_hints,
                                     uncached_rows());
}

bool Reader::prefetch_scan(TreeId tree, const KeyRange& range, Direction direction) {
  const page::KeySpan keys = make_row_span(range, stored_key_, stored_end_);
  const auto fetch = [&](RootId root) {
    return context_.prefetcher().fetch_start(root, keys, order_of(direction));
  };
  return prefetch_in_each_part(tree, fetch).is_missing;
}

void Reader::list_steps_of_views(std::vector<Step>& steps) const {
  for (const ReadView* view : live_views_) steps.push_back(view->step_);
}

void Reader::end_views_after(Step step) {
  for (; !live_views_.empty() && live_views_.back()->step_ > step; live_views_.pop_back()) {
    live_views_.back()->end();
  }
  update_pin();
}

void Reader::end_transaction() {
  for (ReadView* view : live_views_) view->end();
  live_views_.clear();
  trees_read_.clear();
  if (std::exchange(has_used_caches_, false)) {
    caches_->past_rows.clear();
    caches_->changed_keys.clear();
  }
  erased_keys_.reset();
  fetched_keys_.reset();
  uncached_rows_.reset();
  batch_place_.end();
  past_layouts_.clear();
  snapshot_.reset();
  imported_.reset();
  fixed_position_ = max_lsn;
  has_begun_reading_ = false;
  slot_->unpin();
}

}  // namespace spillway::txn
