#include "pool/misses/loader.h"

#include <memory>
#include <shared_mutex>

#include "base/preload.h"
#include "io/tasks/priority.h"
#include "page/apply.h"
#include "pool/misses/other_pool_reader.h"
#include "pool/misses/recent_redo.h"

namespace spillway::pool {
namespace {

using memory::Action;
using memory::Holder;

// Twice what keeps storage busy at 30,000 reads a second and 3 ms each.
constexpr size_t max_storage_readers = 192;
constexpr size_t max_background_learners = 64;
constexpr size_t max_queued_prefetches = 1024;
constexpr size_t usual_small_frame_bytes = 6 * cache_line_bytes;
// Short enough for a client to hear within 5 s that storage cannot be reached.
constexpr io::Duration storage_patience = std::chrono::seconds(4);
constexpr io::Duration least_storage_patience = std::chrono::milliseconds(100);
// A copy from storage is dear, so it waits a moment for a frame. No longer, since a slice cannot leave while
// it is being widened, and such slices may be all that there is (L5).
constexpr io::Duration frame_patience = std::chrono::milliseconds(100);
constexpr io::Duration forwarder_patience = std::chrono::milliseconds(20);

// Keeps the codes that mean something else to a transaction from reaching it.
Status explain(PageId id, const Status& failed_read) {
  Code code = failed_read.code();
  if (code == Code::conflict) code = Code::fenced;  // We have not changed the page, so a successor has.
  if (code == Code::timed_out || code == Code::overloaded) code = Code::unavailable;
  return error(code, "reading page {} from storage: {}", id, failed_read.message());
}

void make_free(PageId id, Lsn version, page::Page& page) {
  CHECK_OK(page::apply({.page = id, .lsn = version, .kind = page::RecordKind::free}, page));
}

}  // namespace

// An UPDATE of a million rows uses each leaf a hundred times by key, and then never again.
Purpose purpose_of(const Need& need) {
  return need.once || io::is_long_work() ? Purpose::scan : Purpose::demand;
}

Loader::Loader(io::Environment& environment, const Parts& parts, const Screen& screen)
    : directory_(parts.directory),
      frames_(parts.frames),
      evictor_(parts.evictor),
      versions_(parts.versions),
      remote_(parts.remote),
      tail_(parts.tail),
      storage_(parts.storage),
      counters_(parts.counters),
      screen_(screen),
      standbys_fetches_(parts.standbys_fetches),
      bypass_(parts.bypass),
      other_pool_(parts.other_pool),
      carried_(parts.carried),
      demands_(environment, max_storage_readers, std::bind_front(&Loader::read_from_storage, this)),
      background_reads_(environment, max_storage_readers, std::bind_front(&Loader::read_from_storage, this)),
      unknown_reads_ahead_(environment, max_background_learners,
                           std::bind_front(&Loader::learn_and_read_ahead, this)) {
  arrival_tables_.reserve(environment.worker_count());
  while (arrival_tables_.size() < environment.worker_count())
    arrival_tables_.emplace_back(counters_.miss_waits);
}

void Loader::stop() {
  unknown_reads_ahead_.stop();
  demands_.stop();
  background_reads_.stop();
}

Status Loader::load(PinnedPage& pinned, const Need& need, io::Deadline deadline) {
  const PageId id = pinned.id();
  while (true) {
    Entry& entry = directory_[id];  // Anew, since a wait for a frame lets go of the pin (D1).
    std::unique_lock lock(entry.latch);
    if (satisfies(entry, need)) return {};
    if (entry.residence.is_unknown()) {
      lock.unlock();
      RETURN_IF_ERROR(versions_.learn(id, deadline));
      continue;
    }
    RETURN_IF_ERROR(recall_if_freed(id, entry));
    if (entry.residence.is_freed()) {
      lock.unlock();
      if (!load_freed(id)) RETURN_IF_ERROR(await_frame(pinned, deadline));
      continue;
    }
    if (acceptable_versions(entry).oldest == no_lsn) {
      return error(Code::not_found, "page {} was never written", id);
    }
    if (entry.residence.is_being_fetched()) {
      hasten_fetch(entry, {id, need});
    } else {
      give_up_an_old_slice(entry, need, /*own_pins=*/1);
      begin_fetch(entry, {id, need});
    }
    const Status fetched = waiters_.wait(id, std::move(lock), deadline);
    // If the copy found no frame, there is no point in asking again until there is one.
    RETURN_IF_ERROR(fetched.is(Code::overloaded) ? await_frame(pinned, deadline) : fetched);
  }
}

// Stores list a free page as never written. But a writer's stale hint may lead to one that we have freed and
// then forgotten, and must find it free. On a standby it may be free only further on in the log.
Status Loader::recall_if_freed(PageId id, Entry& entry) {
  if (!entry.residence.is_absent() || entry.residence.version() != no_lsn || standbys_fetches_ != nullptr)
    return {};
  // Unless we still lead, a successor may have freed it, and a sound tree would look damaged. That holds for
  // a block that we learn for the first time too.
  RETURN_IF_ERROR(tail_.failure());
  if (tail_.is_cut_off() || tail_.lacks_majority()) return tail_.explain_silence();
  const Lsn floor = directory_.floor_of(id);
  if (floor != no_lsn) entry.residence.set_freed(Lsn{raw(floor) - 1});
  return {};
}

Status Loader::await_frame(PinnedPage& pinned, io::Deadline deadline) {
  const PageId id = pinned.id();
  pinned.release();  // L5.
  ASSIGN_OR_RETURN(Frame* const frame, evictor_.take_frame(deadline));
  frames_.set_aside(*frame);
  pinned = PinnedPage(id, directory_[id]);
  return {};
}

// L7.
Status Loader::let_the_forwarder_keep_up(io::Deadline deadline) {
  const auto is_far_behind = [this] {
    return evictor_.forwarded() + tail_.capacity_bytes() / 2 < tail_.end();
  };
  if (!is_far_behind() || !io::is_long_work() || !remote_.has_members()) return {};
  const io::Deadline end = std::min(deadline, io::after(forwarder_patience));
  while (is_far_behind() && io::now() < end) RETURN_IF_ERROR(io::sleep_for(std::chrono::milliseconds(1)));
  return {};
}

Status Loader::create(PageId id, io::Deadline deadline) {
  RETURN_IF_ERROR(versions_.learn_ahead(id, deadline));
  versions_.note_in_use(id);
  Entry& entry = directory_[id];
  const auto has_whole_frame = [&entry] {
    return entry.residence.is_resident() && !Frame::of(*entry.residence.page()).is_small();
  };
  if (const std::shared_lock lock(entry.latch); has_whole_frame()) return {};
  RETURN_IF_ERROR(let_the_forwarder_keep_up(deadline));
  ASSIGN_OR_RETURN(Frame* const frame, evictor_.take_frame(deadline));
  const std::lock_guard lock(entry.latch);
  if (has_whole_frame()) {
    frames_.give_back(*frame);
    return {};
  }
  if (entry.residence.is_resident()) {
    evictor_.move_slice(entry, *frame);
    return {};
  }
  // The format will go there. Until it is forwarded, the refill would take the page for a lost one.
  if (version_to_keep(entry) == no_lsn) entry.holder = remote_.home_of(id);
  admit_empty(id, entry, *frame);
  return {};
}

// A stale pointer has led to a free page. No tier has it, but there is nothing to know except its version.
bool Loader::load_freed(PageId id) {
  Frame* const frame = evictor_.try_take_frame();
  if (frame == nullptr) return false;
  Entry& entry = directory_[id];
  const std::lock_guard lock(entry.latch);
  if (entry.residence.is_freed()) {
    admit_empty(id, entry, *frame);
  } else {
    frames_.give_back(*frame);
  }
  return true;
}

void Loader::admit_empty(PageId id, Entry& entry, Frame& frame) {
  frame.base_version = entry.residence.version();
  frame.origin.store(Origin::counted, std::memory_order_relaxed);
  frame.page.make_blank(id);
  if (entry.residence.is_freed()) make_free(id, frame.base_version, frame.page);
  frames_.admit(frame, Purpose::demand, /*earlier_misses=*/0);
  entry.residence.set_resident(frame.page);
}

void Loader::free(PageId id, Lsn lsn) {
  Entry& entry = directory_[id];
  const std::lock_guard lock(entry.latch);
  Residence& residence = entry.residence;
  // Another task may have given the page a new use already.
  if ((residence.is_resident() ? residence.page()->lsn() : residence.version()) > lsn) return;
  if (residence.is_being_fetched()) end_fetch(id, entry, {});
  if (residence.is_resident()) {
    Frame& frame = Frame::of(*residence.page());
    if (entry.pins.load(std::memory_order_relaxed) > 0) return make_free(id, lsn, frame.page);
    frames_.vacate(frame);
    frames_.give_back(frame);
  }
  residence.set_freed(lsn);
}

// Each loop asks the processor for what the next will touch, so that the cache misses of all pages overlap.
void Loader::prefetch(std::span<PageFetch> fetches) {
  for (const PageFetch& fetch : fetches) preload_shared(&directory_[fetch.id]);
  for (PageFetch& fetch : fetches) {
    Entry& entry = directory_[fetch.id];
    const Residence seen = entry.residence.glance();
    // A hint about a hot page must not write to its latch.
    fetch.is_missing = !seen.is_resident() || seen.may_be_slice();
    if (!fetch.is_missing) continue;
    remote_.preload(entry.holder.load(std::memory_order_relaxed));
    if (may_bypass_cache(fetch)) bypass_->preload_for(fetch.id);
    if (!seen.is_resident()) continue;
    preload(&Frame::of(*seen.page()), usual_small_frame_bytes);
    remote_.preload_home_of(fetch.id);  // The slice may have to leave.
  }
  for (const PageFetch& fetch : fetches) {
    if (fetch.is_missing)
      remote_.preload_further(directory_[fetch.id].holder.load(std::memory_order_relaxed));
  }
  for (PageFetch& fetch : fetches) {
    const auto make_tag = [&](RootId tree) { return tag_for_this_worker(tree, fetch.arrivals); };
    if (fetch.is_missing && !(may_bypass_cache(fetch) && bypass_->try_fetch(fetch, make_tag)))
      prefetch_if_missing(fetch);
  }
}

bool Loader::may_bypass_cache(const PageFetch& fetch) const {
  return fetch.arrivals != nullptr && fetch.arrivals->uncached_rows() != nullptr && bypass_ != nullptr;
}

void Loader::prefetch_if_missing(PageFetch& fetch) {
  Entry& entry = directory_[fetch.id];
  const std::lock_guard lock(entry.latch);
  fetch.is_missing = !satisfies(entry, fetch.need);
  if (entry.residence.is_unknown()) [[unlikely]] {
    if (purpose_of(fetch.need) == Purpose::scan && unknown_reads_ahead_.size() < max_queued_prefetches)
      unknown_reads_ahead_.push(fetch.id);
    return;
  }
  if (!fetch.is_missing || entry.residence.is_freed() || acceptable_versions(entry).oldest == no_lsn) {
    return;
  }
  fetch.is_contended = entry.residence.is_being_fetched();
  if (fetch.is_contended) return hasten_fetch(entry, fetch);
  const Holder holder = remote_.resolve(fetch.id, entry.holder);
  const bool is_for_storage = remote_.health_of(holder) != memory::Health::up;
  if (is_for_storage && demands_.size() + background_reads_.size() > max_queued_prefetches) return;
  give_up_an_old_slice(entry, fetch.need, /*own_pins=*/0);
  if (entry.residence.is_resident() && !make_way_for_long_work(entry, fetch)) return;
  begin_fetch(entry, fetch);
}

// The leaves of a cold table may each lie in another block. Its scan would otherwise learn them one by one.
void Loader::learn_and_read_ahead(PageId id, io::Instant queued_at) {
  PageFetch fetch{id, Need::scan()};
  if (versions_.learn(id, deadline_of_read(queued_at)).ok()) prefetch_if_missing(fetch);
}

// L3. Widening it would cost a whole page on the wire and in the cache, for two rows that are both cold.
void Loader::give_up_an_old_slice(Entry& entry, const Need& need, uint16_t own_pins) {
  if (!entry.residence.is_resident() || !need.keys) return;
  const Frame& frame = Frame::of(*entry.residence.page());
  const bool is_done_with = frame.heat.load(std::memory_order_relaxed) > 0 &&
                            Frames::misses_until(frame) < misses_before_whole_page;
  const bool is_forgotten = !frames_.is_recent(frame) && !Frames::is_slice_in_demand(frame);  // F8.
  if (frame.is_small() && (is_done_with || is_forgotten)) evictor_.try_evict_slice(entry, own_pins);
}

// L3. None for the whole page.
memory::KeysBody Loader::keys_to_fetch(const Entry& entry, const PageFetch& fetch, RootId sighted_in) const {
  const Need& need = fetch.need;
  if (!need.keys || earlier_misses(fetch.id, entry, frames_) >= misses_before_whole_page ||
      !screen_.may_come_as_slice(fetch.id, sighted_in)) {
    return {};
  }
  memory::KeysBody keys = memory::write_keys(*need.keys, need.includes_upper);
  if (entry.residence.is_absent()) return keys;
  if (!entry.residence.page()->is_slice()) return {};
  const page::KeySpan held = entry.residence.page()->fences();
  const page::KeySpan wanted = memory::read_keys({keys.data(), keys.size()}).value();
  const bool held_ends_later = held.upper.empty() || !wanted.is_below_upper(held.upper);
  return memory::write_keys({std::min(held.lower, wanted.lower), held_ends_later ? held.upper : wanted.upper},
                            /*includes_upper=*/false);
}

// Loads with random keys meet in many leaves, which is no sign that those are hot. Each reads its slice once,
// and will commit without it. So a slice that has been read can go. For one that has not, it returns false at
// the first request, which comes with a sighting. The asker tries again when its other pages have come.
bool Loader::make_way_for_long_work(Entry& entry, const PageFetch& fetch) {
  const Frame& frame = Frame::of(*entry.residence.page());
  if (!frame.is_small() || !fetch.need.keys || fetch.arrivals == nullptr || !io::is_long_work()) return true;
  if (frame.standing.load(std::memory_order_relaxed) == Standing::unread)
    return fetch.sighting.root == no_root;
  evictor_.try_evict_slice(entry, /*own_pins=*/0);
  return true;
}

void Loader::begin_fetch(Entry& entry, const PageFetch& fetch) {
  const auto& [id, need, sighting, arrivals, is_missing, is_contended] = fetch;
  const Purpose purpose = purpose_of(need);
  entry.residence.begin_fetch(purpose);
  if (standbys_fetches_ != nullptr) standbys_fetches_->add(id);
  if (purpose == Purpose::demand && !need.is_repeated) {
    entry.residence.warm();
    counters_.reuse.note_miss(id);
  }
  if (need.is_repeated) {
    frames_.forget_departure(id);
    counters_.repeated_reads.add();
  }
  if (directory_.withheld().contains(id, max_lsn)) return ask_storage(id, entry);
  const Lsn version = last_version_before(evictor_.forwarded(), acceptable_versions(entry).oldest);
  const RootId sighted_in = Screen::tree_proven_by(sighting, version);
  const memory::KeysBody keys = keys_to_fetch(entry, fetch, sighted_in);
  const Holder holder = remote_.resolve(id, entry.holder);
  const bool can_wait = purpose == Purpose::scan && keys.empty();
  const FetchTag tag = can_wait ? FetchTag() : tag_for_this_worker(sighted_in, arrivals);
  // A node gives up a copy that is older than a fetch says. So one that overtakes the page's redo names no
  // version.
  const Lsn least = standbys_fetches_ == nullptr || version < evictor_.forwarded() ? version : no_lsn;
  const memory::Operation operation{Action::fetch, id, least, {keys.data(), keys.size()}, tag.packed()};
  const bool is_sent = can_wait ? remote_.defer(holder, operation) : remote_.submit(holder, operation);
  // If the node turns late after this, the link reports the fetch as overdue.
  if (is_sent && remote_.health_of(holder) == memory::Health::up) {
    if (tag.ticket != ArrivalTicket::none) arrivals->expect();
    return;
  }
  if (is_sent) counters_.raced_reads.add();
  ask_storage(id, entry);
}

// BL2.
Lsn Loader::last_version_before(Lsn position, Lsn needed) const {
  return version_before_edits(tail_, needed, position).value_or(needed);
}

FetchTag Loader::tag_for_this_worker(RootId sighted_in, Arrivals* arrivals) {
  const size_t worker = io::worker_index();
  if (worker >= arrival_tables_.size() || !io::in_task()) return {sighted_in, /*worker=*/0};
  return {sighted_in, static_cast<uint16_t>(worker),
          arrivals != nullptr ? arrival_tables_[worker].ticket_for(*arrivals) : ArrivalTicket::none};
}

// A transaction must not wait behind background work just because that wanted the page first.
void Loader::hasten_fetch(Entry& entry, const PageFetch& fetch) {
  const Purpose purpose = purpose_of(fetch.need);
  if (purpose >= entry.residence.purpose()) return;
  if (!entry.residence.is_storage_asked()) return begin_fetch(entry, fetch);
  entry.residence.begin_fetch(purpose);
  ask_storage(fetch.id, entry);
}

void Loader::ask_storage(PageId id, Entry& entry) {
  entry.residence.set_storage_asked();
  deciding_reads_.supersede(id);
  if (other_pool_ == nullptr || !other_pool_->try_fetch(id, entry)) queue_for_storage(id, entry);
}

void Loader::go_on_to_storage(PageId id) {
  Entry& entry = directory_[id];
  const std::lock_guard lock(entry.latch);
  if (entry.residence.is_storage_asked()) queue_for_storage(id, entry);
}

void Loader::queue_for_storage(PageId id, Entry& entry) {
  (entry.residence.purpose() == Purpose::demand ? demands_ : background_reads_).push(id);
}

void Loader::note_arrival(PageId id, Entry& entry) {
  if (entry.residence.is_being_fetched()) end_fetch(id, entry, {});
}

void Loader::end_fetch(PageId id, Entry& entry, const Status& outcome) {
  if (standbys_fetches_ != nullptr) standbys_fetches_->remove(id);
  entry.residence.end_fetch();
  // Whoever waits in load() has a pin.
  if (entry.pins.load(std::memory_order_relaxed) > 0) waiters_.wake_all(id, outcome);
}

void Loader::end_fetch_for_want_of_a_frame(PageId id) {
  Entry& entry = directory_[id];
  const std::lock_guard lock(entry.latch);
  if (!entry.residence.is_being_fetched()) return;
  end_fetch(id, entry, error(Code::overloaded, "the cache has no room for page {}", id));
}

bool Loader::ask_storage(PageId id) {
  Entry& entry = directory_[id];
  const std::lock_guard lock(entry.latch);
  if (!entry.residence.is_being_fetched() || entry.residence.is_storage_asked()) return false;
  ask_storage(id, entry);
  return true;
}

void Loader::read_from_storage(PageId id, io::Instant queued_at) {
  const Directory::Hold hold(directory_, id);
  Entry& entry = directory_[id];
  std::unique_lock lock(entry.latch);
  while (entry.residence.is_storage_asked()) {
    if (satisfies(entry, Need::whole())) return end_fetch(id, entry, {});  // It has been formatted.
    const VersionRange versions = acceptable_versions(entry);
    const Purpose purpose = entry.residence.purpose();
    const DecidingReads::Read read = deciding_reads_.begin(id);
    lock.unlock();
    const Status status = read_and_install(id, versions, purpose, deadline_of_read(queued_at));
    if (!status.ok()) lock.lock();
    if (!deciding_reads_.end(id, read) || status.ok()) return;
    // A failure says nothing about a later fetch that wants other versions. Example: a slice is widened
    // from version 5 or later; a memory node is first; the page leaves at 7, and is missed again. Our copy at
    // 5 is then rightly rejected, although nothing is damaged.
    const bool has_changed = satisfies(entry, Need::whole()) || acceptable_versions(entry) != versions;
    if (entry.residence.is_storage_asked() && !has_changed) return end_fetch(id, entry, explain(id, status));
  }
}

// Time in the queue counts if storage has answered nobody meanwhile. Otherwise the last of a thousand misses
// would hear of an outage only after five others had each waited it out.
io::Deadline Loader::deadline_of_read(io::Instant queued_at) const {
  return std::max(std::max(queued_at, storage_answered_at_.load()) + storage_patience,
                  io::after(least_storage_patience));
}

Status Loader::read_and_install(PageId id, VersionRange versions, Purpose purpose, io::Deadline deadline) {
  const io::Instant start = io::now();
  const auto priority =
      purpose == Purpose::demand ? page::ReadPriority::demand : page::ReadPriority::background;
  // Not into a frame, for a small pool has fewer of those than there are readers.
  const auto copy = std::make_unique_for_overwrite<page::Page>();
  // L6. Replay names a version before its step has ended, and until then install() would refuse the copy.
  if (standbys_fetches_ != nullptr) RETURN_IF_ERROR(tail_.wait_durable(versions.newest + 1, deadline));
  // Storage may have forgotten a slice's oldest version, and may not have its newest yet.
  const Lsn durable = tail_.durable();
  const Lsn first_choice =
      versions.newest < durable ? versions.newest : last_version_before(durable, versions.oldest);
  const bool is_carried = carried_ != nullptr && carried_->take(id, first_choice, *copy);
  Status read = is_carried ? Status() : storage_.read(id, first_choice, *copy, priority, deadline);
  if (read.is(Code::conflict) && first_choice != versions.newest) {
    RETURN_IF_ERROR(tail_.wait_durable(versions.newest, deadline));
    read = storage_.read(id, versions.newest, *copy, priority, deadline);
  }
  if (read.is(Code::conflict) && standbys_fetches_ != nullptr) {
    RETURN_IF_ERROR(await_replay(id, versions, deadline));
    return error(Code::unavailable, "it has changed meanwhile");  // So the caller reads it again.
  }
  RETURN_IF_ERROR(read);
  if (!is_carried) {
    storage_answered_at_ = io::now();
    counters_.storage_read_times.record(io::now() - start);
    counters_.storage_reads.add();
    if (purpose == Purpose::scan) counters_.scan_reads.add();
  }
  if (directory_.withheld().contains(id, max_lsn)) counters_.withheld_reads.add();
  if (!screen_.is_safe(*copy)) return error(Code::corrupt, "it holds what no primary would write");

  const Result<Frame*> taken = evictor_.take_frame(io::after(frame_patience));
  if (taken.status().is(Code::timed_out)) {
    end_fetch_for_want_of_a_frame(id);
    return {};
  }
  RETURN_IF_ERROR(taken.status());
  Frame* const frame = *taken;
  frame->page = *copy;
  if (install_and_wake(id, first_choice, *frame, Origin::storage) != Verdict::wrong) return {};
  return error(Code::corrupt, "its copy at {} is not the one that the pool knows", copy->lsn());
}

Status Loader::await_replay(PageId id, VersionRange versions, io::Deadline deadline) {
  deadline = std::min(deadline, io::after(storage_patience));
  const Directory::Hold hold(directory_, id);
  Entry& entry = directory_[id];
  const auto has_changed = [&] {
    const std::shared_lock lock(entry.latch);
    return satisfies(entry, Need::whole()) || acceptable_versions(entry) != versions;
  };
  for (Lsn applied = tail_.durable(); !has_changed(); applied = tail_.durable()) {
    if (io::now() >= deadline || !tail_.wait_durable(applied + 1, deadline).ok()) break;
  }
  return has_changed() ? Status() : error(Code::unavailable, "this standby is too far behind the log");
}

// L6. Unlike install(), it also takes inner nodes and splits. What it fails on is left blank, and refused
// there.
void Loader::catch_up(const Entry& entry, page::Page& copy) const {
  if (!entry.residence.is_being_fetched() || copy.is_slice()) return;
  const Lsn wanted = acceptable_versions(entry).oldest;
  if (copy.lsn() >= wanted || wanted >= tail_.durable()) return;
  if (!roll_forward(tail_, copy, wanted) || !screen_.is_safe(copy)) copy.make_blank(copy.id());
}

Verdict Loader::install_and_wake(PageId id, Lsn asked, Frame& copy, Origin origin) {
  copy.origin.store(origin, std::memory_order_relaxed);
  Entry& entry = directory_[id];
  const std::lock_guard lock(entry.latch);
  if (standbys_fetches_ != nullptr) catch_up(entry, copy.page);
  const Verdict verdict = install(id, entry, copy, frames_, asked, tail_);
  if (verdict == Verdict::outgrown && !entry.residence.is_storage_asked())
    begin_fetch(entry, {id, Need::whole()});
  const bool is_over = verdict == Verdict::installed || satisfies(entry, Need::whole());
  if (is_over && entry.residence.is_being_fetched()) end_fetch(id, entry, {});
  return verdict;
}

// The node stays the holder of a copy that may be right, since the next miss may find the means to prove it.
Verdict Loader::pass_over(PageId id, Lsn asked, page::Page& copy, Credit credit) {
  Entry& entry = directory_[id];
  const std::lock_guard lock(entry.latch);
  const Verdict verdict = judge(id, entry, copy, asked, tail_);
  if (verdict == Verdict::not_wanted || verdict == Verdict::wrong) return verdict;
  if (credit == Credit::refuted) return Verdict::wrong;
  counters_.unproven_copies.add();
  if (!entry.residence.is_storage_asked()) ask_storage(id, entry);
  return Verdict::not_wanted;
}

}  // namespace spillway::pool
