#include "txn/context/write_set.h"

#include "base/check.h"
#include "txn/context/staging.h"

namespace spillway::txn {

const Draft* WriteSet::draft_of(const Tree& tree, Step step) const {
  for (auto draft = drafts_.rbegin(); draft != drafts_.rend(); ++draft) {
    if (draft->tree == &tree && draft->first_step <= step) return &*draft;
  }
  return nullptr;
}

Draft& WriteSet::begin_draft(Tree& tree, Draft::Kind kind) {
  if (Draft* previous = current_draft(tree)) previous->superseded = true;
  drafts_.push_back(
      {.tree = &tree, .kind = kind, .first_step = next_step(), .rows = Draft::Rows(&map_nodes_)});
  return drafts_.back();
}

void WriteSet::write(Tree& tree, Bytes stored_key, Bytes payload, Tag tag, PageId leaf_hint) {
  Draft* draft = current_draft(tree);
  if (draft == nullptr) draft = &begin_draft(tree, Draft::Kind::changes);
  CHECK(draft->kind != Draft::Kind::drop);
  draft->has_erased |= tag == Tag::erased;
  Draft::Rows& rows = draft->rows;
  auto place = draft->ends_before(stored_key) ? rows.end() : rows.lower_bound(stored_key);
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

void WriteSet::roll_back_to(Step step) {
  CHECK(keeps_undo_ && step <= step_);
  for (; !undo_.empty() && undo_.back()->newest->step > step; undo_.pop_back()) {
    undo_.back()->newest = undo_.back()->newest->older;
  }
  while (!drafts_.empty() && drafts_.back().first_step > step) {
    const Tree& tree = *drafts_.back().tree;
    pop_draft();
    if (Draft* previous = current_draft(tree)) previous->superseded = false;
  }
  for (Draft& draft : drafts_) {
    for (; !draft.layers.empty() && draft.layers.back().first_step > step; draft.layers.pop_back()) {
      store_.discard(draft.layers.back().root);
    }
  }
}

void WriteSet::pop_draft() {
  for (const Layer& layer : drafts_.back().layers) store_.discard(layer.root);
  drafts_.pop_back();
}

void WriteSet::clear() {
  while (!drafts_.empty()) pop_draft();
  keeps_undo_ = false;
  free_memory();
}

void WriteSet::free_memory() {
  for (Draft& draft : drafts_) draft.rows.clear();
  undo_ = std::vector<DraftRow*>();
  memory_.reset();
  share_.resize(0);
}

Status WriteSet::spill(std::span<const Step> marks, const Interrupt& interrupt) {
  ++spill_count_;
  for (Draft& draft : drafts_) RETURN_IF_ERROR(stage(draft, marks, store_, interrupt));
  free_memory();
  return {};
}

}  // namespace spillway::txn
