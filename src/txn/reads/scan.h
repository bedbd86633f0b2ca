// Scan is the inside of a Cursor. Before each batch it finds the tree as its view now has it, and afterwards
// it tells the transaction what has been read.
#pragma once

#include <span>

#include "spillway/cursor.h"
#include "txn/reads/reader.h"
#include "txn/reads/stack_scan.h"

namespace spillway::txn {

inline btree::Order order_of(Direction direction) {
  return direction == Direction::forward ? btree::Order::ascending : btree::Order::descending;
}

class Scan {
 public:
  void start(ReadView& view, TreeId tree, const KeyRange& range, Direction direction);
  // Empty only at the end of the range. The rows are valid until the next call.
  Result<std::span<const Cursor::Row>> next_batch();

  void leave_out(PartSet parts) { rows_.leave_out(parts); }
  ReadView& view() const { return *view_; }
  Bytes torn_key() const { return rows_.torn_key(); }
  bool has_small_buffers() const { return rows_.has_small_buffers(); }

 private:
  Status advance();

  ReadView* view_ = nullptr;
  TreeId tree_{};
  uint64_t spill_count_ = 0;
  StackScan rows_;
  std::span<const Cursor::Row> batch_;  // Until the gate has let it out (C2).
};

}  // namespace spillway::txn
