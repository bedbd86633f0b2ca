// Loader brings pages in: from their holders, and from the other pool or storage when that fails or is late. Any
// task may call it.
//   L1. A page has one fetch at a time, which all who miss it share.
//   L2. A fetch is a mark in the page's entry and nothing more. Whichever copy arrives first, from
//       whichever request, is checked against the entry under its latch (R2). So an answer that is
//       late, repeated or meant for an earlier fetch needs no special care.
//   L3. A first miss on a few keys fetches a slice. So does the next, in place of the old slice, or of all
//       keys from that one's to its own if it is still in use. Only the fourth in quick succession fetches the
//       whole page, which costs as many bytes as 50 slices (journal/fewer-bytes.md).
//   L4. Every fetch ends, with a page or with the error of its own read from storage.
//   L5. Nobody keeps the page that they want pinned while they wait for a frame. It may be a resident slice,
//       and a crowd that each want more of one would otherwise hold all frames, and wait for ever.
//   L6. On a standby, replay changes pages that are absent, and so also those that are being fetched. A whole
//       copy that it has overtaken is rolled forward, under the latch. One that is ahead of it waits.
//   L7. Long work waits a moment for each new page while the log's tail is about to overtake the forwarder.
//       The memory nodes would never get those pages, and nobody would know until each was missed.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "page/page_source.h"
#include "pool/eviction/evictor.h"
#include "pool/local/guards.h"
#include "pool/misses/cache_bypass.h"
#include "pool/misses/carried_pages.h"
#include "pool/misses/deciding_reads.h"
#include "pool/misses/fetch_tag.h"
#include "pool/misses/install.h"
#include "pool/misses/listing.h"
#include "pool/misses/open_fetches.h"
#include "pool/misses/page_fetch.h"
#include "pool/misses/read_queue.h"
#include "pool/misses/screen.h"
#include "pool/misses/versions.h"
#include "pool/misses/waiters.h"

namespace spillway::pool {

class OtherPoolReader;

Purpose purpose_of(const Need& need);

class Loader {
 public:
  static constexpr uint8_t misses_before_whole_page = 3;  // L3.

  struct Parts {
    Directory& directory;
    Frames& frames;
    Evictor& evictor;
    Versions& versions;
    Listings& listings;
    memory::RemoteTier& remote;
    log::TailView& tail;
    page::PageSource& storage;
    Counters& counters;
    OpenFetches* standbys_fetches = nullptr;  // Null on a primary.
    CacheBypass* bypass = nullptr;            // Null on a standby.
    OtherPoolReader* other_pool = nullptr;    // Likewise.
    const CarriedPages* carried = nullptr;
  };

  Loader(io::Environment& environment, const Parts& parts, const Screen& screen);
  void stop();

  Status load(PinnedPage& pinned, const Need& need, io::Deadline deadline);
  Status create(PageId id, io::Deadline deadline);

  void prefetch(std::span<PageFetch> fetches);
  void free(PageId id, Lsn lsn);
  // Under the latch of an entry whose whole page has come by other means than a fetch.
  void note_arrival(PageId id, Entry& entry);
  // L6. It waits until the page needs other versions than these, for some seconds at most.
  Status await_replay(PageId id, VersionRange versions, io::Deadline deadline);

  size_t open_fetches() const { return standbys_fetches_->size(); }  // Only on a standby.
  size_t queued_demands() const { return demands_.size(); }

  // For the Receiver.
  ArrivalTable& arrivals_on(size_t worker) { return arrival_tables_[worker]; }
  bool ask_storage(PageId id);
  void go_on_to_storage(PageId id);  // For the OtherPoolReader.
  void end_fetch_for_want_of_a_frame(PageId id);
  Verdict pass_over(PageId id, Lsn asked, page::Page& copy, Credit credit);
  Verdict install_and_wake(PageId id, Lsn asked, Frame& copy, Origin origin);

 private:
  // False if there is no frame.
  bool load_freed(PageId id);
  Status await_frame(PinnedPage& pinned, io::Deadline deadline);
  Status let_the_forwarder_keep_up(io::Deadline deadline);
  bool may_bypass_cache(const PageFetch& fetch) const;
  void prefetch_if_missing(PageFetch& fetch);
  void learn_and_read_ahead(PageId id, io::Instant queued_at);
  FetchTag tag_for_this_worker(RootId sighted_in, Arrivals* arrivals);

  // Under the entry's exclusive latch.
  Status recall_if_freed(PageId id, Entry& entry);
  void admit_empty(PageId id, Entry& entry, Frame& frame);
  bool make_way_for_long_work(Entry& entry, const PageFetch& fetch);
  void give_up_an_old_slice(Entry& entry, const Need& need, uint16_t own_pins);
  memory::KeysBody keys_to_fetch(const Entry& entry, const PageFetch& fetch, RootId sighted_in) const;
  void begin_fetch(Entry& entry, const PageFetch& fetch);
  Lsn last_version_before(Lsn position, Lsn needed) const;
  void hasten_fetch(Entry& entry, const PageFetch& fetch);
  // The other pool comes first, if it may have the page.
  void ask_storage(PageId id, Entry& entry);
  void queue_for_storage(PageId id, Entry& entry);
  void end_fetch(PageId id, Entry& entry, const Status& outcome);

  void read_from_storage(PageId id, io::Instant queued_at);
  io::Deadline deadline_of_read(io::Instant queued_at) const;
  Status read_and_install(PageId id, VersionRange versions, Purpose purpose, io::Deadline deadline);

  void catch_up(const Entry& entry, page::Page& copy) const;

  Directory& directory_;
  Frames& frames_;
  Evictor& evictor_;
  Versions& versions_;
  memory::RemoteTier& remote_;
  log::TailView& tail_;
  page::PageSource& storage_;
  Counters& counters_;
  const Screen& screen_;
  OpenFetches* const standbys_fetches_;
  CacheBypass* const bypass_;
  OtherPoolReader* const other_pool_;
  const CarriedPages* const carried_;
  Waiters waiters_;
  std::vector<ArrivalTable> arrival_tables_;  // One for each worker.
  std::atomic<io::Instant> storage_answered_at_{};
  DecidingReads deciding_reads_;
  ReadQueue demands_;
  ReadQueue background_reads_;
  ReadQueue unknown_reads_ahead_;  // Their versions have to be learned first.
};

}  // namespace spillway::pool
