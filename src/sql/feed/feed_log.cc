#include "sql/feed/feed_log.h"

#include <absl/cleanup/cleanup.h>
#include <endian.h>
#include <fmt/format.h>

#include <mutex>
#include <utility>

#include "base/check.h"
#include "base/memory_account.h"
#include "io/tasks/task.h"
#include "sql/catalog/engine_errors.h"
#include "sql/types/codecs/big_endian.h"

namespace spillway::sql {
namespace {

constexpr io::Duration longest_standstill = std::chrono::milliseconds(20);
constexpr io::Duration time_between_looks = std::chrono::microseconds(100);

}  // namespace

std::string to_string(FeedPosition position) {
  return fmt::format("{:X}/{:X}", raw(position) >> 32, static_cast<uint32_t>(position));
}

std::string piece_key(uint8_t stripe, FeedPosition end) {
  std::string key(1, static_cast<char>(stripe));
  append_big_endian<uint64_t>(key, raw(end));
  return key;
}

FeedPosition end_of_piece(Bytes key) {
  if (key.size() != 1 + sizeof(FeedPosition)) fail_damaged_feed();
  return FeedPosition{be64toh(load<uint64_t>(key.data() + 1))};
}

std::string description_key(DescriptionId id, FeedPosition writer) {
  std::string key(1, '\xff');
  append_big_endian<uint64_t>(key, raw(id));
  append_big_endian<uint64_t>(key, raw(writer));
  return key;
}

FeedLog::Reservation::Reservation(FeedLog& log, uint64_t bytes, std::span<const DescriptionId> descriptions)
    : log_(log) {
  const auto refusal = MemoryRefusal::forbidden();
  std::unique_lock held(log.latch_);
  while (log.is_paused_) {
    held.unlock();
    if (const Status waited = log.goes_on_.wait(io::after(longest_standstill)); !waited.is(Code::timed_out))
      or_fail(waited);
    held.lock();
  }
  const ChargedTo nobody(nullptr);
  begin_ = log.end_;
  number_ = log.first_open_ + log.open_.size();
  log.open_.push_back(begin_);
  if (!log.is_wanted_) return;
  log.end_ = FeedPosition{raw(begin_) + bytes};
  tree_ = log.segments_.back().tree;
  segments_begun_ = log.segments_begun_;
  for (const DescriptionId id : descriptions) {
    if (!log.described_.contains(id)) missing_.push_back(id);
  }
}

FeedLog::Reservation::~Reservation() {
  const auto refusal = MemoryRefusal::forbidden();
  const ChargedTo nobody(nullptr);
  const std::lock_guard held(log_.latch_);
  if (has_committed_ && segments_begun_ == log_.segments_begun_)
    log_.described_.insert(missing_.begin(), missing_.end());
  log_.open_[number_ - log_.first_open_] = FeedPosition::endless;
  for (; !log_.open_.empty() && log_.open_.front() == FeedPosition::endless; ++log_.first_open_)
    log_.open_.pop_front();
}

void FeedLog::resume(FeedPosition first_kept, FeedPosition end, std::deque<Segment> segments,
                     bool is_wanted) {
  CHECK(!is_wanted || !segments.empty());
  first_kept_ = first_kept;
  end_ = end;
  segments_ = std::move(segments);
  is_wanted_ = is_wanted;
}

FeedPosition FeedLog::settled() const {
  const std::lock_guard held(latch_);
  return open_.empty() ? end_ : open_.front();
}

FeedPosition FeedLog::first_kept() const {
  const std::lock_guard held(latch_);
  return first_kept_;
}

std::deque<FeedLog::Segment> FeedLog::segments() const {
  const std::lock_guard held(latch_);
  return segments_;
}

bool FeedLog::try_at_standstill(absl::FunctionRef<void(FeedPosition)> act) {
  goes_on_.reset();
  const absl::Cleanup go_on = [this] {
    {
      const std::lock_guard held(latch_);
      is_paused_ = false;
    }
    goes_on_.set();
  };
  std::unique_lock held(latch_);
  CHECK(!segments_.empty() && !is_paused_);
  is_paused_ = true;
  for (const io::Deadline deadline = io::after(longest_standstill); !open_.empty(); held.lock()) {
    held.unlock();
    if (io::now() > deadline) return false;
    or_fail(io::sleep_for(time_between_looks));
  }
  is_wanted_ = true;
  const FeedPosition position = end_;
  held.unlock();
  act(position);
  return true;
}

void FeedLog::stop_storing() {
  const std::lock_guard held(latch_);
  is_wanted_ = false;
}

void FeedLog::begin_segment(TreeId tree) {
  const std::lock_guard held(latch_);
  if (!segments_.empty()) segments_.back().end = end_;
  segments_.push_back({tree});
  ++segments_begun_;
  described_.clear();
}

void FeedLog::drop_first_segment() {
  const std::lock_guard held(latch_);
  CHECK(segments_.size() > 1);
  first_kept_ = std::max(first_kept_, segments_.front().end);
  segments_.pop_front();
}

}  // namespace spillway::sql
