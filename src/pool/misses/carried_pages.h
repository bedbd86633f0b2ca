// CarriedPages lets a primary start warm when another program takes its place in the same process. Its leaves are on
// the memory nodes. But those are not believed about an inner node (S2 in screen.h), so each of these would come from
// storage, which takes the longer the larger the database is. Any thread may call it.
//   CA1. Only durable versions are carried, and only within one timeline. There a page's id and version name one
//        content (LI2).
//   CA2. A page is given out only for exactly its version, and only if it passes its checksum (R2). So the segment
//        may be emptied at any time.
#pragma once

#include <memory>
#include <span>

#include "log/protocol/lineage.h"
#include "log/tail_view.h"
#include "memory/segment.h"
#include "pool/local/digests.h"
#include "pool/local/directory.h"

namespace spillway::pool {

class CarriedPages {
 public:
  // It copies them while the pool is in use, so this is no part of the pause.
  static Result<std::shared_ptr<memory::Segment>> pack(Directory& directory, const Digests& digests,
                                                       const log::TailView& tail, log::TimelineId timeline,
                                                       uint64_t cache_bytes);

  // It has none if the segment is null, or of another timeline or layout.
  CarriedPages(std::shared_ptr<memory::Segment> segment, log::TimelineId timeline);

  // That frees the page's memory.
  bool take(PageId id, Lsn version, page::Page& out) const;

 private:
  struct Header {
    uint64_t format;
    log::TimelineId timeline;
    uint64_t count;
    uint64_t pages_offset;
  };
  // They follow the header, sorted by their ids.
  struct Place {
    PageId id;
    uint64_t index;
  };

  const std::shared_ptr<memory::Segment> segment_;
  std::span<const Place> places_;
  uint64_t pages_offset_ = 0;
};

}  // namespace spillway::pool
