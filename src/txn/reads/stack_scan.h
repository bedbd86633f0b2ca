// StackScan turns the stored entries in a range of a Stack into rows, a batch at a time. It knows nothing of
// the transaction, so it may run in any task.
//   C1. It holds no page and points into no write set between batches, so anything may happen then.
//   C2. A batch that fails can be asked for again.
#pragma once

#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "io/tasks/sync.h"
#include "spillway/cursor.h"
#include "txn/reads/merger.h"

namespace spillway::txn {

class StackScan {
 public:
  static constexpr int32_t steps_for_a_batch = 32;

  // Both hold until the next call.
  struct Batch {
    std::span<const Cursor::Row> rows;    // Perhaps none, even though more follow.
    std::optional<page::KeySpan> passed;  // The stored keys that have been read for them.
  };

  void start(const KeyRange& range, btree::Order order);
  // For a part of a ParallelScan, in stored keys. A batch with a very long value holds `turns` until the next
  // call, or sixteen tasks would need sixteen times the memory of one.
  void start_part(page::KeySpan keys, io::Mutex& turns);
  void leave_out(PartSet parts) { unwanted_ = parts; }  // Until the next start().
  // The next stack will have other parts than the last.
  void forget_stack() { knows_stack_ = false; }

  Result<Batch> next(const Stack& stack, PastRows& past, io::Deadline deadline);
  void end_turn();
  bool is_finished() const { return is_finished_; }

  // The last batch holds only if the log is durable this far.
  Lsn depends_on() const { return merger_.depends_on(); }
  Bytes torn_key() const { return torn_key_; }
  bool has_small_buffers() const;

 private:
  void reset(btree::Order order);
  Result<size_t> take_rows(const Stack& stack, PastRows& past, io::Deadline deadline);
  void prefetch_long_values(const Stack& stack, size_t first);
  page::KeySpan pass(Bytes last_key);

  btree::Order order_ = btree::Order::ascending;
  std::string lower_;  // What is left of the range, in stored keys.
  std::string upper_;
  bool is_finished_ = true;
  bool knows_stack_ = false;  // Otherwise the merger must start again.
  size_t wanted_ = 0;
  PartSet unwanted_ = 0;
  io::Mutex* turns_ = nullptr;
  std::unique_lock<io::Mutex> turn_;

  Merger merger_;
  std::span<const page::Entry> entries_;  // From the merger, and not yet taken.
  std::vector<Cursor::Row> rows_;
  size_t row_count_ = 0;
  std::string long_value_;
  std::string torn_key_;
  size_t long_values_read_ = 0;
  size_t entries_prefetched_ = 0;
  std::string boundary_;
};

}  // namespace spillway::txn
