#include "pool/evictor.h"

#include <mutex>

namespace spillway::pool {

using memory::Holder;

Frame* Evictor::try_take_frame() {
  return frames_.take([this](Frame& frame) { return try_evict(frame); });
}

// A full pool is rare, and room comes from any unpin or any step of the log. Telling a waiter of
// each would cost all of them more than polling costs it.
Result<Frame*> Evictor::take_frame(io::Deadline deadline) {
  constexpr io::Duration pause = std::chrono::microseconds(200);
  while (true) {
    if (Frame* frame = try_take_frame()) return frame;
    RETURN_IF_ERROR(tail_.failure());
    if (io::now() >= deadline) {
      return error(Code::timed_out, "every page in the cache is in use or waits for the log");
    }
    RETURN_IF_ERROR(io::sleep_for(pause));
  }
}

bool Evictor::try_evict(Frame& frame) {
  const PageId id = frame.owner.load(std::memory_order_relaxed);
  Entry& entry = directory_[id];
  const std::unique_lock lock(entry.latch, std::try_to_lock);
  Residence& residence = entry.residence;
  if (!lock || !residence.is_resident() || residence.page() != &frame.page || residence.is_being_fetched() ||
      entry.pins.load(std::memory_order_relaxed) > 0 || !may_leave(frame.page)) {
    return false;
  }
  park(id, entry);
  const bool was_never_formatted = frame.page.kind() == page::Kind::blank;
  residence.set_absent(was_never_formatted ? frame.base_version : frame.page.lsn());
  frames_.vacate(frame);
  counters_.evictions.add();
  return true;
}

void Evictor::park(PageId id, Entry& entry) {
  page::Page& page = *entry.residence.page();
  const Holder holder = entry.holder;
  const Holder home = remote_.home_of(id);
  if (holder == home || home == Holder::nobody() || !may_leave(page)) return;
  if (!is_whole(page)) return counters_.lost_copies.add();  // That calls the refill.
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
