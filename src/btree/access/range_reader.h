// RangeReader copies a range of one tree, a leaf at a time, as of one position of the log. It holds
// no page between calls, keeps its memory across start(), and reads ahead when a range proves long.
// One task uses it.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "btree/access/history.h"
#include "btree/access/mutation.h"
#include "io/tasks/clock.h"
#include "page/page.h"
#include "pool/local/read_ahead_budget.h"

namespace spillway::btree {

class Navigator;

// History::earlier_leaf(), if that is of the tree which has the root now.
std::unique_ptr<page::Page> find_earlier_leaf(Navigator& navigator, History& history, const LeafQuery& query,
                                              io::Deadline deadline);

class RangeReader {
 public:
  RangeReader(Navigator& navigator, History& history) : navigator_(navigator), history_(history) {}

  // `position` is max_lsn for the latest state of each leaf. The keys are copied.
  void start(RootId root, page::KeySpan keys, Order order, Lsn position);

  // After start(): the range is a part of a long scan, whose owner reads ahead.
  void leave_read_ahead_to_caller() { is_part_of_scan_ = true; }

  // The next entries, in the order asked for: about `wanted` at most, and perhaps none even though
  // more follow. Rows that have been erased since the position come on top, 4 MiB of them at most.
  // They are valid until the next call.
  Result<std::span<const page::Entry>> next(size_t wanted, io::Deadline deadline);
  // For whoever knows the next entries already. `stop_key` is their far edge.
  void skip_to(Bytes stop_key);

  RootId root() const { return root_; }
  Order order() const { return order_; }
  Lsn position() const { return position_; }
  bool is_finished() const { return finished_; }
  page::KeySpan remaining() const { return {lower_, upper_}; }

  // Of the leaf that next() last read. What it returned depends on no later record.
  PageId leaf() const { return leaf_; }
  Lsn leaf_version() const { return leaf_version_; }
  // What it has taken, since start(), to go back to the position.
  size_t edits_passed() const { return edits_passed_; }

 private:
  Status copy_next_leaf(size_t wanted, io::Deadline deadline);
  size_t leaves_to_read_ahead();
  void copy_entries(const page::Page& leaf, size_t wanted);
  Status rewind(page::KeySpan covered, Lsn version);
  bool try_to_undo_in_place(const page::Edit& edit, std::vector<page::Entry>::iterator entry);
  bool undo_edit(const page::Edit& edit);
  std::string drop_farthest_rewound();
  std::vector<page::Entry>::iterator place_of(Bytes key);

  Navigator& navigator_;
  History& history_;

  RootId root_{};
  Order order_ = Order::ascending;
  Lsn position_ = max_lsn;
  std::string lower_;
  std::string upper_;
  bool finished_ = true;
  bool is_part_of_scan_ = false;

  PageId leaf_ = no_hint;
  Lsn leaf_version_ = no_lsn;
  size_t leaves_read_ = 0;
  size_t leaves_ahead_ = 0;  // Asked for, and not yet read.
  pool::ReadAheadBudget::Ticket read_ahead_ticket_;
  size_t edits_passed_ = 0;

  std::string stop_key_;  // The far edge of what was last copied.
  std::string copied_;
  std::map<std::string, std::optional<std::string>, std::less<>> rewound_;
  size_t rewound_bytes_ = 0;
  EditGaps gaps_;
  std::vector<page::Entry> entries_;
};

}  // namespace spillway::btree
