// Scan is the inside of a Cursor. It turns stored entries into rows, a batch at a time.
//   C1. It holds no page and points into no write set between batches, so anything may happen then.
//   C2. A batch that fails can be asked for again.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "spillway/cursor.h"
#include "txn/reads/merger.h"
#include "txn/reads/reader.h"

namespace spillway::txn {

inline btree::Order order_of(Direction direction) {
  return direction == Direction::forward ? btree::Order::ascending : btree::Order::descending;
}

class Scan {
 public:
  void start(ReadView& view, TreeId tree, const KeyRange& range, Direction direction);
  // Empty only at the end of the range. The rows are valid until the next call.
  Result<std::span<const Cursor::Row>> next_batch();

  ReadView& view() const { return *view_; }
  Bytes torn_key() const { return torn_key_; }
  bool has_small_buffers() const;

 private:
  Status advance();
  Result<size_t> take_rows(const Stack& stack, io::Deadline deadline);
  void prefetch_long_values(const Stack& stack, size_t first);
  page::KeySpan pass(Bytes last_key);

  ReadView* view_ = nullptr;
  TreeId tree_{};
  btree::Order order_ = btree::Order::ascending;
  std::string lower_;  // What is left of the range, in stored keys.
  std::string upper_;
  bool is_finished_ = true;
  size_t wanted_ = 0;

  Merger merger_;
  std::optional<uint64_t> merger_spill_count_;  // Empty if the merger must start again.
  std::span<const page::Entry> entries_;        // From the merger, and not yet taken.
  std::vector<Cursor::Row> rows_;
  size_t row_count_ = 0;  // Of those that have not been handed out.
  std::string long_value_;
  std::string torn_key_;
  size_t long_values_read_ = 0;
  size_t entries_prefetched_ = 0;
  std::string boundary_;
};

}  // namespace spillway::txn
