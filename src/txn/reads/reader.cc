#include "txn/reads/reader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/check.h"
#include "btree/access/prefetcher.h"
#include "txn/reads/scan.h"

namespace spillway::txn {
namespace {

constexpr size_t idle_scans_kept = 2;

}  // namespace

Reader::Reader(Context& context)
    : context_(context),
      slot_(context.engine().snapshots().new_slot()),
      past_(context.engine().forest(), context.engine().memory(), context.engine().cache_space()),
      changed_keys_(context.engine().forest(), context.engine().memory()) {}

Reader::~Reader() = default;

Lsn Reader::new_snapshot(Lsn durable) const {
  return context_.has_locked() || context_.gate().dependency() > durable ? context_.tail().end() : durable;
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
  view->pinned_ = slot_->pin(tail);
  const bool is_read_committed = context_.options().isolation == Isolation::read_committed;
  view->position_ = is_read_committed ? new_snapshot(view->pinned_) : transaction_snapshot();
  if (freshness == Freshness::latest) view->position_ = tail.end();
  CHECK(view->position_ >= view->pinned_ || snapshot_);  // D2.
  view->reader_ = this;
  view->step_ = context_.writes().step();
  view->references_ = 1;
  view->is_live_ = true;
  live_views_.push_back(view);
  has_begun_reading_ = true;
  return view;
}

void Reader::release(ReadView* view) {
  CHECK(view->references_ > 0);
  if (--view->references_ > 0) return;
  if (view->is_live_) {
    std::erase(live_views_, view);
    update_pin();
  }
  idle_views_.emplace_back(view);
}

void Reader::update_pin() {
  if (!snapshot_) slot_->advance(live_views_.empty() ? max_lsn : live_views_.front()->pinned_);
}

Result<Tree*> Reader::enter(const ReadView& view, TreeId tree) {
  if (!view.is_live_) [[unlikely]] {
    return error(Code::invalid_argument, "the view or cursor has outlived its transaction or savepoint");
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
  // A large commit changes rows by changing the catalog.
  if (std::ranges::find(trees_read_, tree.id()) == trees_read_.end()) {
    trees_read_.push_back(tree.id());
    context_.reads().add(catalog_root, {base_key(tree.id()), end_of_entries(tree.id())});
  }
  return &context_.reads();
}

Result<bool> Reader::get_durable(TreeId tree_id, Bytes key, std::string& value) {
  ASSIGN_OR_RETURN(const Tree* const tree, context_.use_tree(tree_id, TreeMode::read));
  Engine& engine = context_.engine();
  const Lsn durable = slot_->pin(engine.tail());
  const absl::Cleanup unpin = [this] { update_pin(); };
  ASSIGN_OR_RETURN(const Layout layout, engine.catalog().layout_at(*tree, durable, context_.deadline()));
  if (layout.base == no_root || key.size() > max_key_bytes) return false;
  Stack stack(engine.forest(), nullptr, latest_step);
  stack.add_committed(layout, durable);
  const Bytes stored_key = make_row_key(key, stored_key_);
  ASSIGN_OR_RETURN(const Found found, stack.find(stored_key, value, context_.deadline()));
  if (found.exists) RETURN_IF_ERROR(stack.unpack(key_of_row(stored_key), value, context_.deadline()));
  return found.exists;
}

Result<bool> Reader::get(const ReadView& view, TreeId tree_id, Bytes key, std::string& value) {
  ASSIGN_OR_RETURN(const Tree* const tree, enter(view, tree_id));
  if (key.size() > max_key_bytes) return false;
  ASSIGN_OR_RETURN(const Stack stack, stack_of(view, *tree));
  const Bytes stored_key = make_row_key(key, stored_key_);
  const PageId leaf = context_.leaf_hints().take(context_.locks().name_of(tree_id, key));
  ASSIGN_OR_RETURN(const Found found, stack.find(stored_key, value, context_.deadline(), leaf, &past_));
  context_.gate().depend_on(found.depends_on);
  if (ReadSet* reads = found.is_own ? nullptr : read_set_for(*tree, stack)) {
    reads->add_key(stack.base(), stored_key);
  }
  if (found.exists) RETURN_IF_ERROR(stack.unpack(key_of_row(stored_key), value, context_.deadline()));
  return found.exists;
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
  const RowName name = context_.locks().name_of(tree, key);
  context_.locks().preload(name);
  make_row_key(key, stored_key_);
  const auto [leaf, is_missing] = prefetch_in_each_part(
      tree, [&](RootId root) { return context_.prefetcher().fetch_key(root, stored_key_); });
  if (leaf != btree::no_hint) context_.leaf_hints().add(name, leaf);
  return is_missing;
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
    live_views_.back()->is_live_ = false;
  }
  update_pin();
}

void Reader::end_transaction() {
  for (ReadView* view : live_views_) view->is_live_ = false;
  live_views_.clear();
  trees_read_.clear();
  past_.clear();
  changed_keys_.clear();
  past_layouts_.clear();
  snapshot_.reset();
  has_begun_reading_ = false;
  slot_->unpin();
}

}  // namespace spillway::txn
