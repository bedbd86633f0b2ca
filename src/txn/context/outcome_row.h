// The row in which a Transaction's commits say which request they belong to (txn/outcomes/outcomes.h).
// The commit's own group writes it, without a lock, since only one Transaction at a time has that row.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/check.h"
#include "btree/access/mutation.h"
#include "btree/forest.h"
#include "txn/common/stored_format.h"

namespace spillway::txn {

class OutcomeRow {
 public:
  static constexpr size_t max_value_bytes = 4000;

  OutcomeRow(const OutcomeRow&) = delete;
  OutcomeRow& operator=(const OutcomeRow&) = delete;
  virtual ~OutcomeRow() = default;

  static std::string key_of(uint32_t slot) {
    return std::string(row_prefix).append(bytes_of(big_endian(slot)));
  }

  bool has_tree() const { return root_ != no_root; }
  // It is valid until the next call.
  Result<btree::Mutation> make_mutation(btree::Forest& forest) {
    if (leaf_ == btree::no_hint) {
      // Unbounded: K3 in writes/committer.h.
      ASSIGN_OR_RETURN(const btree::Lookup lookup,
                       forest.get(root_, key_, max_lsn, stored_value_, io::no_deadline));
      leaf_ = lookup.leaf;
    }
    const Bytes value = outcome();
    CHECK(value.size() <= max_value_bytes);
    stored_value_.assign(value).push_back(static_cast<char>(Tag::whole));
    return btree::Mutation{.root = root_, .key = key_, .value = stored_value_, .leaf_hint = leaf_};
  }
  // The commit could not take the short way, perhaps because the row's leaf has split.
  void forget_leaf() { leaf_ = btree::no_hint; }

 protected:
  OutcomeRow(RootId root, uint32_t slot) : root_(root), key_(key_of(slot)) {}

 private:
  // What the row shall hold if the commit succeeds. It is called on the committing task, perhaps twice.
  virtual Bytes outcome() = 0;

  const RootId root_;
  PageId leaf_ = btree::no_hint;
  const std::string key_;
  std::string stored_value_;
};

}  // namespace spillway::txn
