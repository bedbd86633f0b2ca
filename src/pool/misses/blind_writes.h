// A blind write logs a change to a leaf that is not in the cache, or of which only another part is. Its
// writer knows what the keys held. The directory knows the leaf's version, and Leeways its room. That is all
// that redo needs, and the forwarder takes the record to the leaf's holder like any other. Any thread may
// call it, under the page's latch.
//   BL1. Only leaves without a digest take blind writes, and only edits.
//   BL2. So the version that a fetch needs may not be durable yet. It asks for the last one that was
//        forwarded, and rolls the copy forward from the log's tail. A reader thus never waits for the log, or
//        starts again because of a writer.
//   BL3. A leaf that is being read from storage takes none. Storage gives only its latest version, and a
//        stream of writes could outdate every request.
#pragma once

#include <optional>

#include "log/tail_view.h"
#include "page/redo.h"
#include "pool/local/digests.h"
#include "pool/local/directory.h"
#include "pool/local/leeways.h"
#include "pool/misses/page_fetch.h"

namespace spillway::pool {

class BlindWrites {
 public:
  BlindWrites(Directory& directory, Leeways& leeways, const Digests& digests, const log::TailView& tail)
      : directory_(directory), leeways_(leeways), digests_(digests), tail_(tail) {}

  // These two are as in BufferPool.
  std::optional<LeafState> state_of(PageId leaf, const Sighting& sighting) const;
  void note(const page::Record& record, size_t leeway_bytes);

 private:
  Directory& directory_;
  Leeways& leeways_;
  const Digests& digests_;
  const log::TailView& tail_;
};

}  // namespace spillway::pool
