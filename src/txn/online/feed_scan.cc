#include "txn/online/feed_scan.h"

#include "io/tasks/preemption.h"

namespace spillway::txn {
namespace {

constexpr size_t rows_per_batch = 1024;
constexpr int32_t steps_for_a_batch = 32;

}  // namespace

FeedScan::FeedScan(LogFollower& follower, const KeyRange& range)
    : follower_(follower),
      is_finished_(make_row_span(range, lower_, upper_).is_empty()),
      past_chunks_(follower.context().forest(), follower.context().engine().memory(),
                   follower.context().engine().cache_space(), PastRows::Lookups::ascending) {}

FeedScan::~FeedScan() {
  if (position_) follower_.unpin(*position_);
}

Result<std::span<const Cursor::Row>> FeedScan::next_batch() {
  Context& context = follower_.context();
  const uint64_t most_lag_bytes = context.engine().tail().capacity_bytes() / 16;
  rows_.clear();
  if (stack_ && spill_count_ != context.writes().spill_count()) start_again_after_a_spill();
  while (rows_.empty() && !is_finished_) {
    RETURN_IF_ERROR(io::preemption_point(steps_for_a_batch));
    RETURN_IF_ERROR(context.interrupt().check());
    if (entries_.empty()) {
      if (!stack_ || lower_ == end_of_stack_ || follower_.position() - *position_ > most_lag_bytes) {
        RETURN_IF_ERROR(move_to_latest_position());
      }
      ASSIGN_OR_RETURN(entries_, merger_.next(*stack_, rows_per_batch, context.deadline()));
      if (!entries_.empty()) lower_.assign(entries_.back().key).push_back('\0');
    }
    RETURN_IF_ERROR(take_rows());
    if (!entries_.empty() || (!merger_.is_finished() && lower_ < end_of_stack_)) continue;
    is_finished_ = end_of_stack_ == upper_;
    lower_ = end_of_stack_;
  }
  return std::span<const Cursor::Row>(rows_);
}

// The transaction's own rows have moved from memory to a layer that the stack lacks. A write to any tree can
// do that, and even one that is refused.
void FeedScan::start_again_after_a_spill() {
  if (!entries_.empty()) lower_.assign(entries_.front().key);
  entries_ = {};
  stack_.reset();
}

Status FeedScan::move_to_latest_position() {
  stack_.reset();
  spill_count_ = follower_.context().writes().spill_count();
  if (const std::optional<Lsn> earlier = std::exchange(position_, follower_.pin())) follower_.unpin(*earlier);
  ASSIGN_OR_RETURN(stack_, follower_.stack_at(*position_, lower_));
  end_of_stack_ =
      follower_.patches() == nullptr ? upper_ : follower_.patches()->next_boundary({lower_, upper_});
  merger_.start(follower_.context().engine().forest(), *stack_, {lower_, end_of_stack_},
                btree::Order::ascending);
  return {};
}

Result<bool> FeedScan::unpack_long_value(Bytes key) {
  const io::Deadline deadline = follower_.context().deadline();
  if (follower_.patches() == nullptr) {
    RETURN_IF_ERROR(stack_->unpack(key, long_value_, deadline, &past_chunks_));
    return true;
  }
  return follower_.patches()->gather_chunks(
      key, long_value_, [&](Bytes chunk_key, std::string& chunk) -> Result<Found> {
        ASSIGN_OR_RETURN(const Stack stack, follower_.stack_at(*position_, chunk_key));
        return stack.find(chunk_key, chunk, deadline);
      });
}

// A long value needs a buffer, so it ends the batch.
Status FeedScan::take_rows() {
  while (!entries_.empty()) {
    const Bytes key = key_of_row(entries_.front().key);
    const Bytes stored_value = entries_.front().value;
    entries_ = entries_.subspan(1);
    if (tag_of(stored_value) == Tag::whole) {
      rows_.push_back({key, payload_of(stored_value)});
    } else if (is_long(stored_value)) {
      long_value_ = stored_value;
      ASSIGN_OR_RETURN(const bool is_whole, unpack_long_value(key));
      if (is_whole) rows_.push_back({key, long_value_});
      break;
    }
  }
  return {};
}

}  // namespace spillway::txn
