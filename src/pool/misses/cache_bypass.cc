#include "pool/misses/cache_bypass.h"

#include <mutex>

#include "pool/misses/install.h"
#include "pool/misses/loader.h"
#include "pool/misses/recent_redo.h"
#include "pool/misses/uncached_rows.h"

namespace spillway::pool {
namespace {

// CB3: one in eight, and other leaves as the log goes on.
bool is_in_sample(const PageFetch& fetch) {
  return (raw(fetch.id) + raw(fetch.sighting.as_of)) * 0x9e3779b97f4a7c15 >> 61 == 0;
}

}  // namespace

bool CacheBypass::try_fetch(PageFetch& fetch, absl::FunctionRef<FetchTag(RootId)> make_tag) {
  const Need& need = fetch.need;
  if (fetch.sighting.root == no_root || !need.keys) return false;
  UncachedRows& rows = *fetch.arrivals->uncached_rows();
  if (const UncachedRow* const known = rows.find(fetch.id, need.keys->lower)) {
    fetch.is_missing = !known->has_come();
    return known->has_come();
  }
  const memory::Holder holder = parts_.remote.resolve(fetch.id, parts_.directory[fetch.id].holder);
  if ((is_in_sample(fetch) && !fetch.is_contended) || parts_.remote.health_of(holder) != memory::Health::up)
    return false;
  const std::optional<Lsn> version = version_to_ask_for(fetch);
  if (!version) return false;
  FetchTag tag = make_tag(Screen::tree_proven_by(fetch.sighting, *version));
  tag.bypasses_cache = true;
  const memory::KeysBody keys = memory::write_keys(*need.keys, need.includes_upper);
  if (tag.ticket == ArrivalTicket::none ||
      rows.add(fetch.id, fetch.sighting.root, need.keys->lower) == nullptr ||
      !parts_.remote.submit(
          holder, {memory::Action::fetch, fetch.id, *version, {keys.data(), keys.size()}, tag.packed()}) ||
      parts_.remote.health_of(holder) != memory::Health::up) {
    return false;
  }
  fetch.arrivals->expect();
  return true;
}

// Nothing if the cache has the key, or if the commit would have to fetch the leaf anyway.
std::optional<Lsn> CacheBypass::version_to_ask_for(const PageFetch& fetch) {
  Entry& entry = parts_.directory[fetch.id];
  const std::lock_guard lock(entry.latch);
  if (satisfies(entry, fetch.need) || parts_.directory.withheld().contains(fetch.id, max_lsn))
    return std::nullopt;
  const std::optional<LeafState> state = parts_.blind_writes.state_of(fetch.id, fetch.sighting);
  if (!state) return std::nullopt;
  if (purpose_of(fetch.need) == Purpose::demand) {
    entry.residence.warm();
    parts_.counters.reuse.note_miss(fetch.id);
  }
  return version_before_edits(parts_.tail, state->version, parts_.evictor.forwarded());  // BL2.
}

void CacheBypass::take(const FetchAnswer& answer, UncachedRows& rows) {
  const memory::Operation& fetch = answer.fetch;
  UncachedRow* const row = rows.find(fetch.page, memory::read_keys(fetch.body).value().lower);
  // One for each thread will do, also in a simulation, since this never suspends.
  static constinit thread_local page::Page slice{};
  if (row == nullptr || row->has_come() || !memory::read_copy(fetch, answer.copy, slice)) return;
  const bool is_what_was_asked = slice.id() == row->leaf && slice.is_leaf() && slice.root() == row->root &&
                                 slice.lsn() >= fetch.version && slice.fences().contains(row->key);
  if (!is_what_was_asked || parts_.screen.credit_of(slice, fetch) != Credit::believed || !make_current(slice))
    return;
  rows.fill(*row, slice);
  parts_.counters.remote_reads.add();
  parts_.counters.slice_reads.add();
  parts_.counters.uncached_reads.add();
}

// R2.
bool CacheBypass::make_current(page::Page& slice) {
  const PageId id = slice.id();
  const std::lock_guard lock(parts_.directory[id].latch);
  const std::optional<LeafState> state = parts_.blind_writes.state_of(id, {slice.root(), slice.lsn() + 1});
  if (!state || (state->version != slice.lsn() && !roll_forward(parts_.tail, slice, state->version)))
    return false;
  // Each blind write has rounded it down.
  if (!state->is_resident) parts_.leeways.set(id, leeway_in(slice));
  return true;
}

}  // namespace spillway::pool
