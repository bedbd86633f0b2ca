#include "txn/context/write_set.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "base/preload.h"
#include "io/tasks/preemption.h"
#include "txn/context/staging.h"

namespace spillway::txn {
namespace {

constexpr int32_t steps_to_free_a_block = 2000;
constexpr uint64_t steps_of_a_short_transaction = 4;

}  // namespace

Workspace& WriteSet::workspace() {
  if (workspace_ == nullptr) {
    workspace_ = Workspace::borrow();
    // It stays until release_buffers(), so that the next transactions need not touch the account.
    if (workspace_charge_.bytes() == 0) workspace_charge_.resize(sizeof(Workspace));
  }
  return *workspace_;
}

char* WriteSet::allocate(size_t bytes) {
  char* piece = workspace().try_allocate(bytes);
  if (piece == nullptr) {
    piece = memory_.allocate(bytes);
    // The next row's lock would otherwise wait for this row's bytes to reach memory that has long been cold.
    constexpr size_t bytes_ahead = 1 * KiB;
    preload(piece + bytes_ahead, std::min(bytes, bytes_ahead));
  }
  // Abseil poisons the empty slots of a map's nodes, and those are dropped without being destroyed.
  ASAN_UNPOISON_MEMORY_REGION(piece, bytes);
  return piece;
}

Draft WriteSet::new_draft(Tree& tree, Draft::Kind kind) {
  return {.tree = &tree, .kind = kind, .first_step = next_step(), .rows = DraftRows(&map_nodes_)};
}

Draft& WriteSet::begin_draft(Tree& tree, Draft::Kind kind) {
  if (Draft* previous = current_draft(tree)) previous->superseded = true;
  return workspace().drafts().emplace_back(new_draft(tree, kind));
}

void WriteSet::write(Tree& tree, Bytes stored_key, Bytes payload, Tag tag, PageId leaf_hint,
                     const btree::Prior* prior) {
  Draft* draft = current_draft(tree);
  if (draft == nullptr) draft = &begin_draft(tree, Draft::Kind::changes);
  CHECK(draft->kind != Draft::Kind::drop);
  draft->has_erased |= tag == Tag::erased;
  add_version(*draft, stored_key, payload, tag, leaf_hint, prior);
}

void WriteSet::note_reused_key(Tree& tree, Bytes stored_key) {
  // Nobody waits for a row of a tree that is being replaced.
  if (current_draft(tree)->kind == Draft::Kind::changes) note(tree, Draft::Kind::reuses, stored_key);
}

void WriteSet::note(Tree& tree, Draft::Kind kind, Bytes stored_key) {
  Draft* notes = notes_of(tree, kind);
  if (notes == nullptr) notes = &notes_.emplace_back(new_draft(tree, kind));
  add_version(*notes, stored_key, {}, Tag::whole, btree::no_hint, nullptr);
}

Draft* WriteSet::notes_of(const Tree& tree, Draft::Kind kind) {
  const auto found = std::ranges::find_if(
      notes_, [&](const Draft& notes) { return notes.tree == &tree && notes.kind == kind; });
  return found == notes_.end() ? nullptr : &*found;
}

std::vector<const Draft*> WriteSet::spilled_drafts_with_locks() const {
  std::vector<const Draft*> found;
  for (const std::span<const Draft> some : {std::span<const Draft>(drafts()), std::span(notes_)}) {
    for (const Draft& draft : some) {
      if (draft.holds_row_locks() && !draft.layers.empty()) found.push_back(&draft);
    }
  }
  return found;
}

// The leaves of a payment are still there when it commits. A transaction that will spill has no use for
// priors.
bool WriteSet::wants_old_values(bool lacks_leaf) const {
  const bool is_long =
      !empty() && raw(step_) - raw(drafts().front().first_step) >= steps_of_a_short_transaction;
  return (is_long || lacks_leaf) && memory_bytes() <= limit_bytes_ / 2;
}

const btree::Prior* WriteSet::keep(const btree::Prior& prior) {
  static constexpr btree::Prior presumed_absent;
  if (prior.is_presumed() && !prior.value) return &presumed_absent;
  char* const place = allocate(sizeof prior + prior.value.value_or("").size());
  auto* const kept = new (place) btree::Prior{.read_in = prior.read_in};
  if (prior.value) kept->value = Bytes(place + sizeof prior, copy_bytes(place + sizeof prior, *prior.value));
  return kept;
}

void WriteSet::add_version(Draft& draft, Bytes stored_key, Bytes payload, Tag tag, PageId leaf_hint,
                           const btree::Prior* prior) {
  DraftRow& row = draft.rows.find_or_add(stored_key);
  if (row.newest == nullptr) {
    row.leaf_hint = leaf_hint;
    row.prior = prior != nullptr && draft.layers.empty() ? keep(*prior) : nullptr;
  }
  const size_t size = payload.size() + sizeof tag;
  char* const version = allocate(sizeof(Version) + size);
  row.newest = new (version) Version{.older = row.newest, .step = next_step(), .size = size};
  *copy_bytes(version + sizeof(Version), payload) = raw(tag);
  if (keeps_undo_) undo_.push_back(&row);
  share_.resize(memory_bytes());
}

Step WriteSet::prepare_for_rollback() {
  keeps_undo_ = true;
  return step_;
}

bool WriteSet::roll_back_to(Step step) {
  CHECK(keeps_undo_ && step <= step_);
  for (; !undo_.empty() && undo_.back()->newest->step > step; undo_.pop_back()) {
    undo_.back()->newest = undo_.back()->newest->older;
  }
  bool has_dropped = false;
  for (const std::span<Draft> some : all_drafts()) {
    for (Draft& draft : some) has_dropped |= drop_layers_after(draft, step);
  }
  while (!empty() && drafts().back().first_step > step) {
    const Tree& tree = *drafts().back().tree;
    forget_rows(drafts().back());
    workspace_->drafts().pop_back();
    if (Draft* previous = current_draft(tree)) previous->superseded = false;
  }
  return has_dropped;
}

bool WriteSet::drop_layers_after(Draft& draft, Step step) {
  const size_t layers = draft.layers.size();
  for (; !draft.layers.empty() && draft.layers.back().first_step > step; draft.layers.pop_back()) {
    store_.discard(draft.layers.back().root);
  }
  if (draft.loaded != no_root && draft.first_step > step)
    store_.discard(std::exchange(draft.loaded, no_root));
  return draft.layers.size() < layers;
}

// The nodes go with the allocator's blocks. To visit them all, as clear() does, would stall the worker.
void WriteSet::forget_rows(Draft& draft) { std::construct_at(&draft.rows, &map_nodes_); }

void WriteSet::clear() {
  keeps_undo_ = false;
  if (workspace_ == nullptr) return;  // Nothing has been written or noted.
  free_memory();
  for (const std::span<Draft> some : all_drafts()) {
    for (Draft& draft : some) drop_layers_after(draft, Step{0});
  }
  notes_.clear();
  workspace_.reset();
}

void WriteSet::release_buffers() {
  CHECK(workspace_ == nullptr);
  memory_.release();
  workspace_charge_.resize(0);  // Or 10,000 connections would pay for the few hundred that are lent.
}

void WriteSet::free_memory() {
  for (const std::span<Draft> some : all_drafts()) {
    for (Draft& draft : some) forget_rows(draft);
  }
  undo_ = std::vector<DraftRow*>();
  if (workspace_ != nullptr) workspace_->free_bytes();
  if (memory_.used_bytes() > 0) memory_.reset([] { io::preemption_point(steps_to_free_a_block).ignore(); });
  share_.resize(0);
}

Status WriteSet::spill(std::span<const Step> marks, const Interrupt& interrupt) {
  ++spill_count_;
  for (const std::span<Draft> some : all_drafts()) {
    for (Draft& draft : some) RETURN_IF_ERROR(stage(draft, marks, store_, interrupt));
  }
  free_memory();
  return {};
}

Status WriteSet::spill_for_commit() {
  // A commit takes no heed of the statement's limits. Its waits are bounded by the layers below.
  const Interrupt never;
  ++spill_count_;
  for (Draft& draft : drafts()) RETURN_IF_ERROR(stage(draft, {}, store_, never));
  for (Draft& notes : notes_) {
    if (notes.kind == Draft::Kind::reuses) RETURN_IF_ERROR(stage(notes, {}, store_, never));
  }
  free_memory();
  return {};
}

}  // namespace spillway::txn
