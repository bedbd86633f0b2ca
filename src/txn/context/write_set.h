// WriteSet is all that one transaction has written. It knows stored keys and values, not rows.
//   W1. It can be read as of any earlier step, and rolled back to one, provided that the step was
//       among the `marks` of every spill since.
//   W2. A spill changes nothing that can be read, whether it succeeds or not.
//   W3. Its notes, of locks and of reused keys, spill and roll back as writes do, but are not committed.
#pragma once

#include <memory_resource>
#include <ranges>
#include <span>
#include <vector>

#include "base/bump_allocator.h"
#include "base/memory_budget.h"
#include "txn/common/interrupt.h"
#include "txn/common/stored_format.h"
#include "txn/context/draft.h"
#include "txn/context/workspace.h"
#include "txn/trees/tree_store.h"

namespace spillway::txn {

class WriteSet {
 public:
  WriteSet(TreeStore& store, MemoryBudget& budget, size_t limit_bytes)
      : store_(store), limit_bytes_(limit_bytes), share_(budget) {}
  ~WriteSet() { clear(); }

  Step step() const { return step_; }
  bool empty() const { return drafts().empty(); }
  size_t memory_bytes() const {
    return (workspace_ ? workspace_->used_bytes() : 0) + memory_.used_bytes() +
           undo_.size() * sizeof(undo_[0]);
  }
  // Changes whenever writes move, which outdates a list of layers.
  uint64_t spill_count() const { return spill_count_; }

  // Pointers to drafts last until the next one is begun.
  std::span<Draft> drafts() const { return workspace_ ? workspace_->drafts() : std::span<Draft>(); }
  const Draft* draft_of(const Tree& tree, Step step = latest_step) const {
    for (const Draft& draft : drafts() | std::views::reverse) {
      if (draft.tree == &tree && draft.first_step <= step) return &draft;
    }
    return nullptr;
  }
  Draft& begin_draft(Tree& tree, Draft::Kind kind);

  // The hint and the prior, which is copied, count only for the first write of a key.
  void write(Tree& tree, Bytes stored_key, Bytes payload, Tag tag, PageId leaf_hint = btree::no_hint,
             const btree::Prior* prior = nullptr);
  bool wants_old_values(bool lacks_leaf) const;  // As priors.
  void note_reused_key(Tree& tree, Bytes stored_key);
  void note_lock(Tree& tree, Bytes stored_key) { note(tree, Draft::Kind::locks, stored_key); }
  // Null if there are none.
  Draft* notes_of(const Tree& tree, Draft::Kind kind);
  // Notes of locks included.
  std::vector<const Draft*> spilled_drafts_with_locks() const;

  // Rolling back is possible only to steps from the first call of this on.
  Step prepare_for_rollback();
  bool may_roll_back() const { return keeps_undo_; }
  // Returns whether it has dropped a layer.
  bool roll_back_to(Step step);
  // Discards the layers too, except those that a commit has taken out of their drafts.
  void clear();
  void release_buffers();  // Only if it is empty.

  bool should_spill() const {
    return !share_.is_free() &&
           (memory_bytes() > limit_bytes_ || share_.budget().is_exhausted(MemoryNeed::spillable));
  }
  // Empties the memory into layers. `marks` are the live views and savepoints, in ascending order.
  Status spill(std::span<const Step> marks, const Interrupt& interrupt);
  // The same for a commit, which leaves one layer in each draft and has no use for the notes of locks.
  Status spill_for_commit();

 private:
  // Lets the drafts' maps take their nodes from the same memory as the rows.
  class MapNodes final : public std::pmr::memory_resource {
   public:
    explicit MapNodes(WriteSet& owner) : owner_(owner) {}

   private:
    void* do_allocate(size_t bytes, size_t /*alignment*/) override { return owner_.allocate(bytes); }
    void do_deallocate(void* /*node*/, size_t /*bytes*/, size_t /*alignment*/) override {}
    bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

    WriteSet& owner_;
  };

  Workspace& workspace();
  char* allocate(size_t bytes);
  // The drafts, and then the notes.
  auto all_drafts() { return std::array<std::span<Draft>, 2>{drafts(), notes_}; }
  Step next_step() { return step_ = Step{raw(step_) + 1}; }
  Draft* current_draft(const Tree& tree) { return const_cast<Draft*>(draft_of(tree)); }
  Draft new_draft(Tree& tree, Draft::Kind kind);
  void note(Tree& tree, Draft::Kind kind, Bytes stored_key);
  void add_version(Draft& draft, Bytes stored_key, Bytes payload, Tag tag, PageId leaf_hint,
                   const btree::Prior* prior);
  const btree::Prior* keep(const btree::Prior& prior);
  bool drop_layers_after(Draft& draft, Step step);
  void forget_rows(Draft& draft);
  void free_memory();

  TreeStore& store_;
  const size_t limit_bytes_;
  MemoryShare share_;
  MemoryReservation workspace_charge_;
  BumpAllocator memory_{1 * MiB};  // For what the workspace has no room for.
  MapNodes map_nodes_{*this};
  Workspace::Loan workspace_;  // It has the drafts, in the order in which they were begun.
  std::vector<Draft> notes_;   // One of each kind for each tree that has any.
  std::vector<DraftRow*> undo_;
  bool keeps_undo_ = false;
  Step step_{0};
  uint64_t spill_count_ = 0;
};

}  // namespace spillway::txn
