// Writes any number of ascending keys into a tree, in as many groups as it takes. That is not
// atomic: it is for private trees, and for moving keys between an overlay and its base.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "base/bump_allocator.h"
#include "txn/common/interrupt.h"
#include "txn/trees/tree_store.h"

namespace spillway::txn {

enum class Erasures : uint8_t {
  keep,   // The target is a layer, which must go on hiding what lies below it.
  apply,  // The target is a base.
};

enum class Pacing : uint8_t {
  bulk,  // It gives way to short commits (log/bulk_pace.h).
  none,  // For the few keys that a short transaction has to move while it holds a lock.
};

class BulkWriter {
 public:
  using GroupValidator = absl::FunctionRef<Status(Bytes last_key)>;  // As a btree::Validator.

  BulkWriter(TreeStore& store, RootId target, Erasures erasures, const Interrupt& interrupt,
             Pacing pacing = Pacing::bulk)
      : store_(store), target_(target), erasures_(erasures), pacing_(pacing), interrupt_(interrupt) {}

  // The bytes must stay valid until flush().
  void add(Bytes key, Bytes stored_value);
  bool is_full() const { return bytes_ >= group_bytes; }
  // Of those that have been added, and not flushed. There must be one.
  Bytes first_key() const { return mutations_.front().key; }
  // Adds copies of the reader's entries until it is full. Returns the last key, or nothing at the end.
  Result<std::optional<Bytes>> add_from(btree::RangeReader& reader);

  // Whatever they return, nothing is left to flush. The validator is asked about each group.
  Status flush();
  Status flush(GroupValidator validator);

  // Adds and flushes all that `source` holds of these keys.
  Status copy_from(RootId source, page::KeySpan keys = {});
  // Takes these keys out of the target, which is an overlay and keeps its leaves (OF5).
  Status erase(page::KeySpan keys);

 private:
  template <typename... Validator>
  Status write_groups(Validator... validator);
  void keep_pace_with_the_log(Lsn end_before, Lsn group_end);

  // Small enough that other commits hardly notice such a group, or the latches that it holds.
  static constexpr size_t group_bytes = 128 * KiB;
  static constexpr size_t max_keys_per_group = 512;

  TreeStore& store_;
  const RootId target_;
  const Erasures erasures_;
  const Pacing pacing_;
  const Interrupt& interrupt_;
  std::vector<btree::Mutation> mutations_;
  BumpAllocator copies_;
  size_t bytes_ = 0;
  size_t keys_per_group_ = max_keys_per_group;  // Falls if the keys need more frames than there are.
};

}  // namespace spillway::txn
