// Evictor makes room, on the thread that needs it. That takes no waiting: a page that leaves is at
// most copied into a memory node's outbox. Any thread may call it.
//   E1. A page leaves only when its redo is durable (R1) and forwarded. Its entry then has its version.
//   E2. A page whose home has a copy is not sent: the forwarded redo has kept that copy current.
//   E3. A page that no node will take leaves all the same. Storage can rebuild it (R4).
//   E4. A wait for a frame ends with an error once no page at all has left for some seconds (R11).
//   E5. A node that is full is sent only pages that are likely to be missed again, and never those of a scan.
#pragma once

#include "log/tail_view.h"
#include "memory/remote_tier.h"
#include "pool/eviction/forwarder.h"
#include "pool/eviction/parking_policy.h"
#include "pool/eviction/slabs.h"
#include "pool/local/counters.h"
#include "pool/local/digests.h"
#include "pool/local/directory.h"
#include "pool/local/frames.h"
#include "pool/local/leeways.h"

namespace spillway::pool {

class Evictor {
 public:
  Evictor(Directory& directory, Frames& frames, Digests& digests, Leeways& leeways, const log::TailView& tail,
          const Forwarder& forwarder, memory::RemoteTier& remote, Counters& counters)
      : directory_(directory),
        frames_(frames),
        digests_(digests),
        leeways_(leeways),
        tail_(tail),
        forwarder_(forwarder),
        remote_(remote),
        counters_(counters),
        slabs_(directory, frames) {}

  // Null if the pages that it tried are pinned, or wait for their redo.
  Frame* try_take_frame(size_t most_refusals = 64);
  Result<Frame*> take_frame(io::Deadline deadline);
  // A frame with at least that extent, which is small if the extent is. Null as for try_take_frame().
  Frame* try_take_frame_for_slice(size_t extent);

  // These two are called under the entry's exclusive latch, for a page in a small frame.
  // Makes it leave, unless it cannot or has more pins than the caller's own.
  void try_evict_slice(Entry& entry, uint16_t own_pins);
  // Moves it to a larger frame, which is taken.
  void move_slice(Entry& entry, Frame& larger);

  // Every record before this has been sent to the holder of its page.
  Lsn forwarded() const { return forwarder_.position(); }

 private:
  Result<Frame*> poll_for_frame(io::Deadline deadline);
  bool try_evict(Frame& frame);
  bool try_evict_latched(Entry& entry, Frame& frame, uint16_t own_pins);
  // Gives the page's home a current copy, if it lacks one.
  void park(PageId id, Entry& entry);
  bool may_leave(const page::Page& page) const { return page.lsn() < forwarded(); }
  bool is_worth_a_place(PageId id, const Frame& frame);  // E5.

  Directory& directory_;
  Frames& frames_;
  Digests& digests_;
  Leeways& leeways_;
  const log::TailView& tail_;
  const Forwarder& forwarder_;
  memory::RemoteTier& remote_;
  Counters& counters_;
  Slabs slabs_;
  ParkingPolicy parking_;
  std::atomic<size_t> waiting_ = 0;
};

}  // namespace spillway::pool
