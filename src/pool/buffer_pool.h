// BufferPool keeps pages in local frames, spills them into memory nodes, and falls back on storage.
// Tasks on any worker may call it. docs/internals/tiered-pool.md tells how its parts work together.
//   B1. A page leaves its frame only when its redo is durable (R1), so losing a copy loses nothing.
//   B2. A fetched copy is installed only if its checksum, id and exact version are right (R2).
//   B3. No call waits long for a memory node, and eviction never does (R4).
//   B4. Reaching a resident page touches only that page's own entry and frame.
//   B5. A memory node can forge the entries of a leaf that it is asked for, and nothing else
//       (misses/screen.h).
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/metrics.h"
#include "base/units.h"
#include "io/environment.h"
#include "log/protocol/lineage.h"
#include "memory/member.h"
#include "pool/local/frame_budget.h"
#include "pool/local/guards.h"
#include "pool/local/inner_pages.h"
#include "pool/local/read_ahead_budget.h"
#include "pool/misses/page_fetch.h"

namespace spillway::log {
class TailView;
}
namespace spillway::memory {
class Segment;
}
namespace spillway::page {
class PageSource;
struct Record;
}  // namespace spillway::page

namespace spillway::pool {

struct Internals;
struct PoolState;

enum class PoolRole : uint8_t {
  primary,
  standby,        // Its pages change by replay, and it owns its memory nodes.
  guest_standby,  // It has none, and fetches from the primary's.
};

struct PoolOptions {
  static constexpr uint64_t min_cache_bytes = 16 * page::page_bytes;

  ClusterId cluster{};
  Epoch epoch{};         // This primary's, with which it fences its predecessor on the memory nodes (R3).
  log::Lineage lineage;  // Of its log. A memory node gives up the copies of any other history.
  uint64_t cache_bytes = 256 * MiB;
  // The most that the refill has any one node send or receive: a memory node of 8 million pages in 200 s.
  // Zero leaves lost copies to misses.
  uint64_t refill_pages_per_second = 40'000;
  bool holds_trees = true;  // Only a test of the pool by itself has pages that no parent can vouch for.
  std::shared_ptr<PoolState> inherited;      // Of a pool of the same size that has been destroyed.
  std::shared_ptr<memory::Segment> carried;  // See misses/carried_pages.h.
  PoolRole role = PoolRole::primary;
  DirectoryOptions directory;
};

// The counters of `spillway status`.
struct PoolStatistics {
  uint64_t local_cache_bytes = 0;
  uint64_t local_hits = 0;
  uint64_t remote_reads = 0;
  uint64_t storage_reads = 0;
  uint64_t evictions = 0;
  uint64_t remote_copies_rejected = 0;
  uint64_t refilled_pages = 0;
  uint64_t pages_to_refill = 0;  // That their homes lack and have room for.
  uint64_t refill_seconds_left = 0;
  bool is_balanced = false;  // The refill has ended since the nodes last changed: a draining node may go.
};

struct KeptPage {
  FrameReservation frame;
  PinnedPage page;
};

class BufferPool {
 public:
  // It starts with no memory nodes. All guards must be gone before it is destroyed.
  BufferPool(io::Environment& environment, log::TailView& tail, page::PageSource& storage,
             const PoolOptions& options);
  ~BufferPool();

  // Suspends on a miss. A page that was never written is not_found.
  Result<PinnedPage> pin(PageId id, const Need& need, io::Deadline deadline);

  // The same for a reader. On a standby only this may be asked for a slice, since replay drops one even if it
  // is pinned.
  Result<SharedPage> await_shared(PageId id, const Need& need, io::Deadline deadline);
  // A standby applies a group page by page. This returns when all pages show the group of that record.
  Status await_whole_group(Lsn record, io::Deadline deadline);
  // On a standby, a page is also not_found if it has been freed further on in the log, where the stores are
  // already. This waits for the page's next record. False on a primary.
  Result<bool> await_replay_of_missing(PageId id, io::Deadline deadline);
  // The cheap way to a resident page: no pin, and no suspension. Empty if pin() would have to wait.
  SharedPage try_shared(PageId id, const Need& need = Need::whole());
  // For a writer, who gets the latch also if the page does not meet the need. It is empty if the latch stays
  // taken for some microseconds, so the caller may hold other latches, in any order.
  ExclusivePage try_exclusive(PageId id, const Need& need);

  // Asks the processor for the beginning of the page, if that is resident.
  void preload_page(PageId id);
  // It takes no latch, and so gives only a hint.
  bool seems_whole(PageId id);

  // For many descents at once. Whoever reads pages that way counts them.
  InnerPages inner_pages();
  void count_local_hits(uint64_t pages);

  // The LSN of the page's last record, wherever the page is. Nothing if that has yet to be learned.
  std::optional<Lsn> version_of(PageId id);
  // For a position that this pool has seen. It asks nobody, and so is true in doubt.
  bool may_have_changed_since(PageId id, Lsn position);

  // ---- Blind writes (misses/blind_writes.h). None of these suspends.
  // Nothing if the leaf takes none, or may have been split or merged since it was sighted.
  std::optional<LeafState> state_of(PageId leaf, const Sighting& sighting);
  void preload_state_of(PageId leaf);
  // The page need not be resident. The next two calls need this latch.
  ExclusivePage latch_wherever_it_is(PageId id);
  std::optional<LeafState> state_of_latched(PageId leaf, const Sighting& sighting);
  // The record is in the log, and has used up so much of its leaf's leeway.
  void note_blind_write(const page::Record& record, size_t leeway_bytes);

  // For a page that is about to be formatted. Nothing is fetched, so until the format is applied
  // the page is blank, or whatever was resident. Dropping it unformatted changes nothing.
  Result<PinnedPage> create(PageId id, io::Deadline deadline);

  // A slice has less room in its frame than its leaf has free. So a writer calls this before it logs a change
  // that adds `growth` bytes (R10). The slice may move (U3). It never suspends, and returns false if there is
  // no frame. The writer then lets go of its latches, calls await_frame(), and tries again.
  [[nodiscard]] bool make_room(const ExclusivePage& page, size_t growth) {
    return growth <= page->room_bytes() || enlarge(page, growth);
  }
  Status await_frame(io::Deadline deadline);

  // The record at `lsn` has freed a page that its writer had not pinned. The page leaves the cache, and
  // whoever still comes to it finds it free. It never suspends. The caller holds no latch.
  void free(PageId id, Lsn lsn);

  // Starts fetching. It never suspends, and gives up if too much is under way already.
  // Returns whether pin() would have to wait.
  bool prefetch(PageId id, const Need& need);
  // The same for many pages, at far less cost for each. The caller holds no latch.
  void prefetch(std::span<PageFetch> fetches);
  Lsn sighting_time() const;
  size_t prefetch(std::span<const PageId> ids);  // Returns how many of them are missing.  // For a scan.
  ReadAheadBudget& read_ahead_budget();

  // Whoever waits for a page while holding other pins reserves them all first (R10), so that such
  // callers cannot fill the pool and then wait for each other. too_large beyond the limit.
  Result<FrameReservation> reserve_frames(size_t frames, io::Deadline deadline);
  size_t reservable_frames() const;

  // Keeps a page from leaving while its user waits for something else, such as a lock. It fetches
  // nothing, and does nothing if an eighth of the pool is kept already.
  KeptPage keep(PageId id);

  // From now on no memory node can forge even the entries of the tree's leaves. They then come only whole,
  // and from storage unless this pool has had them before.
  void guard_tree(RootId root);
  void stop_guarding_tree(RootId root, bool lives_on);
  bool is_guarded(RootId root) const;

  // No memory node is sent this page or its redo, until it is freed. While the refill is held, none is sent
  // a page that this primary has not touched: that leaves time to find those that are to be withheld.
  void withhold(PageId id);
  bool is_withheld(PageId id) const;
  void hold_refill(bool is_held);

  // For what is asked of storage and needs no frame.
  page::PageSource& storage();

  // Replaces the membership, at any time. It waits a moment for new nodes to answer.
  void set_memory_nodes(const std::vector<memory::Member>& members);
  std::vector<memory::MemberStatus> memory_nodes() const;
  // The nodes of another zone that should have copies of the same pages. The refill asks them before storage.
  void set_other_pool(const std::vector<memory::Member>& members);

  // For a guest_standby.
  void set_primarys_nodes(const std::vector<memory::Member>& members);

  // For a standby, and for the primary that briefs it.
  Internals internals();
  std::shared_ptr<PoolState> state() const;
  // For PoolOptions::carried of the program that is to replace this one.
  Result<std::shared_ptr<memory::Segment>> pack_carried_pages(log::TimelineId timeline);
  // Waits until the memory nodes that answer in time have all durable redo.
  Status flush(io::Deadline deadline);

  PoolStatistics statistics() const;
  void report(MetricsVisitor& visitor) const;

 private:
  bool enlarge(const ExclusivePage& slice, size_t growth);

  struct Parts;
  const std::unique_ptr<Parts> parts_;
};

}  // namespace spillway::pool
