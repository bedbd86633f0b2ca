#include "pool/buffer_pool.h"

#include <algorithm>
#include <cmath>

#include "pool/eviction/directory_trimmer.h"
#include "pool/eviction/probation_sizer.h"
#include "pool/local/pool_state.h"
#include "pool/misses/blind_writes.h"
#include "pool/misses/loader.h"
#include "pool/misses/other_pool_reader.h"
#include "pool/misses/receiver.h"
#include "pool/refill/refill.h"
#include "pool/standby/internals.h"

namespace spillway::pool {
namespace {

void note_use(Frames& frames, const page::Page& page, const Need& need) {
  Frame& frame = Frame::of(page);
  frame.count_use();
  frames.note_read(frame);
  if (frame.is_hot() || (page.level() == 0 && purpose_of(need) != Purpose::demand)) return;
  frames.warm(frame, need.is_repeated);
}

size_t frames_in(uint64_t cache_bytes) {
  CHECK(cache_bytes >= PoolOptions::min_cache_bytes);
  // The frames' bookkeeping comes out of the cache too, but costs a small one no frame.
  return cache_bytes / page::page_bytes - cache_bytes / page::page_bytes * cache_line_bytes / sizeof(Frame);
}

}  // namespace

struct BufferPool::Parts {
  Parts(io::Environment& environment, log::TailView& tail, page::PageSource& storage,
        const PoolOptions& options)
      : cache_bytes(options.cache_bytes),
        is_inherited(options.inherited != nullptr),
        state(options.inherited
                  ? options.inherited
                  : std::make_shared<PoolState>(frames_in(cache_bytes), options.directory.block_pages)),
        probation_sizer(environment, frames, counters),
        read_ahead_budget(frames.count() / 16),
        budget(frames.count() / 2),
        keeping_budget(frames.count() / 8),
        versions(directory, storage, tail.start(), counters),
        forwarder(environment, directory, tail, remote, counters),
        listings(directory, versions, forwarder, remote, counters),
        leeways(directory, options.role == PoolRole::primary),
        evictor(directory, frames, digests, leeways, tail, forwarder, remote, counters),
        shared{directory, frames, evictor, versions, listings, remote, tail, storage, counters},
        blind_writes(directory, leeways, digests, tail),
        screen(directory, digests, tail, options.holds_trees),
        bypass({directory, leeways, blind_writes, screen, evictor, remote, tail, counters}),
        standbys_fetches(options.role == PoolRole::primary ? nullptr : std::make_unique<OpenFetches>()),
        primarys_nodes(options.role != PoolRole::guest_standby
                           ? nullptr
                           : std::make_unique<memory::RemoteTier>(environment, options.cluster, options.epoch,
                                                                  options.lineage, receiver,
                                                                  memory::Seating(), memory::Tenure::guest)),
        loader(environment, parts_for_misses(), screen),
        receiver(environment, parts_for_misses(), screen, loader),
        other_pool(
            shared, screen, loader,
            [&environment, cluster = options.cluster, epoch = options.epoch,
             lineage = options.lineage](memory::Listener& listener) {
              return std::make_unique<memory::RemoteTier>(environment, cluster, epoch, lineage, listener,
                                                          memory::Seating(), memory::Tenure::guest);
            },
            [this] { return !refill.is_balanced(); }),
        remote(environment, options.cluster, options.epoch, options.lineage, receiver, state->seating),
        trimmer(environment, options.directory, *state, forwarder, remote, counters),
        refill({environment, shared, forwarder, options.cluster, options.refill_pages_per_second,
                options.role != PoolRole::primary},
               trimmer) {
    if (state->end != PageId{0}) versions.note_in_use(PageId{raw(state->end) - 1});
    forwarder.start();
    if (primarys_nodes) primarys_nodes->watch_owner([&tail] { return tail.end(); });
  }

  // The loader and the remote tier call each other, so both must be still before either goes.
  ~Parts() {
    refill.stop();
    trimmer.stop();
    forwarder.stop();
    receiver.stop();
    loader.stop();
    remote.stop();
    other_pool.stop();
    if (primarys_nodes) primarys_nodes->stop();
    if (standbys_fetches) {
      receiver.stop();  // The links may have given it more to do.
      standbys_fetches->abandon_all(directory);
    }
    state->end = versions.end();
    state->seating = remote.seating();
  }

  // Only misses know of the primary's nodes, so nothing is ever parked, forwarded or refilled there.
  Loader::Parts parts_for_misses() {
    return {directory,
            frames,
            evictor,
            versions,
            listings,
            primarys_nodes ? *primarys_nodes : remote,
            shared.tail,
            shared.storage,
            counters,
            standbys_fetches.get(),
            standbys_fetches ? nullptr : &bypass,
            standbys_fetches ? nullptr : &other_pool};
  }

  // The loader has let go of the latch when it returns, and a standby's replay may drop the page just then (U1).
  Result<SharedPage> load(PinnedPage& pinned, const Need& need, io::Deadline deadline) {
    while (true) {
      const io::Instant start = io::now();
      RETURN_IF_ERROR(loader.load(pinned, need, deadline));
      counters.miss_waits.record(io::now() - start);
      SharedPage page = pinned.shared();
      if (!satisfies(directory[pinned.id()], need)) continue;
      note_use(frames, *page, need);
      return page;
    }
  }

  const uint64_t cache_bytes;
  const bool is_inherited;
  Counters counters;
  const std::shared_ptr<PoolState> state;
  Directory& directory = state->directory;
  Frames& frames = state->frames;
  Digests& digests = state->digests;
  ProbationSizer probation_sizer;
  ReadAheadBudget read_ahead_budget;
  FrameBudget budget;
  FrameBudget keeping_budget;
  Versions versions;
  Forwarder forwarder;
  Listings listings;
  Leeways leeways;
  Evictor evictor;
  const Loader::Parts shared;
  BlindWrites blind_writes;
  Screen screen;
  CacheBypass bypass;
  const std::unique_ptr<OpenFetches> standbys_fetches;
  const std::unique_ptr<memory::RemoteTier> primarys_nodes;
  Loader loader;
  Receiver receiver;
  OtherPoolReader other_pool;
  memory::RemoteTier remote;
  DirectoryTrimmer trimmer;
  Refill refill;
};

BufferPool::BufferPool(io::Environment& environment, log::TailView& tail, page::PageSource& storage,
                       const PoolOptions& options)
    : parts_(std::make_unique<Parts>(environment, tail, storage, options)) {}

BufferPool::~BufferPool() = default;

Result<PinnedPage> BufferPool::pin(PageId id, const Need& need, io::Deadline deadline) {
  CHECK(!parts_->standbys_fetches || !need.keys);  // U1.
  PinnedPage pinned(id, parts_->directory[id]);
  if (!try_shared(id, need)) [[unlikely]] {
    RETURN_IF_ERROR(parts_->load(pinned, need, deadline).status());
  }
  return pinned;
}

Result<SharedPage> BufferPool::await_shared(PageId id, const Need& need, io::Deadline deadline) {
  PinnedPage pinned(id, parts_->directory[id]);
  if (SharedPage page = try_shared(id, need)) return page;
  return parts_->load(pinned, need, deadline);
}

Status BufferPool::await_whole_group(Lsn record, io::Deadline deadline) {
  return parts_->standbys_fetches ? parts_->shared.tail.wait_durable(record, deadline) : Status();
}

Result<bool> BufferPool::await_replay_of_missing(PageId id, io::Deadline deadline) {
  if (!parts_->standbys_fetches) return false;
  RETURN_IF_ERROR(parts_->loader.await_replay(id, {no_lsn, no_lsn}, deadline));
  return true;
}

SharedPage BufferPool::try_shared(PageId id, const Need& need) {
  Entry& entry = parts_->directory[id];
  SharedPage page(entry);
  if (!satisfies(entry, need)) return {};
  CHECK(page->id() == id);
  note_use(parts_->frames, *page, need);
  parts_->counters.local_hits.add();
  return page;
}

ExclusivePage BufferPool::try_exclusive(PageId id, const Need& need) {
  Entry& entry = parts_->directory[id];
  if (!entry.latch.try_lock_briefly()) return {};
  ExclusivePage page(entry, std::adopt_lock);
  if (!satisfies(entry, need)) return page;
  CHECK(page->id() == id);
  note_use(parts_->frames, *page, need);
  return page;
}

void BufferPool::preload_page(PageId id) {
  constexpr size_t usual_slice_bytes = 10 * cache_line_bytes;
  const Residence seen = parts_->directory[id].residence.glance();
  if (!seen.is_resident()) return;
  const char* const page = seen.page()->data();
  const char* const end = page + (seen.may_be_slice() ? usual_slice_bytes : cache_line_bytes);
  for (const char* line = page - Frame::bookkeeping_bytes; line < end; line += cache_line_bytes)
    preload_shared(line);
  if (!seen.may_be_slice()) seen.page()->prefetch_fences();
}

bool BufferPool::seems_whole(PageId id) {
  const Residence seen = parts_->directory[id].residence.glance();
  return seen.is_resident() && !seen.may_be_slice();
}

InnerPages BufferPool::inner_pages() { return InnerPages(parts_->directory); }
void BufferPool::count_local_hits(uint64_t pages) { parts_->counters.local_hits.add(pages); }

std::optional<Lsn> BufferPool::version_of(PageId id) {
  Entry& entry = parts_->directory[id];
  const SharedPage page(entry);
  if (entry.residence.is_absent() || entry.residence.is_freed()) return entry.residence.version();
  if (entry.residence.is_unknown() || page->kind() == page::Kind::blank) return std::nullopt;
  return page->lsn();
}

bool BufferPool::may_have_changed_since(PageId id, Lsn position) {
  const Lsn version = version_of(id).value_or(no_lsn);
  return version != no_lsn ? version >= position : parts_->directory.floor_of(id) > position;  // D4.
}

std::optional<LeafState> BufferPool::state_of(PageId leaf, const Sighting& sighting) {
  const SharedPage latched(parts_->directory[leaf]);
  return state_of_latched(leaf, sighting);
}

void BufferPool::preload_state_of(PageId leaf) {
  preload_object(parts_->directory[leaf]);
  parts_->leeways.preload(leaf);
}

ExclusivePage BufferPool::latch_wherever_it_is(PageId id) { return ExclusivePage(parts_->directory[id]); }

std::optional<LeafState> BufferPool::state_of_latched(PageId leaf, const Sighting& sighting) {
  return parts_->blind_writes.state_of(leaf, sighting);
}

void BufferPool::note_blind_write(const page::Record& record, size_t leeway_bytes) {
  parts_->blind_writes.note(record, leeway_bytes);
  parts_->counters.blind_writes.add();
}

Result<PinnedPage> BufferPool::create(PageId id, io::Deadline deadline) {
  PinnedPage pinned(id, parts_->directory[id]);
  RETURN_IF_ERROR(parts_->loader.create(id, deadline));
  return pinned;
}

bool BufferPool::enlarge(const ExclusivePage& slice, size_t growth) {
  // Half as much again, so that many small changes cause few moves.
  Frame* const larger = parts_->evictor.try_take_frame_for_slice((slice->least_extent() + growth) * 3 / 2);
  if (larger != nullptr) parts_->evictor.move_slice(parts_->directory[slice->id()], *larger);
  return larger != nullptr;
}

Status BufferPool::await_frame(io::Deadline deadline) {
  ASSIGN_OR_RETURN(Frame* const frame, parts_->evictor.take_frame(deadline));
  parts_->frames.set_aside(*frame);
  return {};
}

void BufferPool::free(PageId id, Lsn lsn) {
  parts_->digests.forget(id);
  parts_->directory.withheld().note_freed(id, lsn);
  parts_->loader.free(id, lsn);
}

bool BufferPool::prefetch(PageId id, const Need& need) {
  PageFetch fetch{id, need};
  parts_->loader.prefetch({&fetch, 1});
  return fetch.is_missing;
}

void BufferPool::prefetch(std::span<PageFetch> fetches) { parts_->loader.prefetch(fetches); }

// Every page that has left the cache is older than this, and it changes seldom enough to be cheap to read.
Lsn BufferPool::sighting_time() const { return parts_->forwarder.position(); }

size_t BufferPool::prefetch(std::span<const PageId> ids) {
  size_t missing = 0;
  const memory::Outbox::Burst together;
  // Any more would push each other out of a small pool before they are read.
  for (const PageId id : ids.first(std::min(ids.size(), parts_->frames.count() / 8))) {
    missing += prefetch(id, Need::scan()) ? 1 : 0;
  }
  return missing;
}

ReadAheadBudget& BufferPool::read_ahead_budget() { return parts_->read_ahead_budget; }

Result<FrameReservation> BufferPool::reserve_frames(size_t frames, io::Deadline deadline) {
  return parts_->budget.reserve(frames, deadline);
}

size_t BufferPool::reservable_frames() const { return parts_->budget.total(); }

KeptPage BufferPool::keep(PageId id) {
  FrameReservation frame = parts_->keeping_budget.try_reserve(1);
  if (frame == nullptr) return {};
  return {std::move(frame), PinnedPage(id, parts_->directory[id])};
}

void BufferPool::guard_tree(RootId root) { parts_->digests.guard(root); }

bool BufferPool::is_guarded(RootId root) const { return parts_->digests.is_guarded(root); }

void BufferPool::stop_guarding_tree(RootId root, bool lives_on) {
  parts_->digests.stop_guarding(root);
  if (lives_on) parts_->digests.forget_leaves_of(root);
}

void BufferPool::withhold(PageId id) { parts_->directory.withheld().add(id, parts_->shared.tail.end()); }
bool BufferPool::is_withheld(PageId id) const { return parts_->directory.withheld().contains(id, max_lsn); }
void BufferPool::hold_refill(bool is_held) { parts_->refill.set_held(is_held); }

page::PageSource& BufferPool::storage() { return parts_->shared.storage; }

void BufferPool::set_memory_nodes(const std::vector<memory::Member>& members) {
  parts_->remote.set_members(members);
}

void BufferPool::set_primarys_nodes(const std::vector<memory::Member>& members) {
  parts_->primarys_nodes->set_members(members);
}

void BufferPool::set_other_pool(const std::vector<memory::Member>& members) {
  parts_->refill.other_pool().set_members(members);
  if (!parts_->standbys_fetches) parts_->other_pool.set_members(members);
}

std::vector<memory::MemberStatus> BufferPool::memory_nodes() const { return parts_->remote.members(); }

Internals BufferPool::internals() {
  return {parts_->refill.context(), parts_->digests, parts_->screen,
          parts_->loader,           parts_->trimmer, parts_->refill};
}

std::shared_ptr<PoolState> BufferPool::state() const { return parts_->state; }

Status BufferPool::flush(io::Deadline deadline) {
  RETURN_IF_ERROR(parts_->forwarder.wait_for_lag(0, deadline));
  for (const memory::RemoteTier::Connection& node : parts_->remote.steady_connections()) {
    if (parts_->remote.health_of(node.holder) == memory::Health::up)
      RETURN_IF_ERROR(parts_->remote.flush(node.holder, deadline));
  }
  return {};
}

PoolStatistics BufferPool::statistics() const {
  const Counters& counters = parts_->counters;
  return {.local_cache_bytes = parts_->cache_bytes,
          .local_hits = counters.local_hits.value(),
          .remote_reads = counters.remote_reads.value(),
          .storage_reads = counters.storage_reads.value(),
          .evictions = counters.evictions.value(),
          .remote_copies_rejected = counters.rejected_copies.value(),
          .refilled_pages = counters.refilled_pages.value(),
          .pages_to_refill = parts_->refill.pages_to_go(),
          .refill_seconds_left = parts_->refill.seconds_to_go(),
          .is_balanced = parts_->refill.is_balanced()};
}

namespace {

// Of all nodes together, and of the largest.
std::pair<uint64_t, uint64_t> capacity_in_use(const std::vector<memory::MemberStatus>& nodes) {
  uint64_t all_bytes = 0;
  uint64_t largest_bytes = 0;
  for (const memory::MemberStatus& node : nodes) {
    if (node.health != memory::Health::down && !node.is_left_out && !node.member.draining)
      all_bytes += node.member.capacity_bytes;
    largest_bytes = std::max(largest_bytes, node.member.capacity_bytes);
  }
  return {all_bytes, largest_bytes};
}

}  // namespace

void BufferPool::report(MetricsVisitor& visitor) const {
  const Counters& counters = parts_->counters;
  const auto count = [&](std::string_view name, std::string_view help, const Counter& counter) {
    visitor.counter(name, help, counter.value());
  };
  const auto show = [&](std::string_view name, std::string_view help, uint64_t value) {
    visitor.gauge(name, help, static_cast<double>(value));
  };
  count("local_hits_total", "Pages found in the local cache", counters.local_hits);
  count("remote_reads_total", "Misses served by memory nodes", counters.remote_reads);
  count("slice_reads_total", "Slices that came from memory nodes", counters.slice_reads);
  count("uncached_reads_total", "Slices that went straight to a batch, past the local cache",
        counters.uncached_reads);
  count("storage_reads_total", "Misses read from storage", counters.storage_reads);
  count("withheld_reads_total", "Reads from storage of pages that no memory node may hold",
        counters.withheld_reads);
  count("raced_reads_total", "Fetches from a late memory node that were raced against storage",
        counters.raced_reads);
  visitor.counter("other_pool_reads_total",
                  "Misses that a standby's memory nodes served, in place of storage",
                  parts_->other_pool.reads());
  count("repeated_reads_total", "Misses of pages that left before their transaction committed",
        counters.repeated_reads);
  count("blind_writes_total", "Changes to leaves that were logged without fetching them",
        counters.blind_writes);
  count("evictions_total", "Pages that left the local cache", counters.evictions);
  count("parked_pages_total", "Whole pages sent to memory nodes", counters.parked_pages);
  count("unforwarded_redo_bytes_total", "Redo that left the log's tail before memory nodes got it",
        counters.unforwarded_bytes);
  count("remote_copies_lost_total", "Copies found missing, or never sent", counters.lost_copies);
  count("remote_copies_rejected_total", "Copies that were stale, damaged or of another page",
        counters.rejected_copies);
  count("remote_copies_unproven_total",
        "Copies that only storage could vouch for, and that were read from there", counters.unproven_copies);
  count("refilled_pages_total", "Pages taken to their home in the background", counters.refilled_pages);
  count("versions_learned_total", "Entries of the page directory that were read from storage",
        counters.learned_versions);
  count("versions_forgotten_total", "Entries that it gave up as cold", counters.forgotten_versions);
  show("pages_to_refill", "Pages whose copy is lost or away from its home", parts_->refill.pages_to_go());
  show("refill_under_way", "1 from a change of the memory nodes until the refill has ended",
       parts_->refill.is_balanced() ? 0 : 1);
  show("refill_seconds_left", "How long those will take, at the recent rate", parts_->refill.seconds_to_go());
  show("forwarding_lag_bytes", "Durable redo that memory nodes have yet to be sent",
       parts_->forwarder.lag_bytes());
  show("started_warm", "1 if this primary kept the cache that it had as a standby",
       parts_->is_inherited ? 1 : 0);
  show("local_cache_bytes", "The size of the local cache", parts_->cache_bytes);
  show("protected_cache_bytes", "The part of it that is past probation",
       parts_->frames.protected_count() * page::page_bytes);
  show("page_directory_bytes", "Memory for the page directory", parts_->directory.memory_bytes());
  show("queued_storage_reads", "Misses that wait their turn at storage", parts_->loader.queued_demands());
  const auto [remote_bytes, node_bytes] = capacity_in_use(parts_->remote.members());
  show("remote_memory_bytes", "The capacity of the memory nodes that are in use", remote_bytes);
  show("hot_set_bytes", "The remote memory that would serve 99% of repeated misses",
       counters.reuse.hot_pages() * page::page_bytes);
  show("reads_saved_by_a_memory_node_percent",
       "Of the reads from storage, those that one more memory node would save",
       std::llround(
           100 * counters.reuse.share_saved(remote_bytes / page::page_bytes, node_bytes / page::page_bytes)));
  visitor.histogram("miss_wait_seconds", "Waits for a page that was not in the local cache",
                    counters.miss_waits);
  visitor.histogram("storage_read_seconds", "Reads of a page from storage", counters.storage_read_times);
  parts_->remote.report(visitor);
}

}  // namespace spillway::pool
