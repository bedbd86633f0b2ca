#include "pool/refill/census.h"

#include <algorithm>
#include <numeric>
#include <shared_mutex>
#include <vector>

namespace spillway::pool {
namespace {

using memory::Holder;

constexpr uint64_t pages_per_stretch = 256;
constexpr uint64_t stretches_per_step = 16;
constexpr io::Duration rest = std::chrono::microseconds(100);

// What the census finds of the pages that have one home.
struct HomeTally {
  Holder home;
  uint64_t placed = 0;
  uint64_t presumed = 0;
  uint64_t strays = 0;
  decltype(Census::strays_by_heat) strays_by_heat{};
};

std::optional<Stray> find_stray(Directory& directory, PageId id, Holder holder, Holder home) {
  Entry& entry = directory[id];
  const std::shared_lock lock(entry.latch);
  const Lsn version = version_to_keep(entry);
  if (version == no_lsn || directory.withheld().contains(id, version)) return std::nullopt;
  // Nobody waits for a page that is here. Its copy is for a successor, and spares its eviction.
  const bool is_here = entry.residence.is_resident() && is_whole(*entry.residence.page());
  return Stray{holder, home, is_here ? uint8_t{1} : entry.residence.heat()};
}

}  // namespace

std::optional<Stray> find_stray(const Loader::Parts& parts, PageId id) {
  Entry& entry = parts.directory[id];
  const Holder holder = entry.holder.load(std::memory_order_relaxed);
  const Holder home = parts.remote.steady_home_of(id);
  if (holder == home || home == Holder::nobody()) return std::nullopt;
  return find_stray(parts.directory, id, holder, home);
}

uint64_t room_on(const memory::RemoteTier& remote, Holder node) {
  const memory::Occupancy occupancy = remote.occupancy_of(node);
  const uint64_t limit = occupancy.capacity_pages - occupancy.capacity_pages / 64;
  return limit - std::min(occupancy.held_pages, limit);
}

Status walk_directory(PageId end, absl::FunctionRef<Status(PageId, PageId)> visit) {
  const uint64_t stretches = round_up(raw(end), pages_per_stretch) / pages_per_stretch;
  // Steps of the golden ratio spread out the most evenly, and reach every stretch if they are coprime.
  uint64_t stride = stretches * 618 / 1000;
  while (std::gcd(stride, stretches) > 1) ++stride;
  for (uint64_t i = 0; i < stretches; ++i) {
    const PageId first{i * stride % stretches * pages_per_stretch};
    RETURN_IF_ERROR(visit(first, std::min(first + pages_per_stretch, end)));
    if (i % stretches_per_step == stretches_per_step - 1) RETURN_IF_ERROR(io::sleep_for(rest));
  }
  return {};
}

std::vector<uint8_t> plan_passes(const Census& census, uint64_t worthwhile) {
  std::vector<uint8_t> passes;
  uint64_t pages = worthwhile;  // Of the last pass.
  for (int heat = Residence::max_heat; heat >= 0; --heat) {
    if (census.strays_by_heat[heat] == 0) continue;
    if (pages >= worthwhile) {
      passes.emplace_back();
      pages = 0;
    }
    passes.back() = static_cast<uint8_t>(heat);
    pages += census.strays_by_heat[heat];
  }
  return passes;
}

Result<Census> take_census(const Loader::Parts& parts, bool has_inventory) {
  std::vector<HomeTally> tallies(Holder::max_nodes + 1);
  RETURN_IF_ERROR(walk_directory(parts.versions.end(), [&](PageId first, PageId end) {
    for (PageId id = first; id < end; id = id + 1) {
      Entry& entry = parts.directory[id];
      const Holder holder = entry.holder.load(std::memory_order_relaxed);
      const Holder home = parts.remote.steady_home_of(id);
      HomeTally& tally = tallies[raw(home.slot())];
      tally.home = home;
      if (holder == home) {
        ++tally.placed;
      } else if (holder == Holder::presumed() && !has_inventory) {
        ++tally.presumed;
      } else if (const std::optional<Stray> stray = find_stray(parts.directory, id, holder, home)) {
        ++tally.strays;
        ++tally.strays_by_heat[stray->heat];
      }
    }
    return Status();
  }));

  Census census;
  for (const HomeTally& tally : tallies) {
    if (tally.home == Holder::nobody()) continue;
    const uint64_t held = parts.remote.occupancy_of(tally.home).held_pages;
    const uint64_t unaccounted = held - std::min(tally.placed, held);
    const uint64_t lacking = tally.strays + tally.presumed - std::min(unaccounted, tally.presumed);
    const uint64_t room = room_on(parts.remote, tally.home);
    census.pages += std::min(lacking, room);
    for (size_t heat = 0; room > 0 && heat < census.strays_by_heat.size(); ++heat) {
      census.strays_by_heat[heat] += tally.strays_by_heat[heat];
    }
  }
  return census;
}

}  // namespace spillway::pool
