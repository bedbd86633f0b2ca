#include "btree/forest.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <mutex>

#include "base/page_reads.h"
#include "btree/access/node.h"
#include "btree/access/split_keys.h"
#include "btree/batch_writer.h"
#include "btree/short_batch.h"
#include "btree/structure/lifecycle.h"
#include "btree/verifier.h"
#include "pool/misses/uncached_rows.h"

namespace spillway::btree {
namespace {

constexpr size_t max_plain_leaves = 4;

Destination destination_of(RootId root, Bytes key, PageId hint = no_hint) {
  return {.root = root, .key = key, .need = pool::Need::key(key), .hint = hint};
}

Result<size_t> for_each_edit_of_key(History& history, Lsn position, Lsn version, Bytes key,
                                    absl::FunctionRef<void(const page::Edit&)> visit,
                                    EditGaps* gaps = nullptr) {
  if (version < position) return size_t{0};
  const std::string next_key = std::string(key) + '\0';
  return for_each_edit_since(history, position, version, {key, next_key}, visit, Order::ascending, gaps);
}

}  // namespace

struct Forest::Parts {
  Parts(io::Environment& environment, pool::BufferPool& pool, log::Tail& tail, History& history)
      : history(history),
        workshop(pool, tail),
        splitter(workshop),
        early_splitter(environment, workshop, splitter),
        merger(environment, workshop) {}

  History& history;
  Workshop workshop;
  Splitter splitter;
  EarlySplitter early_splitter;
  Merger merger;
  VerifyProgress verify_progress;
  Latch latch;
  absl::flat_hash_map<RootId, page::Generation> generations;
};

Forest::Forest(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}
Forest::~Forest() = default;

Result<std::unique_ptr<Forest>> Forest::open(io::Environment& environment, pool::BufferPool& pool,
                                             log::Tail& tail, History& history, io::Deadline deadline) {
  auto parts = std::make_unique<Parts>(environment, pool, tail, history);
  RETURN_IF_ERROR(parts->workshop.allocator.open(first_root, deadline));
  return std::unique_ptr<Forest>(new Forest(std::move(parts)));
}

Result<Lookup> Forest::get(RootId root, Bytes key, Lsn position, std::string& value, io::Deadline deadline,
                           PageId leaf_hint, EditGaps* gaps) {
  ASSIGN_OR_RETURN(pool::SharedPage leaf,
                   parts_->workshop.navigator.find(destination_of(root, key, leaf_hint), deadline));
  const std::optional<Bytes> latest = leaf->find(key);
  Lookup lookup{.found = latest.has_value(),
                .leaf = leaf->id(),
                .leaf_version = leaf->lsn(),
                .leaf_free_bytes = leaf->free_bytes()};
  if (latest) value = *latest;
  leaf.release();
  Lsn version = lookup.leaf_version;
  if (version < position) [[likely]] {
    return lookup;
  }
  const LeafQuery query{.root = root, .key = key, .position = position, .version = version};
  if (const auto earlier = find_earlier_leaf(parts_->workshop.navigator, parts_->history, query, deadline)) {
    const std::optional<Bytes> earlier_value = earlier->find(key);
    lookup.found = earlier_value.has_value();
    if (earlier_value) value = *earlier_value;
    version = earlier->lsn();
  }
  bool is_undone = true;
  ASSIGN_OR_RETURN(lookup.edits_passed,
                   for_each_edit_of_key(
                       parts_->history, position, version, key,
                       [&](const page::Edit& edit) { is_undone &= undo(edit, lookup.found, value); }, gaps));
  if (!is_undone) return contradicts_log(root);
  return lookup;
}

std::optional<Lookup> Forest::get(pool::UncachedRow& row, Lsn position, std::string& value) {
  row.preload_successors();
  if (!row.has_come()) return std::nullopt;
  Lookup lookup{row.value.has_value(), row.leaf, row.version, row.leaf_free_bytes};
  if (row.value) value = *row.value;
  bool holds = true;
  if (position <= row.version) {
    const auto go_back = [&](const page::Edit& edit) { holds &= undo(edit, lookup.found, value); };
    if (!for_each_edit_of_key(parts_->history, position, row.version, row.key, go_back, nullptr).ok())
      holds = false;
  } else {  // UR1.
    const std::optional<pool::LeafState> leaf =
        parts_->workshop.pool.state_of(row.leaf, {row.root, row.version + 1});
    if (!leaf) return std::nullopt;
    lookup.leaf_version = leaf->version;
    if (leaf->version != row.version) [[unlikely]] {
      TailHistory recent(parts_->workshop.tail);
      const auto give_up = [&](const page::Edit&) { holds = false; };
      if (!for_each_edit_of_key(recent, row.version + 1, leaf->version, row.key, give_up, nullptr).ok())
        holds = false;
    }
  }
  if (!holds) return std::nullopt;
  PageReads& reads = PageReads::current();
  ++(std::exchange(row.is_counted, true) ? reads.local_hits : reads.remote_reads);
  return lookup;
}

Result<bool> Forest::has_changed_since(RootId root, Bytes key, Lsn position, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const Lsn last, last_change_since(root, key, position, deadline));
  return last != no_lsn;
}

Result<Lsn> Forest::last_change_since(RootId root, Bytes key, Lsn position, io::Deadline deadline,
                                      PageId leaf_hint, Lookup* walk, Changes changes, EditGaps* gaps) {
  ASSIGN_OR_RETURN(pool::SharedPage leaf,
                   parts_->workshop.navigator.find(destination_of(root, key, leaf_hint), deadline));
  const Lsn version = leaf->lsn();
  const PageId leaf_id = leaf->id();
  leaf.release();
  Lsn last = no_lsn;
  const auto note_change = [&](const page::Edit& edit) {
    if (is_among(edit, changes)) last = std::max(last, edit.lsn);
  };
  ASSIGN_OR_RETURN(const size_t edits,
                   for_each_edit_of_key(parts_->history, position, version, key, note_change, gaps));
  if (walk != nullptr) *walk = {.leaf = leaf_id, .edits_passed = edits};
  return last;
}

Result<Lsn> Forest::for_each_edit_near(RootId root, Bytes key, std::string& lower, std::string& upper,
                                       Lsn position, absl::FunctionRef<void(const page::Edit&)> visit,
                                       io::Deadline deadline, EditGaps* gaps) {
  ASSIGN_OR_RETURN(pool::SharedPage leaf,
                   parts_->workshop.navigator.find({.root = root, .key = key}, deadline));
  const Lsn version = leaf->lsn();
  const page::KeySpan keys = leaf->fences().intersection({lower, upper});
  lower = keys.lower;
  upper = keys.upper;
  leaf.release();
  RETURN_IF_ERROR(
      for_each_edit_since(parts_->history, position, version, {lower, upper}, visit, Order::ascending, gaps)
          .status());
  return std::max(version, position);
}

bool Forest::is_history_on_disk(Lsn position) const { return parts_->history.is_on_disk(position); }

bool Forest::is_plainly_unchanged(RootId root, page::KeySpan keys, Lsn position) {
  std::string lower(keys.lower);
  std::string upper;
  for (size_t leaves = 0; leaves < max_plain_leaves; ++leaves) {
    const Glimpse found = parts_->workshop.navigator.peek(root, lower, Order::ascending, &upper);
    // Had a split or a merge got in between, it would have changed the version too.
    if (!found.is_leaf || parts_->workshop.pool.version_of(found.page).value_or(max_lsn) >= position) {
      return false;
    }
    if (upper.empty() || !keys.is_below_upper(upper)) return true;
    lower.swap(upper);
  }
  return false;
}

Result<std::vector<std::string>> Forest::split_keys(RootId root, page::KeySpan keys, size_t ranges,
                                                    io::Deadline deadline) {
  return find_split_keys(parts_->workshop.navigator, root, keys, ranges, deadline);
}

Result<std::string> Forest::for_each_sibling_leaf(RootId root, page::KeySpan keys, io::Deadline deadline,
                                                  absl::FunctionRef<void(Bytes, PageId)> visit) {
  return btree::for_each_sibling_leaf(parts_->workshop.navigator, root, keys, deadline, visit);
}

RangeReader Forest::range_reader() { return {parts_->workshop.navigator, parts_->history}; }

Prefetcher& Forest::prefetcher() { return parts_->workshop.prefetcher; }

Result<Lsn> Forest::apply(std::span<const Mutation> mutations, io::Deadline deadline) {
  return BatchWriter(parts_->workshop, parts_->splitter, {parts_->early_splitter, parts_->merger}, deadline)
      .commit(mutations, nullptr);
}

Result<Lsn> Forest::apply(std::span<const Mutation> mutations, io::Deadline deadline, Validator validator) {
  return BatchWriter(parts_->workshop, parts_->splitter, {parts_->early_splitter, parts_->merger}, deadline)
      .commit(mutations, &validator);
}

void Forest::try_to_apply(std::span<ShortBatch* const> batches) {
  CHECK_OK(try_short_batches(parts_->workshop, {parts_->early_splitter, parts_->merger}, batches, nullptr));
}

Status Forest::make_room(std::span<const Mutation> mutations, io::Deadline deadline) {
  return BatchPlan(parts_->workshop, parts_->splitter, deadline).make(mutations);
}

Workshop& Forest::workshop() { return parts_->workshop; }

Result<RootId> Forest::create_tree(io::Deadline deadline, page::Confidential confidential) {
  ASSIGN_OR_RETURN(const TreeName tree, plant_tree(parts_->workshop, deadline, confidential));
  if (confidential == page::Confidential::yes) parts_->workshop.pool.withhold(page_of(tree.root));
  const std::lock_guard guard(parts_->latch);
  parts_->generations[tree.root] = tree.generation;
  return tree.root;
}

page::Generation Forest::generation_of(RootId root) const {
  const std::lock_guard guard(parts_->latch);
  return parts_->generations.at(root);
}

Status Forest::destroy_tree(RootId root, io::Deadline deadline) {
  CHECK(root != first_root);
  RETURN_IF_ERROR(parts_->early_splitter.forget(root, deadline));
  RETURN_IF_ERROR(parts_->merger.forget(root, deadline));
  parts_->workshop.pool.stop_guarding_tree(root,
                                           /*lives_on=*/false);  // Before another tree can get that root.
  {
    const std::lock_guard guard(parts_->latch);
    parts_->generations.erase(root);
  }
  RETURN_IF_ERROR(parts_->workshop.destruction.lock_until(deadline));
  const std::lock_guard alone(parts_->workshop.destruction, std::adopt_lock);
  return fell_tree(parts_->workshop, root, deadline);
}

Status Forest::withhold_tree(RootId root, io::Deadline deadline) {
  return withhold_pages(parts_->workshop, root, deadline);
}

bool Forest::is_withheld(RootId root) const { return parts_->workshop.pool.is_withheld(page_of(root)); }

void Forest::guard_tree(RootId root) { parts_->workshop.pool.guard_tree(root); }

void Forest::stop_guarding_tree(RootId root) {
  parts_->workshop.pool.stop_guarding_tree(root, /*lives_on=*/true);
}

Result<std::vector<RootId>> Forest::list_trees(io::Deadline deadline) {
  std::vector<RootId> roots;
  RETURN_IF_ERROR(parts_->workshop.allocator.for_each_used_page(deadline, [&roots](PageId id, Use use) {
    if (use != Use::part && !Allocator::is_own_page(id))
      roots.push_back(RootId{static_cast<uint32_t>(raw(id))});
  }));
  return roots;
}

Result<TreeSummary> Forest::verify(io::Deadline deadline) {
  return verify_all_trees(parts_->workshop, parts_->verify_progress, deadline);
}

Result<uint64_t> Forest::count_pages(RootId root, io::Deadline deadline, size_t sample_nodes) {
  return btree::count_pages(parts_->workshop.pool, root, sample_nodes, deadline);
}

uint64_t Forest::allocated_pages() const { return parts_->workshop.allocator.used_pages(); }

uint64_t Forest::read_allocated_pages() {
  const Result<pool::SharedPage> page = parts_->workshop.navigator.latch(
      Allocator::totals_page, pool::Need::whole(), io::after(std::chrono::seconds(1)));
  const Result<Allocator::Totals> totals = page.ok() ? Allocator::totals_in(**page) : page.status();
  return totals.ok() ? totals->used_pages : allocated_pages();
}

void Forest::report(MetricsVisitor& visitor) const {
  visitor.counter("node_splits_total", "B+tree nodes that were split", parts_->splitter.splits());
  visitor.counter("node_merges_total", "B+tree nodes that were merged", parts_->merger.merges());
  visitor.counter("replanned_commits_total",
                  "Times that a commit found its leaves changed, and planned again",
                  parts_->workshop.lost_plans.value());
  visitor.counter("short_batches_total", "Commits that went straight to their leaves and into the log",
                  parts_->workshop.short_batches.value());
  visitor.counter("node_misfits_total", "Searches that failed because a B+tree node does not fit its parent",
                  parts_->workshop.navigator.misfits());
  visitor.counter("verified_pages_total", "B+tree nodes that verify has checked",
                  parts_->verify_progress.walked_pages.value());
  visitor.counter("outlined_pages_total", "Pages that the stores have checked for verify",
                  parts_->verify_progress.outlined_pages.value());
}

}  // namespace spillway::btree
