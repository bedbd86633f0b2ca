// Writes any number of ascending keys into a tree, in as many groups as it takes. That is not
// atomic: it is for private trees, and for keys that an overlay hides meanwhile.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "txn/common/interrupt.h"
#include "txn/trees/tree_store.h"

namespace spillway::txn {

enum class Erasures : uint8_t {
  keep,   // The target is a layer, which must go on hiding what lies below it.
  apply,  // The target is a base.
};

class BulkWriter {
 public:
  BulkWriter(TreeStore& store, RootId target, Erasures erasures, const Interrupt& interrupt)
      : store_(store), target_(target), erasures_(erasures), interrupt_(interrupt) {}

  // The bytes must stay valid until flush().
  void add(Bytes key, Bytes stored_value);
  bool is_full() const { return bytes_ >= group_bytes; }
  Status flush();

  // Adds and flushes all that `source` holds.
  Status copy_from(RootId source);

 private:
  void keep_pace_with_the_log(Lsn group_end);

  // Small enough that other commits hardly notice such a group, or the latches that it holds.
  static constexpr size_t group_bytes = 128 * KiB;
  static constexpr size_t max_keys_per_group = 1024;
  static constexpr size_t groups_ahead = 4;

  TreeStore& store_;
  const RootId target_;
  const Erasures erasures_;
  const Interrupt& interrupt_;
  std::vector<btree::Mutation> mutations_;
  size_t bytes_ = 0;
  size_t keys_per_group_ = max_keys_per_group;  // Falls if the keys need more frames than there are.
  std::array<Lsn, groups_ahead> recent_ends_{};
  size_t groups_ = 0;
};

}  // namespace spillway::txn
