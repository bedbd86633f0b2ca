#include "pool/local/frames.h"

#include <algorithm>

#include "base/check.h"
#include "io/tasks/task.h"

namespace spillway::pool {
namespace {

// One transaction uses a page up to three times, to read, validate and change it. That is no sign
// that another will.
constexpr uint8_t heat_for_protection = 5;

constexpr size_t refusals_that_mean_shortage = 8;

// A scan may have ended early, and never come to its pages.
constexpr uint8_t most_laps_unread = 32;

}  // namespace

Frames::Frames(size_t count)
    : count_(count),
      stretch_length_(std::clamp<size_t>(count / 256, 1, 32)),
      memory_(count * sizeof(Frame)),
      ghosts_(std::max<size_t>(count / 8, 16)) {
  set_probation(0);
}

void Frames::set_probation(size_t frames) {
  const size_t left = count_ - std::min(frames, count_);
  protected_share_.store(std::clamp(left, count_ / 4, count_ * 3 / 4), std::memory_order_relaxed);
}

Frame* Frames::take(Evict evict, size_t most_refusals) {
  if (Frame* const spare = take_spare()) return spare;
  size_t refusals = 0;
  // It takes four laps for a protected page to cool from the highest heat and leave.
  for (size_t step = 0; step < 5 * count_ && refusals < most_refusals; ++step) {
    Frame& frame = advance_hand();
    Standing standing = frame.standing.load(std::memory_order_relaxed);
    if (standing == Standing::free && frame.standing.compare_exchange_strong(standing, Standing::taken)) {
      return &frame;
    }
    if (standing == Standing::taken ||
        deserves_to_stay(frame, standing, refusals >= refusals_that_mean_shortage)) {
      continue;
    }
    if (evict(frame)) return &frame;
    ++refusals;
  }
  return nullptr;
}

void Frames::set_aside(Frame& frame) {
  give_back(frame);
  spare_.store(&frame);
}

Frame* Frames::take_spare() {
  if (spare_.load(std::memory_order_relaxed) == nullptr) [[likely]] {
    return nullptr;
  }
  Frame* const frame = spare_.exchange(nullptr);
  Standing free = Standing::free;
  return frame != nullptr && frame->standing.compare_exchange_strong(free, Standing::taken) ? frame : nullptr;
}

Frame& Frames::advance_hand() {
  constexpr auto relaxed = std::memory_order_relaxed;
  Stretch& stretch = stretches_[io::worker_index() % stretches_.size()];
  size_t index = stretch.next.load(relaxed);
  size_t left = stretch.left.load(relaxed);
  if (left == 0) {
    index = hand_.fetch_add(stretch_length_, relaxed) % count_;
    left = stretch_length_;
  }
  const size_t next = index + 1 == count_ ? 0 : index + 1;
  stretch.next.store(next, relaxed);
  stretch.left.store(left - 1, relaxed);
  Frame* const frames = reinterpret_cast<Frame*>(memory_.data());
  __builtin_prefetch(&frames[std::min(next + 3, count_ - 1)]);
  return frames[index];
}

bool Frames::deserves_to_stay(Frame& frame, Standing standing, bool is_short_of_room) {
  const uint8_t heat = frame.heat.load(std::memory_order_relaxed);
  if (standing == Standing::protected_) {
    const size_t share = protected_share_.load(std::memory_order_relaxed);
    if (!is_short_of_room && protected_count_.load(std::memory_order_relaxed) <= share) return true;
    frame.heat.store(heat / 2, std::memory_order_relaxed);
    return heat > 0;
  }
  if (standing == Standing::unread) {
    if (!is_short_of_room && frame.laps_unread.fetch_add(1, std::memory_order_relaxed) < most_laps_unread)
      return true;
    let_pass(frame);
    return false;
  }
  if (heat < heat_for_protection) return false;
  ++protected_count_;
  if (!frame.standing.compare_exchange_strong(standing, Standing::protected_)) --protected_count_;
  return true;
}

void Frames::let_pass(Frame& frame) {
  Standing unread = Standing::unread;
  if (frame.standing.compare_exchange_strong(unread, Standing::passing)) --unread_count_;
}

void Frames::admit(Frame& frame, Purpose purpose, bool is_second_miss) {
  CHECK(frame.standing.load(std::memory_order_relaxed) == Standing::taken);
  const PageId id = frame.page.id();
  const bool is_inner = frame.page.level() > 0;
  Standing standing = purpose == Purpose::demand ? Standing::on_probation : Standing::passing;
  if (is_inner || (is_second_miss && purpose == Purpose::demand)) {
    standing = Standing::protected_;
    ++protected_count_;
  } else if (purpose == Purpose::scan && unread_count_.load(std::memory_order_relaxed) < count_ / 8) {
    standing = Standing::unread;
    ++unread_count_;
    frame.laps_unread.store(0, std::memory_order_relaxed);
  }
  frame.owner.store(id, std::memory_order_relaxed);
  frame.heat.store(is_inner ? Frame::max_heat : 0, std::memory_order_relaxed);
  frame.standing.store(standing, std::memory_order_release);
}

void Frames::vacate(Frame& frame) {
  const PageId id = frame.owner.load(std::memory_order_relaxed);
  const Standing was = frame.standing.exchange(Standing::taken);
  CHECK(was != Standing::free && was != Standing::taken);
  if (was == Standing::protected_) --protected_count_;
  if (was == Standing::unread) --unread_count_;
  if (was == Standing::on_probation && frame.heat.load(std::memory_order_relaxed) > 0) {
    ghosts_[ghost_index(id)].store(ghost_mark(id), std::memory_order_relaxed);
  }
}

}  // namespace spillway::pool
