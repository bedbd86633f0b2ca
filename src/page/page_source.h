// PageSource is the primary's view of the truth: whatever can rebuild pages from durable redo.
// Any task may call it. It tries other replicas and waits for lagging ones until the deadline.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "io/network.h"
#include "io/tasks/clock.h"
#include "page/doubt.h"
#include "page/leaf_outline.h"
#include "page/page.h"

namespace spillway::page {

enum class ReadPriority : uint8_t {
  demand,      // A transaction waits for it.
  background,  // A read ahead, which must not delay demands.
};

struct PageRange {
  PageId first;
  PageId end;

  uint64_t size() const { return raw(end) - raw(first); }
};

struct OutlineQuery {
  std::span<const PageRange> ranges;
  Lsn position;  // Durable. Each outline is of the page as it was then, or at any later time.
  io::Deadline deadline;
  // Is given the outlines of the pages from `first` on, all in one range. It runs on the caller's worker.
  absl::FunctionRef<void(PageId first, std::span<const LeafOutline>)> take;
};

enum class StoreChoice : bool { those_with_news, all };
using RecordDoubts = absl::FunctionRef<Status(std::span<const Doubt>)>;

class PageSource {
 public:
  virtual ~PageSource() = default;

  // Fills `out` with exactly that version, which must be durable; sealed, and verified (R2). Fails
  // as `conflict` if the page has changed since and that version can no longer be built.
  virtual Status read(PageId id, Lsn version, Page& out, ReadPriority priority, io::Deadline deadline) = 0;

  // For repairs. Fills `out` with that version or a later one, even if it is quarantined.
  virtual Status read_as_stored(PageId id, Lsn at_least, Page& out, io::Deadline deadline) {
    return read(id, at_least, out, ReadPriority::demand, deadline);
  }

  // The versions of the pages from `first` on, from a store that has applied the log at least up to
  // `settled_end` (R8); no_lsn for a page that is free or was never written. A page that has changed since
  // `settled_end` may be given any of its later versions: the caller made those, and knows better.
  virtual Status read_versions(PageId first, Lsn settled_end, std::span<Lsn> out, io::Deadline deadline) = 0;

  // Has the stores build and check the pages, and pass on only their outlines, in any order. It leaves out
  // what no store can give: the caller then has to read those pages, and so learns why.
  virtual void read_outlines(const OutlineQuery& /*query*/) {}

  // Passes on the doubts that the stores have found. They forget those for which `record` succeeds, and only its
  // failure is returned: a store that is away keeps its doubts for later.
  virtual Status read_doubts(StoreChoice /*stores*/, RecordDoubts /*record*/) { return {}; }

  // The nodes that take orders to send a page to a memory node (page/transfer/protocol.h). The same ones
  // have the pages that follow it, up to `end`. It never suspends.
  struct Location {
    std::vector<io::Address> stores;
    PageId end;
  };
  virtual Location locate(PageId id) = 0;
};

}  // namespace spillway::page
