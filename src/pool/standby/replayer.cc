#include "pool/standby/replayer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <mutex>
#include <shared_mutex>

#include "base/preload.h"
#include "page/apply.h"
#include "pool/misses/recent_redo.h"

namespace spillway::pool {
namespace {

// RP5 is given up for a page rather than let the memory nodes fall behind.
constexpr size_t most_open_fetches = 512;
constexpr size_t most_records_of_a_young_page = 16;
// One of the workers also receives the next batch of log, which takes several turns.
constexpr size_t bytes_between_yields = 16 * KiB;
constexpr size_t records_preloaded_together = 16;
constexpr size_t preloaded_row_bytes = 2 * cache_line_bytes;
constexpr io::Duration longest_wait_for_forwarder = std::chrono::milliseconds(50);
// Any more would count as a shortage, in which protected pages give way (F2).
constexpr size_t refusals_for_a_leaf = 4;
constexpr size_t refusals_for_an_inner_node = 64;

PageId root_page_of(const page::Record& record) { return PageId{raw(record.root)}; }

}  // namespace

Replayer::Replayer(const Internals& pool, log::FollowedTail& tail)
    : pool_(pool),
      parts_(pool_.transfers.parts),
      tail_(tail),
      lanes_(pool.transfers.environment, tail, [this](auto records) { return apply_all(records); }) {}

Status Replayer::replay(Lsn from, Bytes groups) {
  const std::lock_guard alone(turn_);
  RETURN_IF_ERROR(tail_.failure());
  CHECK(from <= lanes_.end());
  Status replayed = replay_all(groups.substr(std::min<size_t>(lanes_.end() - from, groups.size())));
  if (!replayed.ok() && !replayed.is(Code::cancelled)) tail_.fail(replayed);
  return replayed;
}

Status Replayer::add_observer(ReplayObserver& observer, Lsn from) {
  const std::lock_guard alone(turn_);
  // Unbounded: the lanes wait for nothing but latches.
  RETURN_IF_ERROR(tail_.wait_durable(lanes_.end(), io::no_deadline));
  const bool is_kept = from >= tail_.oldest();
  std::string groups(is_kept ? tail_.end() - from : 0, '\0');
  if (!is_kept || !tail_.read(from, groups)) return error(Code::unavailable, "the log has moved on too far");
  page::RecordReader reader(groups, from);
  while (const std::optional<page::Record> record = reader.next()) {
    if (raw(record->page) < Directory::max_pages) RETURN_IF_ERROR(observer.observe(*record));
  }
  observer_ = &observer;
  return {};
}

void Replayer::remove_observer() {
  const std::lock_guard alone(turn_);
  observer_ = nullptr;
}

Status Replayer::replay_all(Bytes groups) {
  while (!groups.empty()) {
    RETURN_IF_ERROR(wait_for_forwarder());
    ASSIGN_OR_RETURN(const Bytes step, lanes_.begin_step(groups));
    if (observer_ != nullptr) observer_->before_step();
    RETURN_IF_ERROR(share_out(step));
    groups.remove_prefix(step.size());
    lanes_.end_step();
    RETURN_IF_ERROR(tail_.failure());
    if (!groups.empty()) io::yield();
  }
  return {};
}

// The forwarder waits only for nodes that answer in time (W3).
Status Replayer::wait_for_forwarder() const {
  while (waits_for_memory_nodes_) {
    Status waited = pool_.transfers.forwarder.wait_for_lag(tail_.capacity_bytes() / 2,
                                                           io::after(longest_wait_for_forwarder));
    if (!waited.is(Code::timed_out)) return waited;
  }
  return {};
}

Status Replayer::share_out(Bytes groups) {
  page::RecordReader reader(groups, lanes_.end());
  while (const std::optional<page::Record> record = reader.next()) {
    if (raw(record->page) >= Directory::max_pages) continue;  // A note for storage.
    note_secrets(*record);
    if (observer_ != nullptr) RETURN_IF_ERROR(observer_->observe(*record));
    last_change_ = record->lsn;
    lanes_.add(*record);
  }
  return reader.status();
}

// A tree holds secrets if its root is withheld, or says so when it is formatted.
void Replayer::note_secrets(const page::Record& record) {
  WithheldPages& withheld = parts_.directory.withheld();
  if (page::frees_page(record.kind)) return withheld.note_freed(record.page, record.lsn);
  bool is_secret = withheld.contains(root_page_of(record), record.lsn);
  if (!is_secret && record.page == root_page_of(record) && page::replaces_page(record.kind)) {
    const auto root = std::make_unique<page::Page>();
    is_secret = page::apply_to_cache(record, *root).ok() && root->is_confidential();
  }
  if (is_secret && !withheld.contains(record.page, record.lsn)) withheld.add(record.page, record.lsn);
}

Status Replayer::apply_all(std::span<const page::Record> records) {
  for (size_t bytes = 0; !records.empty();) {
    const auto some = records.first(std::min(records.size(), records_preloaded_together));
    records = records.subspan(some.size());
    for (const page::Record& next : records.first(std::min(records.size(), some.size()))) {
      preload(parts_.directory.find(next.page), sizeof(Entry));
      preload_shared(next.payload.data());
    }
    preload_pages(some);
    for (const page::Record& record : some) {
      RETURN_IF_ERROR(apply(record));
      bytes += record.encoded_size();
    }
    if (bytes < bytes_between_yields) continue;
    bytes = 0;
    io::yield();
  }
  return {};
}

// An edit misses the processor's cache on the page's header, on its slots and on the row, each of which says
// where the next is. Taking one step for many records at a time lets those misses overlap.
void Replayer::preload_pages(std::span<const page::Record> records) const {
  struct Target {
    Entry* entry;
    Bytes key;
  };
  absl::InlinedVector<Target, records_preloaded_together> targets;
  for (const page::Record& record : records) {
    Entry& entry = parts_.directory[record.page];
    const Residence seen = entry.residence.glance();
    if (!seen.is_resident() || seen.may_be_slice() || !page::holds_edits(record.kind)) continue;
    preload(seen.page(), page::Page::header_bytes);
    seen.page()->prefetch_fences();
    Decoder edits(record.payload);
    if (const std::optional<page::Edit> edit = page::read_edit(edits)) targets.push_back({&entry, edit->key});
  }
  const auto for_each_leaf = [&](auto step) {
    for (const auto& [entry, key] : targets) {
      const std::shared_lock lock(entry->latch);
      if (entry->residence.is_resident() && entry->residence.page()->is_leaf())
        step(*entry->residence.page(), key);
    }
  };
  for_each_leaf([](const page::Page& leaf, Bytes key) { leaf.preload_slots(key); });
  for_each_leaf([](const page::Page& leaf, Bytes key) {
    const size_t place = leaf.candidates_for(key).first;
    if (place < leaf.size()) preload(leaf.key(place).data(), preloaded_row_bytes);
    preload(leaf.gap().end() - cache_line_bytes, cache_line_bytes);
  });
}

Status Replayer::apply(const page::Record& record) {
  const PageId id = record.page;
  parts_.versions.note_in_use(id);
  if (page::frees_page(record.kind)) {
    pool_.digests.forget(id);
    pool_.loader.free(id, record.lsn);
    return {};
  }
  const bool is_format = page::replaces_page(record.kind);
  const std::unique_ptr<page::Page> built = is_format ? build_page(record) : keep_provable(record);
  Frame* const formatted = is_format && built != nullptr ? try_to_keep(*built) : nullptr;

  Entry& entry = parts_.directory[id];
  const std::lock_guard lock(entry.latch);
  Residence& residence = entry.residence;
  // It is no_lsn if that has yet to be learned, or if storage was ahead of us and had seen the page freed.
  const Lsn version = residence.is_resident() ? residence.page()->lsn() : residence.version();
  if (!is_format && version != no_lsn && version != record.previous) {  // RP3.
    return error(Code::corrupt, "the record at {} follows page {} at {}, but that is at {} here", record.lsn,
                 id, record.previous, version);
  }
  const bool is_new = is_format && version_to_keep(entry) == no_lsn;
  if (is_new && id == root_page_of(record)) pool_.digests.presume_guarded(record.root, record.lsn);
  if (residence.is_unknown() || is_new) {
    const bool has_own_nodes = parts_.remote.has_members();
    // A new page's copy is made at its home by the format. Until then the refill would take it for lost.
    entry.holder = is_format && has_own_nodes ? parts_.remote.home_of(id) : memory::Holder::presumed();
  }

  if (residence.is_resident()) {
    Frame& outdated = Frame::of(*residence.page());
    const bool was_slice = outdated.page.is_slice();
    if (!is_format && is_whole(outdated.page) && apply_to(outdated.page, record)) return {};
    // What a record that does not apply makes of its page is for storage to say.
    if (formatted == nullptr && !was_slice && entry.pins.load(std::memory_order_relaxed) > 0) {  // U1.
      outdated.page.make_blank(id);
      outdated.base_version = record.lsn;
      return {};
    }
    parts_.frames.vacate(outdated);
    parts_.frames.give_back(outdated);
  }
  if (is_format) pool_.digests.forget(id);
  if (formatted == nullptr) {
    residence.set_absent(record.lsn);
    if (built != nullptr) pool_.digests.remember(*built);
  } else {
    admit_whole(entry, *formatted, parts_.frames, /*is_hot=*/false);
    pool_.loader.note_arrival(id, entry);
  }
  return {};
}

// RP5. Returns the page as of the record, if it could be rebuilt.
std::unique_ptr<page::Page> Replayer::keep_provable(const page::Record& record) {
  const Entry& entry = parts_.directory[record.page];
  const Residence seen = entry.residence.glance();
  if (!seen.is_absent() || seen.is_being_fetched()) return nullptr;
  const std::optional<Digests::Departure> departure = pool_.digests.find(record.page);
  if (!departure) return nullptr;
  auto page = std::make_unique_for_overwrite<page::Page>();
  if (rebuild(tail_, record.page, record.lsn, most_records_of_a_young_page, *page) &&
      pool_.screen.is_safe(*page))
    return page;
  if (departure->version == record.previous && record.previous < pool_.transfers.forwarder.position() &&
      parts_.remote.health_of(entry.holder) == memory::Health::up &&
      pool_.loader.open_fetches() < most_open_fetches) {
    // It is sent ahead of the record, and its copy is rolled forward when it comes (L6).
    PageFetch fetch{record.page, Need::whole()};
    pool_.loader.prefetch({&fetch, 1});
  }
  return nullptr;
}

// S1. No edit can put a leaf out of order, but one can give an inner node an impossible child.
bool Replayer::apply_to(page::Page& page, const page::Record& record) const {
  if (!page::apply_to_cache(record, page).ok()) return false;
  return (page.is_leaf() && page::holds_edits(record.kind)) || pool_.screen.is_safe(page);
}

std::unique_ptr<page::Page> Replayer::build_page(const page::Record& format) const {
  auto page = std::make_unique_for_overwrite<page::Page>();
  page->make_blank(format.page);
  return apply_to(*page, format) ? std::move(page) : nullptr;
}

// A format costs no read, so its page is kept if there is room.
Frame* Replayer::try_to_keep(const page::Page& page) {
  Frame* const frame =
      parts_.evictor.try_take_frame(page.is_leaf() ? refusals_for_a_leaf : refusals_for_an_inner_node);
  if (frame != nullptr) frame->page = page;
  return frame;
}

}  // namespace spillway::pool
