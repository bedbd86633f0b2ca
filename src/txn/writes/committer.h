// Committer gives a transaction's writes their place in the log: one atomic group.
//   K1. Whatever can wait or fail comes before that group, and changes nothing that others see (R10).
//   K2. Writes that do not fit into the group are staged first, and the group changes the catalog
//       instead: the staged tree becomes the base if that is empty, and otherwise an overlay.
//   K3. A commit that has begun is finished, so its waits for pages, frames and the log have no deadline.
//       Each of those fails by itself within seconds if storage is away or full.
//   K4. If it has an outcome row, every group that it writes has that too (OC1 in outcomes/outcomes.h).
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <vector>

#include "base/bump_allocator.h"
#include "txn/context/context.h"

namespace spillway::txn {

class OutcomeRow;

class Committer {
 public:
  explicit Committer(Context& context) : context_(context) {}

  // Whether the caller has something to do between the commit's place in the log and the release of its rows.
  enum class Locks : uint8_t { may_go, stay };
  // On success, returns the position after the commit, or no_lsn if it was empty. On failure, nothing is
  // committed. With a snapshot, it is a conflict if anything in the read set has changed since.
  Result<Lsn> place(std::optional<Lsn> validate_since, Locks locks);

  void set_outcome_row(OutcomeRow* row) { outcome_row_ = row; }
  // For the open transaction, even if it writes nothing.
  void require_outcome() { requires_outcome_ = true; }
  // True the first time in a transaction.
  bool note_attempt_at_outcome() { return !std::exchange(has_attempted_outcome_, true); }
  void forget_outcome() { requires_outcome_ = has_attempted_outcome_ = false; }
  bool requires_outcome() const { return requires_outcome_; }
  // In a group of its own. no_lsn if it has no such row.
  Result<Lsn> place_outcome_alone();

  // Until this is called, a newcomer still finds the trees that the commit has dropped, and waits for their
  // locks. Otherwise it would hear that a table's tree is gone before it can learn which has taken its place.
  void forget_dropped_trees();
  // After the locks have been released: waits while the commit's overlays are folded, unless storage
  // refuses that. A client thus cannot pile them up.
  void await_folds();
  // Likewise: waits for the builds that cannot keep up with commits like this one.
  void yield_to_builds();
  // Of the rows in the last commit's own group.
  size_t row_bytes() const { return row_bytes_; }
  // Whether its rows went by way of private trees (K2). They were paced as bulk work then.
  bool was_staged() const { return was_staged_; }

 private:
  using Mutations = absl::InlinedVector<btree::Mutation, 8>;

  // What the commit does to one tree's catalog entries.
  struct TreeChange {
    Draft* draft;
    RootId new_base;  // no_root if it is dropped.
    RootId overlay = no_root;
    bool owns_new_base = false;                   // It was made for this attempt.
    std::vector<RootId> withdrawn_overlays = {};  // Of the old base (OF6).
  };

  struct Written {
    TreeHandle tree;
    BackPressure::Commit commit;
    BackPressure::Wait wait{};
  };

  Result<Lsn> attempt(std::optional<Lsn> validate_since, Locks locks);
  Result<Lsn> write(Mutations& mutations, std::optional<Lsn> validate_since, Locks locks);
  Status plan(Draft& draft, Mutations& mutations);
  Result<bool> may_become_base(const Draft& draft);
  Result<bool> is_empty(const Tree& tree);
  void add_rows(const Draft& draft, RootId root, Mutations& mutations);
  void note_erasures(Lsn position);
  void announce_changes(Mutations& mutations);
  Result<Lsn> validate_and_write(std::span<const btree::Mutation> mutations,
                                 std::optional<Lsn> validate_since);
  void publish_changes(Lsn position);
  void install(const TreeChange& change, Lsn position);
  void abandon(const TreeChange& change);

  Context& context_;
  OutcomeRow* outcome_row_ = nullptr;
  size_t row_bytes_ = 0;  // Of the last attempt.
  bool was_staged_ = false;
  bool requires_outcome_ = false;
  bool has_attempted_outcome_ = false;
  std::vector<TreeChange> changes_;
  BumpAllocator catalog_bytes_;
  std::vector<TreeHandle> overlaid_trees_;
  std::vector<TreeId> dropped_trees_;
  std::vector<Written> written_;  // Only where back pressure may concern it.
};

}  // namespace spillway::txn
