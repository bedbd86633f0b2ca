#include "sql/feed/feed_log.h"

#include <absl/cleanup/cleanup.h>
#include <endian.h>
#include <fmt/format.h>

#include <algorithm>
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

std::string description_key(DescriptionId id, Bytes writer) {
  std::string key(1, '\xff');
  append_big_endian<uint64_t>(key, raw(id));
  return key.append(writer);
}

std::string named_piece_key(Bytes writer, uint32_t number) {
  std::string key = piece_key(0, {}).append(writer);
  append_big_endian<uint32_t>(key, number);
  return key;
}

void FeedLog::Stripes::lock() {
  for (const Stripe& stripe : *this) stripe.latch.lock();
}

void FeedLog::Stripes::unlock() {
  for (const Stripe& stripe : *this) stripe.latch.unlock();
}

FeedLog::Reservation::Reservation(FeedLog& log, std::span<const DescriptionId> descriptions,
                                  std::span<const Omission> sole_omissions)
    : log_(log), stripe_(static_cast<uint8_t>(io::worker_index() % feed_stripes)) {
  const auto refusal = MemoryRefusal::forbidden();
  Stripe& stripe = log.stripes_[stripe_];
  std::unique_lock held(stripe.latch);
  while (log.is_paused_) {
    held.unlock();
    if (const Status waited = log.goes_on_.wait(io::after(longest_standstill)); !waited.is(Code::timed_out))
      or_fail(waited);
    held.lock();
  }
  const ChargedTo nobody(nullptr);
  begin_ = FeedPosition{log.end_.last.load()};
  number_ = stripe.first_open + stripe.open.size();
  stripe.open.push_back(begin_);
  if (!log.is_wanted_) {
    ++stripe.open_unstored;
    return;
  }
  if (sole_omissions.empty() || log.strict_omissions_ > 0) {
    log.end_round();
  } else {
    round_ = log.join_round();
    if (std::exchange(stripe.round, round_) != round_) stripe.omitted.clear();
    const auto is_stored = [&](const Omission& omission) { return stripe.omitted.contains(omission); };
    if (std::ranges::all_of(sole_omissions, is_stored)) {  // FL5.
      ++stripe.open_unstored;
      return;
    }
    omissions_.assign(sole_omissions.begin(), sole_omissions.end());
  }
  tree_ = log.segments_.back().tree;
  segments_begun_ = log.segments_begun_;
  for (const DescriptionId id : descriptions) {
    if (!stripe.described.contains(id)) missing_.push_back(id);
  }
}

FeedLog::Reservation::~Reservation() {
  const auto refusal = MemoryRefusal::forbidden();
  const ChargedTo nobody(nullptr);
  Stripe& stripe = log_.stripes_[stripe_];
  const std::lock_guard held(stripe.latch);
  if (has_committed_ && segments_begun_ == log_.segments_begun_)
    stripe.described.insert(missing_.begin(), missing_.end());
  if (has_committed_ && round_ == stripe.round) stripe.omitted.insert(omissions_.begin(), omissions_.end());
  if (round_ == 0) log_.end_round();
  if (tree_ == TreeId{}) {
    --stripe.open_unstored;
    stripe.last_unstored = FeedPosition{log_.end_.last.load()};
  }
  stripe.open[number_ - stripe.first_open] = FeedPosition::endless;
  for (; !stripe.open.empty() && stripe.open.front() == FeedPosition::endless; ++stripe.first_open)
    stripe.open.pop_front();
}

std::string FeedLog::Reservation::name() const {
  std::string name(1, static_cast<char>(stripe_));
  append_big_endian<uint64_t>(name, raw(begin_));
  append_big_endian<uint64_t>(name, number_);
  return name;
}

FeedLog::StrictOmissions::StrictOmissions(FeedLog& log) : log_(log) {
  const std::lock_guard held(log.stripes_);
  ++log.strict_omissions_;
  log.end_round();
}

FeedLog::StrictOmissions::~StrictOmissions() {
  const std::lock_guard held(log_.stripes_);
  --log_.strict_omissions_;
}

void FeedLog::resume(FeedPosition first_kept, FeedPosition end, std::deque<Segment> segments,
                     bool is_wanted) {
  CHECK(!is_wanted || !segments.empty());
  first_kept_ = first_kept;
  // The gap of stop_storing() may not have been recorded.
  end_.last = raw(end) + (is_wanted || segments.empty() ? 0 : 1);
  stripes_.front().last_unstored = FeedPosition{end_.last.load()};  // As far as a new primary can tell.
  segments_ = std::move(segments);
  is_wanted_ = is_wanted;
}

// FL2. The end is read first, so whoever has a place before it is found in their stripe, or has finished.
FeedPosition FeedLog::settled() const {
  FeedPosition settled{end_.last.load()};
  for (const Stripe& stripe : stripes_) {
    const std::lock_guard held(stripe.latch);
    if (!stripe.open.empty()) settled = std::min(settled, stripe.open.front());
  }
  end_round();
  return settled;
}

FeedPosition FeedLog::first_kept() const {
  const std::lock_guard held(stripes_.back().latch);
  return first_kept_;
}

std::deque<FeedLog::Segment> FeedLog::segments() const {
  const std::lock_guard held(stripes_.back().latch);
  return segments_;
}

bool FeedLog::try_at_standstill(absl::FunctionRef<void(FeedPosition)> act) {
  goes_on_.reset();
  const absl::Cleanup go_on = [this] {
    {
      const std::lock_guard held(stripes_);
      is_paused_ = false;
    }
    goes_on_.set();
  };
  std::unique_lock held(stripes_);
  CHECK(is_wanted_ && !is_paused_);
  is_paused_ = true;
  const auto is_busy = [](const Stripe& stripe) { return !stripe.open.empty(); };
  const io::Deadline deadline = io::after(longest_standstill);
  for (; std::ranges::any_of(stripes_, is_busy); held.lock()) {
    held.unlock();
    if (io::now() > deadline) return false;
    or_fail(io::sleep_for(time_between_looks));
  }
  end_round();
  const FeedPosition position{end_.last.load()};
  held.unlock();
  act(position);
  return true;
}

void FeedLog::start_storing() {
  const std::lock_guard held(stripes_);
  CHECK(!segments_.empty());
  is_wanted_ = true;
}

void FeedLog::stop_storing() {
  const std::lock_guard held(stripes_);
  const std::lock_guard no_draw(end_.latch);
  if (is_wanted_.exchange(false)) ++end_.last;
}

bool FeedLog::has_unstored_commit() const {
  return std::ranges::any_of(stripes_, [](const Stripe& stripe) {
    const std::lock_guard held(stripe.latch);
    return stripe.open_unstored > 0;
  });
}

FeedPosition FeedLog::leave_gap() {
  const std::lock_guard held(stripes_);
  const std::lock_guard no_draw(end_.latch);
  const FeedPosition last = std::ranges::max_element(stripes_, {}, &Stripe::last_unstored)->last_unstored;
  if (raw(last) == end_.last) ++end_.last;
  return last;
}

void FeedLog::skip(uint64_t bytes) {
  const std::lock_guard held(stripes_);
  const std::lock_guard no_draw(end_.latch);
  end_.last += bytes;
}

uint64_t FeedLog::join_round() {
  const uint64_t round = round_.load();
  return round % 2 == 1 ? round : round_.fetch_or(1) | 1;
}

void FeedLog::end_round() const {
  if (uint64_t round = round_.load(); round % 2 == 1) round_.compare_exchange_strong(round, round + 1);
}

void FeedLog::begin_segment(TreeId tree) {
  const std::lock_guard held(stripes_);
  CHECK(std::ranges::count(segments_, FeedPosition::endless, &Segment::end) <= 1);  // FL3.
  segments_.push_back({tree});
  ++segments_begun_;
  for (Stripe& stripe : stripes_) {
    stripe.described.clear();
    stripe.first_of_last_segment = stripe.first_open + stripe.open.size();
  }
}

bool FeedLog::try_to_end_former_segment() {
  const std::lock_guard held(stripes_);
  if (segments_.size() < 2 || segments_[segments_.size() - 2].end != FeedPosition::endless) return true;
  const auto uses_it = [](const Stripe& stripe) { return stripe.first_open < stripe.first_of_last_segment; };
  if (std::ranges::any_of(stripes_, uses_it)) return false;
  segments_[segments_.size() - 2].end = FeedPosition{end_.last.load()};
  return true;
}

void FeedLog::drop_first_segment() {
  const std::lock_guard held(stripes_);
  CHECK(segments_.size() > 1);
  first_kept_ = std::max(first_kept_, segments_.front().end);
  segments_.pop_front();
}

}  // namespace spillway::sql
