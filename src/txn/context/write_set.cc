#include "txn/context/write_set.h"

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "io/tasks/preemption.h"
#include "txn/context/staging.h"
#include "txn/trees/reused_keys.h"

namespace spillway::txn {
namespace {

constexpr int32_t steps_to_free_a_block = 2000;

void forget_reuses_after(ReuseNotes& notes, Step step) {
  if (notes.last <= step) return;
  notes.last = step;
  if (notes.unnamed_from > step) notes.unnamed_from = latest_step;
  std::erase_if(notes.keys, [&](const auto& note) { return note.second > step; });
  notes.bytes = 0;
  for (const auto& [key, first] : notes.keys) notes.bytes += ReusedKeys::bytes_for(key);
}

}  // namespace

const Draft* WriteSet::draft_of(const Tree& tree, Step step) const {
  for (auto draft = drafts_.rbegin(); draft != drafts_.rend(); ++draft) {
    if (draft->tree == &tree && draft->first_step <= step) return &*draft;
  }
  return nullptr;
}

Draft WriteSet::new_draft(Tree& tree, Draft::Kind kind) {
  return {.tree = &tree, .kind = kind, .first_step = next_step(), .rows = Draft::Rows(&map_nodes_)};
}

Draft& WriteSet::begin_draft(Tree& tree, Draft::Kind kind) {
  if (Draft* previous = current_draft(tree)) previous->superseded = true;
  return drafts_.emplace_back(new_draft(tree, kind));
}

void WriteSet::write(Tree& tree, Bytes stored_key, Bytes payload, Tag tag, PageId leaf_hint) {
  Draft* draft = current_draft(tree);
  if (draft == nullptr) draft = &begin_draft(tree, Draft::Kind::changes);
  CHECK(draft->kind != Draft::Kind::drop);
  draft->has_erased |= tag == Tag::erased;
  add_version(*draft, stored_key, payload, tag, leaf_hint);
}

void WriteSet::note_reused_key(const Tree& tree, Bytes stored_key) {
  Draft& draft = *current_draft(tree);
  ReuseNotes& notes = draft.reuses;
  // Nobody waits for a row of a tree that is being replaced.
  if (draft.kind != Draft::Kind::changes || !notes.names_all() || notes.keys.contains(stored_key)) return;
  notes.last = next_step();
  notes.keys.emplace(stored_key, notes.last);
  notes.bytes += ReusedKeys::bytes_for(stored_key);

  size_t all_bytes = 0;
  for (const Draft& each : drafts_) all_bytes += each.reuses.bytes;
  if (all_bytes < ReusedKeys::generation_bytes) return;
  for (const auto& [key, first] : notes.keys) notes.unnamed_from = std::min(notes.unnamed_from, first);
  notes.keys.clear();
  notes.bytes = 0;
}

void WriteSet::note_lock(Tree& tree, Bytes stored_key) {
  const auto known = std::ranges::find(lock_notes_, &tree, &Draft::tree);
  Draft& notes =
      known != lock_notes_.end() ? *known : lock_notes_.emplace_back(new_draft(tree, Draft::Kind::locks));
  add_version(notes, stored_key, {}, Tag::whole, btree::no_hint);
}

std::vector<const Draft*> WriteSet::spilled_drafts_with_locks() const {
  std::vector<const Draft*> found;
  for (const auto* drafts : {&drafts_, &lock_notes_}) {
    for (const Draft& draft : *drafts) {
      if (draft.holds_row_locks() && !draft.layers.empty()) found.push_back(&draft);
    }
  }
  return found;
}

void WriteSet::add_version(Draft& draft, Bytes stored_key, Bytes payload, Tag tag, PageId leaf_hint) {
  Draft::Rows& rows = draft.rows;
  auto place = draft.ends_before(stored_key) ? rows.end() : rows.lower_bound(stored_key);
  if (place == rows.end() || place->first != stored_key) {
    place = rows.emplace_hint(place, memory_.copy(stored_key), DraftRow{.leaf_hint = leaf_hint});
  }

  DraftRow& row = place->second;
  const size_t size = payload.size() + sizeof tag;
  char* const version = memory_.allocate(sizeof(Version) + size);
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
  for (auto* drafts : {&drafts_, &lock_notes_}) {
    for (Draft& draft : *drafts) has_dropped |= drop_layers_after(draft, step);
  }
  for (Draft& draft : drafts_) forget_reuses_after(draft.reuses, step);
  while (!drafts_.empty() && drafts_.back().first_step > step) {
    const Tree& tree = *drafts_.back().tree;
    forget_rows(drafts_.back());
    drafts_.pop_back();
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
  free_memory();
  for (auto* drafts : {&drafts_, &lock_notes_}) {
    for (Draft& draft : *drafts) drop_layers_after(draft, Step{0});
    drafts->clear();
  }
  keeps_undo_ = false;
}

void WriteSet::free_memory() {
  for (auto* drafts : {&drafts_, &lock_notes_}) {
    for (Draft& draft : *drafts) forget_rows(draft);
  }
  undo_ = std::vector<DraftRow*>();
  memory_.reset([] { io::preemption_point(steps_to_free_a_block).ignore(); });
  share_.resize(0);
}

Status WriteSet::spill(std::span<const Step> marks, const Interrupt& interrupt) {
  ++spill_count_;
  for (auto* drafts : {&drafts_, &lock_notes_}) {
    for (Draft& draft : *drafts) RETURN_IF_ERROR(stage(draft, marks, store_, interrupt));
  }
  free_memory();
  return {};
}

Status WriteSet::spill_for_commit() {
  // A commit takes no heed of the statement's limits. Its waits are bounded by the layers below.
  const Interrupt never;
  ++spill_count_;
  for (Draft& draft : drafts_) RETURN_IF_ERROR(stage(draft, {}, store_, never));
  free_memory();
  return {};
}

}  // namespace spillway::txn
