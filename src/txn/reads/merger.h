// Merger reads a range of a Stack in order, and yields for each key the topmost stored entry.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/bump_allocator.h"
#include "btree/access/range_reader.h"
#include "txn/reads/stack.h"

namespace spillway::txn {

class Merger {
 public:
  // `keys` must have an upper bound. They are copied.
  void start(btree::Forest& forest, const Stack& stack, page::KeySpan keys, btree::Order order);
  // After start(). See RangeReader.
  void leave_read_ahead_to_caller() {
    for (PartReader& reader : readers_) reader.range.leave_read_ahead_to_caller();
  }

  // About `wanted` entries at most, and perhaps none even though more follow. They are valid until
  // the next call. `stack` is the one given to start(), made anew; no spill may lie in between.
  Result<std::span<const page::Entry>> next(const Stack& stack, size_t wanted, io::Deadline deadline,
                                            PastRows* past = nullptr);
  bool is_finished() const;

  // What was returned so far holds only if the log is durable this far.
  Lsn depends_on() const { return depends_on_; }

 private:
  struct Source {
    std::span<const page::Entry> pending;
    bool has_more = false;

    bool is_active() const { return has_more || !pending.empty(); }
  };

  struct PartReader {
    btree::RangeReader range;
    PastRows::Copy remembered;
  };

  Status refill(const Stack& stack, size_t wanted, io::Deadline deadline, PastRows* past);
  void copy_from_memory(const Stack& stack, size_t wanted);
  std::span<const page::Entry> merge();

  btree::Order order_ = btree::Order::ascending;
  std::vector<Source> sources_;  // Memory first, then one for each of the stack's parts.
  std::vector<PartReader> readers_;
  std::vector<page::Entry> merged_;
  Lsn depends_on_ = no_lsn;

  // What is left of the range in memory. Rows are copied, since a write may spill them at any time.
  std::string lower_;
  std::string upper_;
  BumpAllocator copies_;
  std::vector<page::Entry> copied_;
};

}  // namespace spillway::txn
