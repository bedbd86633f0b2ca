#include "txn/reads/stack_scan.h"

#include <algorithm>
#include <utility>

namespace spillway::txn {
namespace {

// Batches start small, for the many scans that want a few rows.
constexpr size_t first_batch_rows = 16;
constexpr size_t small_batch_rows = 64;
constexpr size_t largest_batch_rows = 1024;
constexpr size_t most_long_values_ahead = 32;
constexpr size_t most_bytes_without_turn = 256 * KiB;

}  // namespace

void StackScan::start(const KeyRange& range, btree::Order order) {
  is_finished_ = make_row_span(range, lower_, upper_).is_empty();
  wanted_ = first_batch_rows;
  unwanted_ = 0;
  reset(order);
}

void StackScan::start_part(page::KeySpan keys, io::Mutex& turns) {
  lower_ = keys.lower;
  upper_ = keys.upper;
  is_finished_ = false;
  wanted_ = largest_batch_rows;
  turns_ = &turns;
  reset(btree::Order::ascending);
}

void StackScan::reset(btree::Order order) {
  order_ = order;
  long_values_read_ = 0;
  torn_key_.clear();
  knows_stack_ = false;
}

bool StackScan::has_small_buffers() const { return rows_.size() <= small_batch_rows && long_value_.empty(); }

void StackScan::end_turn() {
  if (!turn_) return;
  std::string().swap(long_value_);
  turn_.unlock();
}

Result<StackScan::Batch> StackScan::next(const Stack& stack, PastRows& past, io::Deadline deadline) {
  end_turn();
  if (!std::exchange(knows_stack_, false)) {  // C2: it stays false if this batch fails.
    merger_.start(stack.forest(), stack, {lower_, upper_}, order_);
    if (turns_ != nullptr) merger_.leave_read_ahead_to_caller();
    entries_ = {};
    entries_prefetched_ = 0;
  }
  if (entries_.empty()) {
    // PastRows would take the parts for many short scans, and remember leaves to which none returns.
    ASSIGN_OR_RETURN(entries_, merger_.next(stack, wanted_, deadline, turns_ == nullptr ? &past : nullptr));
    wanted_ = std::min(wanted_ * 4, largest_batch_rows);
  }

  ASSIGN_OR_RETURN(const size_t taken, take_rows(stack, past, deadline));
  Batch batch{{rows_.data(), row_count_}, std::nullopt};
  is_finished_ = taken == entries_.size() && merger_.is_finished();
  if (taken > 0 || is_finished_)
    batch.passed = is_finished_ ? page::KeySpan{lower_, upper_} : pass(entries_[taken - 1].key);
  is_finished_ = is_finished_ || lower_ >= upper_;
  entries_ = entries_.subspan(taken);
  entries_prefetched_ -= std::min(entries_prefetched_, taken);
  knows_stack_ = true;
  return batch;
}

// A long value needs a buffer, so it ends the batch. Returns how many entries were used.
Result<size_t> StackScan::take_rows(const Stack& stack, PastRows& past, io::Deadline deadline) {
  if (rows_.size() < entries_.size()) rows_.resize(entries_.size());
  Cursor::Row* row = rows_.data();
  size_t taken = 0;
  for (const page::Entry& entry : entries_) {
    ++taken;
    const Tag tag = tag_of(entry.value);
    if (tag == Tag::whole) [[likely]] {
      *row++ = {key_of_row(entry.key), payload_of(entry.value)};
    } else if (is_long(entry.value)) {
      if (turns_ != nullptr && size_of_long_value(entry.value) > most_bytes_without_turn)
        turn_ = std::unique_lock(*turns_);
      prefetch_long_values(stack, taken);
      long_value_ = entry.value;
      const Status unpacked = stack.unpack(key_of_row(entry.key), long_value_, deadline, &past, unwanted_);
      if (unpacked.is(Code::corrupt)) {
        if (row != rows_.data()) {  // The rows before it come first.
          --taken;
          break;
        }
        torn_key_ = key_of_row(entry.key);
      }
      RETURN_IF_ERROR(unpacked);
      *row++ = {key_of_row(entry.key), long_value_};
      break;
    }
  }
  row_count_ = row - rows_.data();
  return taken;
}

// Looks as far ahead as the scan has come, so that one which stops early has wasted little.
void StackScan::prefetch_long_values(const Stack& stack, size_t first) {
  const size_t end = std::min(first + std::min(long_values_read_++, most_long_values_ahead), entries_.size());
  for (entries_prefetched_ = std::max(entries_prefetched_, first); entries_prefetched_ < end;) {
    const auto [key, value] = entries_[entries_prefetched_++];
    stack.prefetch_chunks(key_of_row(key), chunk_runs_of(value, unwanted_), Stack::Reading::by_scan);
  }
}

// Takes the keys up to and including `last_key` off the range, and returns them.
page::KeySpan StackScan::pass(Bytes last_key) {
  if (order_ == btree::Order::ascending) {
    boundary_.swap(lower_);
    lower_.assign(last_key).push_back('\0');
    return {boundary_, lower_};
  }
  boundary_.swap(upper_);
  upper_ = last_key;
  return {upper_, boundary_};
}

}  // namespace spillway::txn
