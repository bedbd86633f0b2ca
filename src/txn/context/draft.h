// A Draft is what one transaction has done to one tree, and has not committed yet. Its newest
// writes are in memory. Older ones may have been spilled into layers: private physical trees.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "txn/common/stored_format.h"
#include "txn/context/draft_rows.h"
#include "txn/trees/key_filter.h"
#include "txn/trees/tree.h"

namespace spillway::txn {

// No live view or savepoint lies between the steps that a layer holds, so each sees all or none.
struct Layer {
  RootId root;
  Step first_step;
  bool has_erasures = false;
};

class NumberedRow;

struct Draft {
  enum class Kind : uint8_t {
    changes,      // To the committed rows.
    replacement,  // Of the committed rows, if any: the tree was created or truncated.
    drop,
    locks,   // Notes of rows that are locked, and were not written at once (RL1). Nobody reads their values.
    reuses,  // Notes of keys that were written where the transaction had erased a row. A spill would hide
             // that.
  };

  bool has_in_memory(Bytes stored_key) const {
    const DraftRow* const row = rows.find(stored_key);
    return row != nullptr && row->newest != nullptr;
  }

  // Whether its keys stand for row locks. Whoever replaces a tree holds all of it.
  bool holds_row_locks() const { return kind == Kind::changes || kind == Kind::locks; }
  bool may_have_spilled(Bytes stored_key) const {
    return holds_row_locks() ? spilled_keys.may_contain(stored_key)
                             : loaded != no_root || stored_key <= last_spilled_key;
  }

  Tree* tree;
  Kind kind;
  Step first_step;
  DraftRows rows;
  std::vector<Layer> layers;     // Oldest first.
  KeyFilter spilled_keys;        // Of all layers, if it holds row locks.
  std::string last_spilled_key;  // Otherwise.
  RootId loaded = no_root;       // A private tree below the layers of a replacement. It will be the base.
  NumberedRow* numbered_row = nullptr;  // It is not among the rows, and never spills.
  bool has_erased = false;
  bool superseded = false;  // By a later draft of the same tree.
};

}  // namespace spillway::txn
