#include "pool/misses/refill.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <shared_mutex>

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;
using memory::Health;
using memory::Holder;

constexpr io::Duration pause_between_passes = 200ms;
constexpr io::Duration patience = 10s;
// Some 20 us of work, then a rest that keeps a pass over a large directory off the profile.
constexpr uint64_t entries_per_step = 2048;
constexpr io::Duration rest = 250us;
constexpr size_t max_pages_at_once = 64;
// A probe moves no bytes, but it does cost its node a few cache misses.
constexpr uint64_t probes_for_the_price_of_a_page = 25;
constexpr uint64_t probes_per_step = 256;
// While its old holder answers, a page is in no hurry, and it crosses the link that transactions use.
constexpr uint64_t price_of_a_page_that_is_not_lost = 4;

}  // namespace

Refill::Refill(io::Environment& environment, const Loader::Parts& parts, Loader& loader,
               uint64_t pages_per_second)
    : parts_(parts), loader_(loader), pages_per_second_(pages_per_second), tasks_(environment) {
  if (pages_per_second > 0) tasks_.spawn_on(environment.worker_count() - 1, [this] { keep_balanced(); });
}

void Refill::keep_balanced() {
  bool knows_directory = false;
  while (io::sleep_for(pause_between_passes).ok()) {
    if (!parts_.remote.has_members() || is_balanced()) continue;
    knows_directory = knows_directory || learn_directory().ok();
    const uint64_t changes_before = changes();
    uint64_t chores = 0;
    const Status counted = for_each_chore([&chores](PageId, Chore) {
      ++chores;
      return Status();
    });
    if (!counted.ok() || !knows_directory) continue;
    pages_to_refill_ = chores;
    if (chores == 0) {
      balanced_at_ = changes_before;
    } else if (const Status done = do_chores(); !done.ok() && !io::is_cancelled()) {
      spdlog::info("the refill of the memory nodes was interrupted, and will go on: {}", done);
    }
  }
}

// Page ids are dense, so a whole range that was never written is the end.
Status Refill::learn_directory() {
  for (PageId first{0}; raw(first) < Directory::max_pages; first = first + Versions::pages_per_range) {
    RETURN_IF_ERROR(parts_.versions.learn(first, io::after(patience)));
    bool is_used = false;
    for (uint64_t i = 0; i < Versions::pages_per_range && !is_used; ++i) {
      Entry& entry = parts_.directory[first + i];
      const std::shared_lock lock(entry.latch);
      is_used = entry.residence.is_resident() || entry.residence.version() != no_lsn;
    }
    if (!is_used) break;
    RETURN_IF_ERROR(io::sleep_for(rest));
  }
  return {};
}

template <typename Visit>
Status Refill::for_each_chore(Visit visit) {
  for (PageId id{0}; id < parts_.versions.end(); id = id + 1) {
    if (const Chore chore = chore_for(id); chore != Chore::none) RETURN_IF_ERROR(visit(id, chore));
    if (raw(id + 1) % entries_per_step == 0) RETURN_IF_ERROR(io::sleep_for(rest));
  }
  return {};
}

Refill::Chore Refill::chore_for(PageId id) const {
  Entry& entry = parts_.directory[id];
  const Holder holder = entry.holder;
  const Holder home = parts_.remote.home_of(id);
  if (holder == home || home == Holder::nobody()) return Chore::none;
  {
    // A page that is resident whole goes home when it is evicted.
    const std::shared_lock lock(entry.latch);
    const Residence& residence = entry.residence;
    const bool needs_copy =
        residence.is_resident() ? residence.page()->is_slice() : residence.version() != no_lsn;
    if (!needs_copy) return Chore::none;
  }
  if (parts_.remote.health_of(home) != Health::up || parts_.remote.health_of(holder) == Health::late) {
    return Chore::later;
  }
  if (holder == Holder::presumed()) return Chore::probe;
  return parts_.remote.is_full(home) ? Chore::none : Chore::move;
}

Status Refill::do_chores() {
  const size_t window = std::clamp<size_t>(parts_.frames.count() / 16, 1, max_pages_at_once);
  std::vector<PageId> ids;
  uint64_t probes = 0;
  RETURN_IF_ERROR(for_each_chore([&](PageId id, Chore chore) {
    if (chore == Chore::probe) {
      probe(id);
      if (++probes % probes_per_step == 0) {
        return io::sleep_for(time_for(probes_per_step) / probes_for_the_price_of_a_page);
      }
    }
    if (chore == Chore::move) ids.push_back(id);
    return ids.size() == window ? move(ids) : Status();
  }));
  return move(ids);
}

void Refill::probe(PageId id) {
  Entry& entry = parts_.directory[id];
  const std::shared_lock lock(entry.latch);
  if (!entry.residence.is_absent()) return;
  const Holder holder = parts_.remote.resolve(id, Holder::presumed());
  parts_.remote.submit(holder, {memory::Action::probe, id, entry.residence.version()});
}

io::Duration Refill::time_for(uint64_t pages) const { return io::Duration(1s) * pages / pages_per_second_; }

Status Refill::move(std::vector<PageId>& ids) {
  while (loader_.queued_demands() > 0) RETURN_IF_ERROR(io::sleep_for(5ms));
  const io::Instant start = io::now();
  std::vector<PinnedPage> pins;
  uint64_t price = 0;
  for (const PageId id : ids) {
    const bool is_lost = parts_.remote.health_of(parts_.directory[id].holder) == Health::down;
    price += is_lost ? 1 : price_of_a_page_that_is_not_lost;
    pins.emplace_back(id, parts_.directory[id]);
    loader_.prefetch(id, Need::whole(), Purpose::refill);
  }
  ids.clear();
  for (PinnedPage& pin : pins) {
    RETURN_IF_ERROR(loader_.load(pin.id(), Need::whole(), Purpose::refill, start + patience));
    const ExclusivePage latched = pin.exclusive();
    parts_.evictor.park(pin.id(), parts_.directory[pin.id()]);
    pin.release();
    parts_.counters.refilled_pages.add();
    if (pages_to_refill_ > 0) --pages_to_refill_;
  }
  return io::sleep_until(start + time_for(price));
}

}  // namespace spillway::pool
