#include "pool/eviction/evictor.h"

#include <algorithm>
#include <mutex>

#include "io/tasks/preemption.h"

namespace spillway::pool {

using memory::Holder;

namespace {

// Only its parent can prove a leaf from a memory node (S2). If that left first, the leaf would come from
// storage.
bool has_child_on_its_way(const page::Page& parent, Directory& directory) {
  for (size_t i = 0; i < parent.size() && parent.value(i).size() == sizeof(PageId); ++i) {
    const Entry* const child = directory.find(load<PageId>(parent.value(i).data()));
    if (child != nullptr && child->residence.glance().is_being_fetched()) return true;
  }
  return false;
}

}  // namespace

Frame* Evictor::try_take_frame(size_t most_refusals) {
  const auto preload_home = [this](PageId id) {
    remote_.preload_home_of(id);
    leeways_.preload(id);
  };
  const auto evict_slice = [this](Entry& entry, Frame& slice) { return try_evict_latched(entry, slice, 0); };
  return frames_.take(
      [this](Frame& frame) { return try_evict(frame); },
      [&](Frame& slab, const Sweep& terms) { return slabs_.sweep(slab, terms, preload_home, evict_slice); },
      most_refusals);
}

Frame* Evictor::try_take_frame_for_slice(size_t extent) {
  if (extent > Slabs::max_extent) return try_take_frame();
  if (Frame* const small = slabs_.try_allocate(extent)) return small;
  Frame* const empty = try_take_frame();
  // A sweep that empties no slab may still have left room in one.
  return empty != nullptr ? slabs_.allocate_from(*empty, extent) : slabs_.try_allocate(extent);
}

void Evictor::try_evict_slice(Entry& entry, uint16_t own_pins) {
  Frame& frame = Frame::of(*entry.residence.page());
  if (try_evict_latched(entry, frame, own_pins)) frames_.give_back(frame);
}

void Evictor::move_slice(Entry& entry, Frame& larger) {
  Frame& small = Frame::of(*entry.residence.page());
  larger.page.assign(small.page, larger.extent());
  frames_.relocate(small, larger);
  entry.residence.set_resident(larger.page);
}

Result<Frame*> Evictor::take_frame(io::Deadline deadline) {
  if (Frame* frame = try_take_frame()) return frame;
  ++waiting_;
  Result<Frame*> frame = poll_for_frame(deadline);
  --waiting_;
  return frame;
}

// A full pool is rare, and room comes from any unpin or any step of the log. Telling a waiter of
// each would cost all of them more than polling costs it. The waiters share a fixed effort, or their
// searching would starve the very tasks that make room.
Result<Frame*> Evictor::poll_for_frame(io::Deadline deadline) {
  constexpr io::Duration pause = std::chrono::microseconds(200);
  // Short enough for a client to hear within 5 s.
  constexpr io::Duration longest_standstill = std::chrono::seconds(4);
  constexpr io::Duration patience_without_majority = std::chrono::milliseconds(500);
  const io::Instant began = io::now();
  io::Deadline next_check = io::after(longest_standstill);
  uint64_t evictions = counters_.evictions.value();
  while (io::now() < deadline) {
    const size_t waiting = waiting_;
    RETURN_IF_ERROR(io::sleep_for(pause * (1 + waiting / 32)));
    if (Frame* frame = try_take_frame(std::max<size_t>(1024 / waiting, 32))) return frame;
    RETURN_IF_ERROR(io::check_for_interrupt());
    RETURN_IF_ERROR(tail_.failure());
    // Without a majority the pages that wait for the log stay for as long as the outage lasts.
    if (tail_.is_cut_off()) return tail_.explain_silence();
    // So they do while the keepers' disks hang. Other pages may still come and go, so readers get a chance.
    if (io::now() - began > patience_without_majority && tail_.lacks_majority())
      return tail_.explain_silence();
    if (io::now() < next_check) continue;
    const uint64_t evictions_before = std::exchange(evictions, counters_.evictions.value());
    if (evictions == evictions_before) {  // E4.
      return error(Code::unavailable, "every page in the cache is in use or waits for the log");
    }
    next_check = io::after(longest_standstill);
  }
  return error(Code::timed_out, "every page in the cache is in use or waits for the log");
}

bool Evictor::try_evict(Frame& frame) {
  Entry& entry = directory_[frame.owner.load(std::memory_order_relaxed)];
  const std::unique_lock lock(entry.latch, std::try_to_lock);
  return lock && entry.residence.is_resident() && entry.residence.page() == &frame.page &&
         try_evict_latched(entry, frame, 0);
}

bool Evictor::try_evict_latched(Entry& entry, Frame& frame, uint16_t own_pins) {
  const PageId id = frame.owner.load(std::memory_order_relaxed);
  Residence& residence = entry.residence;
  if (residence.is_being_fetched() || entry.pins.load(std::memory_order_relaxed) > own_pins ||
      !may_leave(frame.page)) {
    return false;
  }
  if (frame.page.level() == 1 && has_child_on_its_way(frame.page, directory_)) [[unlikely]] {
    return false;
  }
  CHECK(frame.page.id() == id);
  CHECK(frame.page.lsn() < tail_.durable());  // R1.
  if (frame.page.kind() == page::Kind::free) {
    residence.set_freed(frame.page.lsn());
  } else if (frame.page.kind() == page::Kind::blank) {
    residence.set_absent(frame.base_version);
  } else {
    CHECK(frame.page.lsn() >= frame.base_version);  // A version never goes back.
    digests_.remember(frame.page);
    park(id, entry);
    residence.set_absent(frame.page.lsn());
  }
  if (digests_.needs_digest(frame.page)) {
    leeways_.forget(id);
  } else {
    leeways_.set(id, leeway_in(frame.page));
  }
  frames_.vacate(frame);
  counters_.evictions.add();
  return true;
}

bool Evictor::is_worth_a_place(PageId id, const Frame& frame) {
  if (frame.has_only_been_scanned()) return false;
  return frame.standing.load(std::memory_order_relaxed) == Standing::protected_ ||
         parking_.admits(id, remote_.capacity_pages(), [this] { return counters_.remote_reads.value(); });
}

void Evictor::park(PageId id, Entry& entry) {
  page::Page& page = *entry.residence.page();
  const Holder holder = entry.holder;
  const Holder home = remote_.home_of(id);
  if (holder == home || home == Holder::nobody() || directory_.withheld().contains(id, page.lsn())) return;
  if (page.is_confidential()) return;
  // Its holder has only just turned late. Moving pages away, and soon back, would make other busy nodes late
  // too.
  if (holder != Holder::nobody() && holder == remote_.steady_home_of(id)) return;
  if (!is_whole(page)) return counters_.lost_copies.add();  // That calls the refill.
  if (remote_.is_full(home) && !is_worth_a_place(id, Frame::of(page))) return;
  page.seal();
  // The answer may come, and disown the copy, as soon as it is submitted.
  entry.holder = home;
  if (remote_.submit(home, {memory::Action::park, id, page.lsn(), page.bytes()})) {
    counters_.parked_pages.add();
    remote_.submit(holder, {memory::Action::drop, id, page.lsn()});
  } else {
    entry.holder = holder;
    counters_.lost_copies.add();
  }
}

}  // namespace spillway::pool
