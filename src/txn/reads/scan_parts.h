// ScanParts cuts a range of a Stack into parts of a few leaves each, hands them out in ascending order, and
// reads ahead for those that come next. The literature calls them morsels. Any task may call it.
//   SP1. The parts are ranges of keys that follow each other without a gap. So it does no harm if leaves are
//        split or merged after they have been listed: their ids only serve to read ahead.
//   SP2. While there are parts in stock, taking one waits for no other task. A task on a busy worker would
//        hold up all the others.
#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/latch.h"
#include "io/tasks/sync.h"
#include "pool/buffer_pool.h"
#include "pool/local/read_ahead_budget.h"
#include "txn/reads/stack.h"
#include "txn/trees/convoy.h"

namespace spillway::txn {

class ScanParts {
 public:
  // In stored keys.
  struct Part {
    std::string lower;
    std::string upper;
    std::vector<PageId> leaves;
  };

  ScanParts(pool::BufferPool& pool, const Stack& stack, Convoy& convoy, const KeyRange& range,
            size_t readers);

  // How many there are, or `most` if that is less.
  Result<size_t> count(size_t most, io::Deadline deadline);
  // Nothing at the end of the range.
  Result<std::optional<Part>> take(io::Deadline deadline);

  // These two are for when nobody is taking any.
  page::KeySpan taken() const { return {lower_, stock_.empty() ? uncut_ : stock_.front().lower}; }
  bool are_all_taken() const { return taken().upper >= upper_; }

 private:
  Status cut_more(io::Deadline deadline);

  pool::BufferPool& pool_;
  const Stack& stack_;
  const size_t readers_;
  std::string lower_;
  std::string upper_;
  std::optional<Convoy::Member> in_convoy_;
  std::atomic<bool> is_fetching_ = false;  // Otherwise its leaves are cached, and it has nothing to share.

  io::Mutex cutting_;  // Guards the next two.
  std::string uncut_;
  pool::ReadAheadBudget::Ticket ticket_;

  Latch latch_;  // Guards the rest.
  std::deque<Part> stock_;
  bool is_all_cut_ = false;
  Status failure_;  // Of cutting. Otherwise each task in turn would wait for the same missing page.
  size_t window_leaves_ = 0;
  size_t parts_ahead_ = 0;  // The first so many in stock have been asked for.
  size_t leaves_ahead_ = 0;
};

}  // namespace spillway::txn
