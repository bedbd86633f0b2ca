// Installing a fetched copy. This is the one place that decides whether a copy is the right one (R2),
// and it does so under the latch of the page, against what the directory says at that moment.
//   I1. For a page that is absent, a copy or a slice of one must have exactly the entry's version.
//   I2. A resident slice is widened with a wider copy of any durable version from the one that it
//       was cut from up to its own. Only the keys outside the slice are taken from that copy, and
//       for those all these versions are exactly the latest: a blind write to them counts as a new cut.
//   I3. What is resident never shrinks, so a pin that was satisfied stays satisfied.
//   I4. A page in a whole frame never gets a small one, so what create() has pinned can be formatted.
//   I5. A leaf's copy that is as new as was asked for, and lacks only blind writes, is first rolled forward
//       (BL2).
#pragma once

#include "log/tail_view.h"
#include "pool/local/directory.h"
#include "pool/local/frames.h"
#include "pool/misses/need.h"

namespace spillway::pool {

// For all of these the caller holds the entry's latch.

inline bool satisfies(const Entry& entry, const Need& need) {
  if (!entry.residence.is_resident()) return false;
  const page::Page& page = *entry.residence.page();
  return is_whole(page) || (page.is_slice() && need.is_met_by_slice(page.fences()));
}

struct VersionRange {
  Lsn oldest;
  Lsn newest;

  bool operator==(const VersionRange&) const = default;
};

// Of a copy that would complete the page.
VersionRange acceptable_versions(const Entry& entry);

enum class Verdict : uint8_t {
  installed,
  not_wanted,
  outgrown,  // A slice that could not be rolled forward, or widen another. The whole page will tell whether it was wrong.
  wrong,
};

// How often the page was missed in quick succession before the miss in hand.
uint8_t earlier_misses(PageId id, const Entry& entry, const Frames& frames);

// What install() would say. It may graft the resident slice onto `copy`.
Verdict judge(PageId id, const Entry& entry, page::Page& copy, Lsn asked, const log::TailView& tail);

// `copy` has passed its checksum. Its frame is the pool's again afterwards, whatever the verdict.
Verdict install(PageId id, Entry& entry, Frame& copy, Frames& frames, Lsn asked, const log::TailView& tail);

}  // namespace spillway::pool
