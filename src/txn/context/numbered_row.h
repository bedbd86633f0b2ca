// A row whose key ends in a number that rises with the order of commits (btree/access/numbered_key.h). It is
// written by the commit's own group, however large the transaction, and nobody can read it before.
#pragma once

#include <cstdint>
#include <string>

#include "btree/access/mutation.h"
#include "btree/access/numbered_key.h"
#include "txn/common/stored_format.h"

namespace spillway::txn {

class NumberedRow {
 public:
  // The number follows the prefix, in eight bytes. The row must fit into a leaf.
  void assign(btree::KeyCounter& counter, uint64_t step, Bytes prefix, Bytes value) {
    key_.counter = &counter;
    key_.step = step;
    key_.bytes.assign(row_prefix).append(prefix).append(sizeof step, '\0');
    key_.set_number(counter.last.load(std::memory_order_relaxed) + step);
    CHECK(step > 0 && fits_in_row(key_of_row(key_.bytes), value));
    stored_value_.assign(value).push_back(static_cast<char>(Tag::whole));
  }

  btree::Mutation mutation_of(RootId root) {
    return {.root = root, .key = key_.bytes, .value = stored_value_, .numbered_key = &key_};
  }

 private:
  btree::NumberedKey key_;
  std::string stored_value_;
};

}  // namespace spillway::txn
