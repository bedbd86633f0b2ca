#include "txn/writes/committer.h"

#include <algorithm>

#include "io/tasks/preemption.h"
#include "txn/context/numbered_row.h"
#include "txn/context/outcome_row.h"
#include "txn/reads/folded_rows.h"
#include "txn/writes/commit_batch.h"

namespace spillway::txn {
namespace {

constexpr size_t mutations_of_a_small_commit = 128;
// The log stands still while this much of it, at most, is checked against a read set.
constexpr uint64_t bytes_validated_under_latch = 4 * KiB;
constexpr int max_validation_rounds = 4;
constexpr int max_attempts_to_write = 4;

}  // namespace

Result<Lsn> Committer::place(std::optional<Lsn> validate_since, Locks locks) {
  const std::span<Draft> drafts = context_.writes().drafts();
  const auto is_staged = [](const Draft& draft) { return !draft.layers.empty(); };
  was_staged_ = false;
  if (std::ranges::none_of(drafts, is_staged)) [[likely]] {
    Result<Lsn> placed = attempt(validate_since, locks);
    if (!placed.status().is(Code::too_large)) [[likely]] {
      return placed;
    }
  }
  was_staged_ = true;
  context_.engine().counters().spills.add();
  RETURN_IF_ERROR(context_.writes().spill_for_commit());
  return attempt(validate_since, Locks::stay);
}

Result<Lsn> Committer::attempt(std::optional<Lsn> validate_since, Locks locks) {
  Status planned;
  row_bytes_ = 0;
  size_t rows = 0;
  for (const Draft& draft : context_.writes().drafts()) rows += draft.rows.size();
  Mutations mutations;
  mutations.reserve(rows);
  for (Draft& draft : context_.writes().drafts()) {
    if (!draft.superseded && planned.ok()) planned = plan(draft, mutations);
  }
  for (TreeChange& change : changes_) {
    if (!planned.ok() || change.draft->kind == Draft::Kind::changes) continue;
    planned = context_.engine().folder().withdraw(*change.draft->tree, change.withdrawn_overlays);
  }
  for (Written& written : written_) {
    if (!planned.ok()) break;
    planned = written.tree->back_pressure().wait_before(
        written.commit, written.wait, context_.tail(), context_.interrupt(),
        [this] { return context_.locks().is_waited_for(context_.locker()); });
  }
  if (!changes_.empty()) [[unlikely]] {
    announce_changes(mutations);
  }

  Result<Lsn> placed = planned.ok() ? write(mutations, validate_since, locks) : planned;
  if (!placed.ok()) written_.clear();
  for (const Written& written : written_) written.tree->back_pressure().note(written.commit);
  if (placed.ok()) publish_changes(*placed);
  for (const TreeChange& change : changes_) {
    if (placed.ok()) {
      install(change, *placed);
    } else {
      abandon(change);
    }
  }
  changes_.clear();
  catalog_bytes_.reset();
  return placed;
}

Status Committer::plan(Draft& draft, Mutations& mutations) {
  const Tree& tree = *draft.tree;
  if (draft.kind == Draft::Kind::drop) {
    if (tree.exists()) changes_.push_back({.draft = &draft, .new_base = no_root});
    return {};
  }
  CHECK(draft.layers.size() <= 1);  // K2: a commit stages without marks.
  const TreeMode needed = draft.kind == Draft::Kind::changes ? TreeMode::write : TreeMode::exclusive;
  CHECK(TreeLocks::held(context_.locker(), draft.tree->lock()) >= needed);
  ASSIGN_OR_RETURN(const bool swaps, may_become_base(draft));
  if (swaps) {
    changes_.push_back({.draft = &draft, .new_base = draft.layers.front().root});
    if (draft.numbered_row != nullptr)
      mutations.push_back(draft.numbered_row->mutation_of(changes_.back().new_base));
    return {};
  }

  TreeChange change{.draft = &draft, .new_base = tree.base()};
  if (draft.loaded != no_root) {
    change.new_base = draft.loaded;
  } else if (draft.kind == Draft::Kind::replacement) {
    ASSIGN_OR_RETURN(change.new_base, context_.store().create(io::no_deadline));  // Unbounded: K3.
    change.owns_new_base = true;
  }
  if (!draft.layers.empty()) change.overlay = draft.layers.front().root;
  if (change.new_base != tree.base() || change.overlay != no_root) changes_.push_back(change);
  add_rows(draft, change.new_base, mutations);
  return {};
}

Result<bool> Committer::may_become_base(const Draft& draft) {
  if (draft.layers.empty() || draft.layers.front().has_erasures || draft.loaded != no_root) return false;
  if (draft.kind == Draft::Kind::replacement) return true;
  ASSIGN_OR_RETURN(const bool was_empty, is_empty(*draft.tree));
  if (!was_empty) return false;
  // Only if no other writer is there, and only until the commit has its place, which is the next step.
  const Status locked = context_.locks().lock_tree(context_.locker(), draft.tree->lock(), TreeMode::all_rows,
                                                   LockWait::no_wait, context_.interrupt());
  return locked.ok() ? is_empty(*draft.tree) : false;
}

Result<bool> Committer::is_empty(const Tree& tree) {
  if (!tree.is_settled()) return false;  // An overlay is still being folded into the base.
  btree::RangeReader reader = context_.forest().range_reader();
  reader.start(tree.base(), {}, btree::Order::ascending, max_lsn);
  while (!reader.is_finished()) {
    // Unbounded: K3.
    ASSIGN_OR_RETURN(const std::span<const page::Entry> entries, reader.next(1, io::no_deadline));
    if (!entries.empty()) return false;
  }
  return true;
}

void Committer::add_rows(const Draft& draft, RootId root, Mutations& mutations) {
  BackPressure::Commit commit{.is_staged = !draft.layers.empty()};
  const Draft* const reuses = context_.writes().notes_of(*draft.tree, Draft::Kind::reuses);
  const size_t first = mutations.size();
  for (const DraftRow& row : draft.rows.all()) {
    const Bytes key = row.key();
    if (mutations.size() > mutations_of_a_small_commit) io::preemption_point().ignore();
    if (row.newest == nullptr) continue;
    const Bytes value = row.newest->stored_value();
    ++commit.rows;
    commit.bytes += key.size() + value.size();
    mutations.push_back({.root = root,
                         .key = key,
                         .value = tag_of(value) == Tag::erased ? std::nullopt : std::optional(value),
                         .leaf_hint = row.leaf_hint,
                         .reuses_key = reuses != nullptr && reuses->has_in_memory(key),
                         .prior = row.prior});
  }
  if (draft.numbered_row != nullptr) {
    const btree::Mutation numbered = draft.numbered_row->mutation_of(root);
    mutations.insert(std::ranges::lower_bound(mutations.begin() + first, mutations.end(), numbered.key, {},
                                              &btree::Mutation::key),
                     numbered);
  }
  row_bytes_ += commit.bytes;
  if (draft.tree->back_pressure().concerns(commit)) [[unlikely]] {
    written_.push_back({context_.handle_of(*draft.tree), commit});
  }
}

void Committer::note_erasures(Lsn position) {
  for (const Draft& draft : context_.writes().drafts()) {
    if (!draft.has_erased) continue;
    draft.tree->note_erasure(position);
    Draft* const reuses = context_.writes().notes_of(*draft.tree, Draft::Kind::reuses);
    if (!draft.layers.empty()) draft.tree->note_large_erasure(position);
    for (const DraftRow& row : draft.rows.all()) {
      const Bytes key = row.key();
      if (row.newest == nullptr) continue;
      if (tag_of(row.newest->stored_value()) == Tag::erased ||
          (reuses != nullptr && reuses->has_in_memory(key))) {
        context_.engine().recent_erasures().note(context_.locks().name_of(draft.tree->id(), key), position);
      }
    }
    if (reuses == nullptr) continue;
    for (const Layer& layer : std::exchange(reuses->layers, {})) {
      draft.tree->note_large_erasure(position);
      draft.tree->reused_keys().add(context_.store(), layer.root, position,
                                    context_.engine().snapshots().horizon());
    }
  }
}

// From here on readers ask the catalog, and so agree with the log whatever becomes of the commit.
void Committer::announce_changes(Mutations& mutations) {
  std::ranges::sort(changes_, {}, [](const TreeChange& change) { return change.draft->tree->id(); });
  if (std::ranges::count(changes_, no_root, &TreeChange::new_base) > 0) {
    if (const auto note = context_.engine().catalog().note_for_drops()) mutations.push_back(*note);
  }
  for (const TreeChange& change : changes_) {
    Tree& tree = *change.draft->tree;
    tree.unsettle();
    if (!tree.exists()) context_.engine().catalog().add(context_.handle_of(tree));
    if (change.new_base != tree.base()) {
      if (context_.engine().catalog().is_guarded(tree.id())) context_.forest().guard_tree(change.new_base);
      const Bytes root = catalog_bytes_.copy(context_.engine().catalog().base_value(change.new_base));
      mutations.push_back({catalog_root, catalog_bytes_.copy(base_key(tree.id())),
                           change.new_base == no_root ? std::nullopt : std::optional(root)});
    }
    const size_t first_overlay = mutations.size();
    const auto key_of = [&](RootId overlay) { return catalog_bytes_.copy(overlay_key(tree.id(), overlay)); };
    if (change.overlay != no_root) {
      const Bytes generation = catalog_bytes_.copy(context_.engine().catalog().overlay_value(change.overlay));
      mutations.push_back({catalog_root, key_of(change.overlay), generation});
      context_.engine().doubts().note_overlay(change.overlay, tree.id());
    }
    for (const RootId overlay : change.withdrawn_overlays) {
      mutations.push_back({catalog_root, key_of(overlay), std::nullopt});
    }
    std::ranges::sort(std::span(mutations).subspan(first_overlay), {}, &btree::Mutation::key);
  }
}

Result<Lsn> Committer::place_outcome_alone() {
  if (outcome_row_ == nullptr) return no_lsn;
  ASSIGN_OR_RETURN(const btree::Mutation outcome, outcome_row_->make_mutation(context_.forest()));
  return context_.store().write({&outcome, 1}, io::no_deadline);  // Unbounded: K3.
}

Result<Lsn> Committer::write(Mutations& mutations, std::optional<Lsn> validate_since, Locks locks) {
  if (outcome_row_ != nullptr && !mutations.empty()) {  // K4.
    ASSIGN_OR_RETURN(const btree::Mutation outcome, outcome_row_->make_mutation(context_.forest()));
    // The last place is for the hottest row (SB3 in btree/short_batch.h).
    mutations.insert(mutations.begin(), outcome);
  }
  if (context_.reads().empty()) validate_since.reset();
  if (locks == Locks::may_go && !validate_since && changes_.empty() && !mutations.empty()) [[likely]] {
    const Lsn end = try_to_commit_in_batch(context_, mutations, [this](Lsn at) { note_erasures(at); });
    if (end != no_lsn) return end;
  }
  if (outcome_row_ != nullptr) outcome_row_->forget_leaf();
  ASSIGN_OR_RETURN(const Lsn end, validate_and_write(mutations, validate_since));
  note_erasures(end);
  return end;
}

Result<Lsn> Committer::validate_and_write(std::span<const btree::Mutation> mutations,
                                          std::optional<Lsn> validate_since) {
  Engine& engine = context_.engine();
  ReadSet& reads = context_.reads();
  if (mutations.empty()) return no_lsn;
  if (!validate_since) return engine.store().write(mutations, io::no_deadline);  // Unbounded: K3.

  Lsn validated = *validate_since;
  const auto validate_until = [&](btree::History& history, Lsn end,
                                  std::optional<ReadSet::IsNoChange> is_no_change = {}) {
    const Status status = reads.validate(history, std::exchange(validated, end), end, is_no_change);
    return status.is(Code::conflict) ? context_.conflict(status.message()) : status;
  };
  reads.prepare();
  // Whatever is logged while the commit waits for a leaf would have to be checked under the latch.
  if (mutations.size() <= mutations_of_a_small_commit) {
    RETURN_IF_ERROR(engine.forest().make_room(mutations, io::no_deadline));  // Unbounded: K3.
  }
  SeenFolds folds(context_, *validate_since);
  uint64_t bytes_left_for_latch = bytes_validated_under_latch;
  // The log since the snapshot grows with the number of clients, and the read set does not.
  if (const Lsn end = engine.tail().end(); reads.is_plainly_unchanged(engine.forest(), validated)) {
    validated = end;
  } else {
    ASSIGN_OR_RETURN(const bool has_folds, folds.exist());
    if (has_folds) bytes_left_for_latch = 0;  // There, no page can be read to tell a fold from a change.
  }
  const auto is_fold = [&](RootId root, Bytes key) { return folds.explain(root, key); };
  btree::TailHistory recent(engine.tail());
  const auto validate_the_rest = [&](Lsn end) { return validate_until(recent, end); };
  // While the write waits, others may log more than the tail holds. The history still has that.
  for (int attempt = 0; attempt < max_attempts_to_write; ++attempt) {
    for (int round = 0; round < max_validation_rounds; ++round) {
      if (engine.tail().end() - validated <= bytes_left_for_latch) break;
      RETURN_IF_ERROR(validate_until(engine.history(), engine.tail().end(), is_fold));
    }
    const Lsn validated_before = validated;
    // Unbounded: K3.
    Result<Lsn> end = engine.store().write(mutations, io::no_deadline, btree::Validator(validate_the_rest));
    if (!end.status().is(Code::snapshot_too_old)) return end;
    validated = validated_before;
  }
  return context_.conflict("concurrent transactions wrote faster than this one could be checked");
}

// Before any of them is installed, so that nobody sees one without depending on the commit.
void Committer::publish_changes(Lsn position) {
  for (const TreeChange& change : changes_) {
    context_.engine().publish(position, *change.draft->tree);
    if (change.new_base == no_root) context_.engine().note_drop(position);
  }
}

void Committer::install(const TreeChange& change, Lsn position) {
  // A layer that becomes the base is folded nowhere, and its leaves may come as slices like any table's.
  const Draft& draft = *change.draft;
  if (!draft.layers.empty() && draft.layers.front().root == change.new_base &&
      !context_.engine().catalog().is_guarded(draft.tree->id())) {
    context_.forest().stop_guarding_tree(change.new_base);
  }
  Engine& engine = context_.engine();
  Tree& tree = *change.draft->tree;
  if (change.new_base != no_root) {  // The catalog owns these trees now.
    change.draft->layers.clear();
    change.draft->loaded = no_root;
  }
  if (!tree.exists()) {
    tree.set_creation(position);
  } else if (draft.kind == Draft::Kind::replacement) {
    tree.set_truncation(position);
  }
  if (const RootId old_base = tree.base(); old_base != change.new_base) {
    tree.set_base(change.new_base);
    if (old_base != no_root) engine.store().discard(old_base, position);
  }
  for (const RootId overlay : change.withdrawn_overlays) {
    engine.store().discard(overlay, position);
    tree.settle(position);
  }
  if (change.overlay != no_root) {
    overlaid_trees_.push_back(context_.handle_of(tree));
    Overlay overlay{overlaid_trees_.back(), change.overlay};
    if (change.draft->holds_row_locks()) overlay.keys = std::move(change.draft->spilled_keys);
    engine.folder().start(std::move(overlay));
  } else {
    tree.settle(position);
  }
  if (!tree.exists()) dropped_trees_.push_back(tree.id());
}

void Committer::abandon(const TreeChange& change) {
  Tree& tree = *change.draft->tree;
  if (change.owns_new_base) context_.store().discard(change.new_base);
  for (const RootId overlay : change.withdrawn_overlays) {
    context_.engine().folder().start({context_.handle_of(tree), overlay});
  }
  tree.settle(no_lsn);
  if (!tree.exists()) context_.engine().catalog().remove(tree.id());
}

void Committer::forget_dropped_trees() {
  for (const TreeId tree : dropped_trees_) context_.engine().catalog().remove(tree);
  dropped_trees_.clear();
}

void Committer::yield_to_builds() {
  for (const Written& written : written_) {
    written.tree->back_pressure().wait_after(written.commit, written.wait, context_.tail(),
                                             context_.interrupt());
  }
  written_.clear();
}

void Committer::await_folds() {
  if (overlaid_trees_.empty()) [[likely]] {
    return;
  }
  Engine& engine = context_.engine();
  for (const TreeHandle& tree : std::exchange(overlaid_trees_, {})) {
    if (!engine.folder().await(*tree, context_.interrupt()).ok()) return;
  }
  // Otherwise the next transaction could take the folding for a concurrent change.
  context_.gate().depend_on(engine.tail().end());
}

}  // namespace spillway::txn
