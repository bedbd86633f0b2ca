// CacheBypass fetches rows for the task that is about to change them, and leaves the cache as it is. The
// cache has room for one slice of a leaf. So batches that meet in a leaf would wait for each other's fetches,
// and then fetch the whole page, as if it were hot. Their commits need no leaf (pool/misses/blind_writes.h).
// A pipeline of short transactions uses it only for the leaves that somebody else is fetching.
//   CB1. Such a fetch is only a hint, and leaves no mark in the page's entry. If its answer is late, wrong or
//        unproven, the task fetches the leaf in the usual way, which also deals with the node.
//   CB2. An answer passes the same checks as a slice that is installed (R2, S1 to S4).
//   CB3. A sample of the fetches does go through the cache, which thus still finds the leaves that are hot.
#pragma once

#include <absl/functional/function_ref.h>

#include "pool/eviction/evictor.h"
#include "pool/misses/answer_queue.h"
#include "pool/misses/blind_writes.h"
#include "pool/misses/fetch_tag.h"
#include "pool/misses/screen.h"

namespace spillway::pool {

class CacheBypass {
 public:
  struct Parts {
    Directory& directory;
    Leeways& leeways;
    const BlindWrites& blind_writes;
    const Screen& screen;
    const Evictor& evictor;
    memory::RemoteTier& remote;
    const log::TailView& tail;
    Counters& counters;
  };

  explicit CacheBypass(const Parts& parts) : parts_(parts) {}

  // For one key, whose Arrivals has UncachedRows. False if the fetch has to go through the cache.
  bool try_fetch(PageFetch& fetch, absl::FunctionRef<FetchTag(RootId sighted_in)> make_tag);
  void preload_for(PageId leaf) const { parts_.leeways.preload(leaf); }
  void take(const FetchAnswer& answer, UncachedRows& rows);

 private:
  std::optional<Lsn> version_to_ask_for(const PageFetch& fetch);
  bool make_current(page::Page& slice);

  const Parts parts_;
};

}  // namespace spillway::pool
