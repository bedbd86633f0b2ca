// Frames is the local cache's memory, and the policy that chooses what leaves it. Any thread may
// call it. journal/replacement.md says why it is as it is.
//   F1. A new page is on probation, and leaves when the clock hand next reaches it. It is protected
//       instead if it is an inner page, was used often meanwhile, or is soon missed again.
//   F2. The hand passes over protected pages while they fill no more than their share. So a scan,
//       or any other stream of pages that are used once, displaces none of them.
//       But they give way when the pages on probation cannot leave yet, for pins or for their redo.
//   F3. A use writes nothing to a page that is already hot, and there is no list and no lock.
//   F5. A page that was fetched for a scan stays until it has been read, for some laps of the hand. A scan
//       that gives way to payments would otherwise lose what it has read ahead, and miss page by page.
//       Such pages fill an eighth of the frames at most.
//   F6. Slices are small, and stay for many times as many misses as whole pages do. So "soon" is measured in
//       arrivals, not by whether the slice is still there. Otherwise most cold pages would be missed "again".
//   F7. A slice that is used again after that is hot. Most hot rows are used only once or twice in a lap.
//   F8. A slice that a transaction has asked for and not read yet stays for one more lap, and makes no way for another
//       slice of its leaf. With thousands in flight, its reader may be further back than "soon" (F6).
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <vector>

#include "base/lazy_memory.h"
#include "base/metrics.h"
#include "pool/local/frame.h"

namespace spillway::pool {

enum class Eviction : uint8_t {
  emptied,
  refused,  // Something in it cannot leave yet.
  kept,     // It is a slab with slices that deserve to stay.
};

struct Sweep {
  bool was_protected;
  bool is_short_of_room;
};

class Frames {
 public:
  // Empties the frame and calls vacate(), or returns false if it cannot now.
  using Evict = absl::FunctionRef<bool(Frame&)>;

  // The same for a slab, which is taken. Unless it empties it, it calls admit_slab().
  using SweepSlab = absl::FunctionRef<Eviction(Frame&, const Sweep&)>;

  explicit Frames(size_t count);

  // Null once so many pages have refused to leave. Follow it with admit() or give_back().
  Frame* take(Evict evict, SweepSlab sweep, size_t most_refusals);
  void give_back(Frame& frame) {
    CHECK(frame.standing.load(std::memory_order_relaxed) == Standing::taken);
    frame.standing.store(Standing::free, std::memory_order_release);
  }
  // The same, and the next take() looks there first. The hand has just passed it, and a short search
  // would not come round to it again.
  void set_aside(Frame& frame);

  // Both under the latch of the frame's page.
  void admit(Frame& frame, Purpose purpose, uint8_t earlier_misses);
  void vacate(Frame& frame);
  // A slice has been copied to a larger frame, which is taken.
  void relocate(Frame& from, Frame& to);
  void admit_slab(Frame& slab, bool is_protected);

  // What a sweep asks about each slice. Both age it.
  static bool deserves_protection(Frame& slice, const Sweep& terms);
  static bool awaits_its_reader(Frame& frame, bool is_short_of_room);

  static bool is_slice_in_demand(const Frame& frame) {  // F8.
    return frame.is_small() && frame.heat.load(std::memory_order_relaxed) == 0 &&
           frame.standing.load(std::memory_order_relaxed) == Standing::on_probation;
  }

  // Whether so few pages have come in since this slice that a miss on its page counts as a second one (F6).
  bool is_recent(const Frame& slice) const {
    return arrivals_.load(std::memory_order_relaxed) - slice.arrival < count_ * 3 / 8;
  }

  // For each use of a page that is not hot yet.
  void warm(Frame& frame, bool is_repeated) const {
    const uint8_t heat = frame.heat.load(std::memory_order_relaxed);
    const bool has_returned = frame.is_small() && heat > 0 && !is_repeated && !is_recent(frame);  // F7.
    frame.heat.store(has_returned ? Frame::max_heat : heat + 1, std::memory_order_relaxed);
  }

  void note_read(Frame& frame) {
    if (frame.standing.load(std::memory_order_relaxed) == Standing::unread) [[unlikely]] {
      let_pass(frame);
    }
  }

  // How often the page had been missed in quick succession, if it was used on probation a short while ago.
  // Otherwise zero. May err either way.
  uint8_t misses_before_departure(PageId id) const {
    const uint32_t misses = ghosts_[ghost_index(id)].load(std::memory_order_relaxed) ^ ghost_mark(id);
    return misses <= most_misses ? static_cast<uint8_t>(misses) : 0;
  }
  static uint8_t misses_until(const Frame& frame) {
    return std::min<uint8_t>(frame.earlier_misses + 1, most_misses);
  }
  void forget_departure(PageId id) {
    if (misses_before_departure(id) > 0) ghosts_[ghost_index(id)].store(0, std::memory_order_relaxed);
  }

  // How many frames the protected pages must leave to the others: from a quarter to three quarters.
  void set_probation(size_t frames);

  size_t count() const { return count_; }
  size_t protected_count() const { return protected_count_; }

 private:
  static constexpr uint8_t most_misses = 7;  // It fills the low bits of a ghost.

  // Each worker moves the hand a stretch at a time, and then works through the stretch alone.
  struct alignas(cache_line_bytes) Stretch {
    std::atomic<size_t> next = 0;
    std::atomic<size_t> left = 0;
    std::atomic<size_t> uncounted_arrivals = 0;
  };

  Frame* take_spare();
  Frame& advance_hand();
  uint64_t count_arrival();
  Eviction visit_slab(Frame& slab, Standing standing, bool is_short_of_room, SweepSlab sweep);
  bool has_too_many_protected() const;
  void let_pass(Frame& frame);
  bool deserves_to_stay(Frame& frame, Standing standing, bool is_short_of_room);
  size_t ghost_index(PageId id) const { return (raw(id) * 0x9e3779b97f4a7c15 >> 32) * ghosts_.size() >> 32; }
  static uint32_t ghost_mark(PageId id) { return static_cast<uint32_t>(raw(id)) * (most_misses + 1); }

  const size_t count_;
  const size_t stretch_length_;
  std::atomic<size_t> protected_share_ = 0;
  LazyMemory memory_;
  // Pages that left probation lately, by the low bits of their ids, with their misses. Newer ones overwrite older.
  std::vector<std::atomic<uint32_t>> ghosts_;

  alignas(cache_line_bytes) std::atomic<size_t> hand_ = 0;
  alignas(cache_line_bytes) std::atomic<size_t> protected_count_ = 0;
  alignas(cache_line_bytes) std::atomic<size_t> unread_count_ = 0;
  alignas(cache_line_bytes) std::atomic<uint64_t> arrivals_ = 0;  // But for scans' whole pages. In steps.
  std::array<Stretch, 64> stretches_;
  alignas(cache_line_bytes) std::atomic<Frame*> spare_ = nullptr;
};

}  // namespace spillway::pool
