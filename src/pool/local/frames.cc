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

Frame* Frames::take(Evict evict, SweepSlab sweep, size_t most_refusals) {
  if (Frame* const spare = take_spare()) return spare;
  size_t refusals = 0;
  // It takes four laps for a protected page to cool from the highest heat and leave.
  for (size_t step = 0; step < 5 * count_ && refusals < most_refusals; ++step) {
    Frame& frame = advance_hand();
    Standing standing = frame.standing.load(std::memory_order_relaxed);
    if (standing == Standing::free && frame.standing.compare_exchange_strong(standing, Standing::taken)) {
      return &frame;
    }
    const bool is_short_of_room = refusals >= refusals_that_mean_shortage;
    if (standing == Standing::slab || standing == Standing::protected_slab) {
      const Eviction eviction = visit_slab(frame, standing, is_short_of_room, sweep);
      if (eviction == Eviction::emptied) return &frame;
      refusals += eviction == Eviction::refused ? 1 : 0;
      continue;
    }
    if (standing == Standing::taken || deserves_to_stay(frame, standing, is_short_of_room)) continue;
    if (evict(frame)) return &frame;
    ++refusals;
  }
  return nullptr;
}

Eviction Frames::visit_slab(Frame& slab, Standing standing, bool is_short_of_room, SweepSlab sweep) {
  const bool is_protected = standing == Standing::protected_slab;
  if (is_protected && !is_short_of_room && !has_too_many_protected()) return Eviction::kept;
  if (!slab.standing.compare_exchange_strong(standing, Standing::taken)) return Eviction::kept;
  if (is_protected) --protected_count_;
  return sweep(slab, {is_protected, is_short_of_room});
}

bool Frames::has_too_many_protected() const {
  return protected_count_.load(std::memory_order_relaxed) > protected_share_.load(std::memory_order_relaxed);
}

bool Frames::deserves_protection(Frame& slice, const Sweep& terms) {
  const uint8_t heat = slice.heat.load(std::memory_order_relaxed);
  if (!terms.was_protected && !terms.is_short_of_room) return heat >= heat_for_protection;
  slice.heat.store(heat / 2, std::memory_order_relaxed);
  return heat >= (terms.was_protected ? 1 : heat_for_protection);
}

bool Frames::awaits_its_reader(Frame& frame, bool is_short_of_room) {
  const bool is_for_scan = frame.standing.load(std::memory_order_relaxed) == Standing::unread;
  return (is_for_scan || is_slice_in_demand(frame)) && !is_short_of_room &&
         frame.laps_unread.fetch_add(1, std::memory_order_relaxed) < (is_for_scan ? most_laps_unread : 1);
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
    if (!is_short_of_room && !has_too_many_protected()) return true;
    frame.heat.store(heat / 2, std::memory_order_relaxed);
    return heat > 0;
  }
  if (standing == Standing::unread) {
    if (awaits_its_reader(frame, is_short_of_room)) return true;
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
  if (frame.standing.compare_exchange_strong(unread, Standing::passing) && !frame.is_small()) --unread_count_;
}

void Frames::admit(Frame& frame, Purpose purpose, uint8_t earlier_misses) {
  CHECK(frame.standing.load(std::memory_order_relaxed) == Standing::taken);
  const PageId id = frame.page.id();
  const bool is_inner = frame.page.level() > 0;
  Standing standing = purpose == Purpose::demand ? Standing::on_probation : Standing::passing;
  if (frame.is_small()) {
    if (purpose == Purpose::scan) standing = Standing::unread;
  } else if (is_inner || (earlier_misses > 0 && !frame.page.is_slice() && purpose == Purpose::demand)) {
    standing = Standing::protected_;
    ++protected_count_;
  } else if (purpose == Purpose::scan && unread_count_.load(std::memory_order_relaxed) < count_ / 8) {
    standing = Standing::unread;
    ++unread_count_;
  }
  frame.earlier_misses = earlier_misses;
  frame.laps_unread.store(0, std::memory_order_relaxed);
  frame.arrival = purpose == Purpose::demand || frame.is_small() ? count_arrival()
                                                                 : arrivals_.load(std::memory_order_relaxed);
  frame.owner.store(id, std::memory_order_relaxed);
  frame.heat.store(is_inner ? Frame::max_heat : 0, std::memory_order_relaxed);
  frame.standing.store(standing, std::memory_order_release);
}

uint64_t Frames::count_arrival() {
  constexpr auto relaxed = std::memory_order_relaxed;
  std::atomic<size_t>& uncounted = stretches_[io::worker_index() % stretches_.size()].uncounted_arrivals;
  const size_t count = uncounted.load(relaxed) + 1;
  const bool is_step = count >= std::min<size_t>(count_ / 128, 1024);
  uncounted.store(is_step ? 0 : count, relaxed);
  return is_step ? arrivals_.fetch_add(count, relaxed) + count : arrivals_.load(relaxed);
}

void Frames::admit_slab(Frame& slab, bool is_protected) {
  CHECK(slab.standing.load(std::memory_order_relaxed) == Standing::taken);
  if (is_protected) ++protected_count_;
  slab.standing.store(is_protected ? Standing::protected_slab : Standing::slab, std::memory_order_release);
}

void Frames::relocate(Frame& from, Frame& to) {
  constexpr auto relaxed = std::memory_order_relaxed;
  CHECK(from.is_small() && to.standing.load(relaxed) == Standing::taken);
  to.owner.store(from.owner.load(relaxed), relaxed);
  to.heat.store(from.heat.load(relaxed), relaxed);
  to.origin.store(from.origin.load(relaxed), relaxed);
  to.base_version = from.base_version;
  to.arrival = from.arrival;
  to.earlier_misses = from.earlier_misses;
  const Standing standing = from.standing.exchange(Standing::free);
  to.standing.store(standing == Standing::unread ? Standing::passing : standing, std::memory_order_release);
}

void Frames::vacate(Frame& frame) {
  const PageId id = frame.owner.load(std::memory_order_relaxed);
  const Standing was = frame.standing.exchange(Standing::taken);
  CHECK(was != Standing::free && was != Standing::taken);
  if (was == Standing::protected_) --protected_count_;
  if (was == Standing::unread && !frame.is_small()) --unread_count_;
  if (was == Standing::on_probation && frame.heat.load(std::memory_order_relaxed) > 0 &&
      (!frame.is_small() || is_recent(frame))) {
    ghosts_[ghost_index(id)].store(ghost_mark(id) + misses_until(frame), std::memory_order_relaxed);
  }
}

}  // namespace spillway::pool
