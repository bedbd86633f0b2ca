#include "pool/refill/census.h"

#include <algorithm>
#include <numeric>
#include <shared_mutex>
#include <vector>

namespace spillway::pool {
namespace {

using memory::Holder;

constexpr uint64_t pages_per_stretch = 256;
constexpr uint64_t pages_per_step = 4096;
// For CS2. The walk spreads its stretches evenly, so its beginning is a fair sample.
constexpr uint64_t least_strays_of_a_sample = 16 * 1024;
constexpr uint64_t least_pages_of_a_sample = 1024 * 1024;
constexpr io::Duration rest = std::chrono::microseconds(100);

// What the census finds of the pages that have one home.
struct HomeTally {
  Holder home;
  bool has_room = false;
  uint64_t placed = 0;
  uint64_t presumed = 0;
  uint64_t strays = 0;
  decltype(Census::strays_by_heat) strays_by_heat{};
};

std::optional<Stray> find_stray(Directory& directory, PageId id, Entry& entry, Holder holder, Holder home) {
  const std::shared_lock lock(entry.latch);
  const Lsn version = version_to_keep(entry);
  if (version == no_lsn || directory.withheld().contains(id, version)) return std::nullopt;
  // Nobody waits for a page that is here. Its copy is for a successor, and spares its eviction.
  const bool is_here = entry.residence.is_resident() && is_whole(*entry.residence.page());
  return Stray{holder, home, is_here ? uint8_t{1} : entry.residence.heat()};
}

}  // namespace

std::optional<Stray> find_stray(const Loader::Parts& parts, PageId id) {
  Entry* const entry = parts.directory.find(id);
  if (entry == nullptr) return std::nullopt;
  const Holder holder = entry->holder.load(std::memory_order_relaxed);
  const Holder home = parts.remote.steady_home_of(id);
  if (holder == home || home == Holder::nobody()) return std::nullopt;
  return find_stray(parts.directory, id, *entry, holder, home);
}

uint64_t room_on(const memory::RemoteTier& remote, Holder node) {
  const memory::Occupancy occupancy = remote.occupancy_of(node);
  const uint64_t limit = occupancy.capacity_pages - occupancy.capacity_pages / 64;
  return limit - std::min(occupancy.held_pages, limit);
}

uint64_t pages_in_directory(const Loader::Parts& parts) {
  return std::min(raw(parts.versions.end()), parts.directory.size_pages());
}

Status walk_directory(const Loader::Parts& parts, absl::FunctionRef<Status(PageId, PageId)> visit) {
  const PageId end = parts.versions.end();
  const uint64_t length = std::min(pages_per_stretch, parts.directory.block_pages());
  const uint64_t per_block = parts.directory.block_pages() / length;
  const uint64_t stretches = parts.directory.block_numbers() * per_block;
  // Steps of the golden ratio spread out the most evenly, and reach every stretch if they are coprime.
  uint64_t stride = stretches * 618 / 1000;
  while (std::gcd(stride, stretches) > 1) ++stride;
  for (uint64_t i = 0; i < stretches; ++i) {
    const uint64_t stretch = i * stride % stretches;
    const PageId first =
        parts.directory.block_numbered(stretch / per_block).value_or(end) + stretch % per_block * length;
    if (first < end) RETURN_IF_ERROR(visit(first, std::min(first + length, end)));
    if ((i + 1) * length % pages_per_step == 0) RETURN_IF_ERROR(io::sleep_for(rest));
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
  const auto has_room = [&](const memory::RemoteTier::Connection& node) {
    return room_on(parts.remote, node.holder) > 0;
  };
  if (std::ranges::none_of(parts.remote.steady_connections(), has_room)) return Census();

  std::vector<HomeTally> tallies(Holder::max_nodes + 1);
  const uint64_t all_pages = pages_in_directory(parts);
  uint64_t seen_pages = 0;
  uint64_t seen_strays = 0;
  const auto has_sample = [&] {
    return has_inventory && seen_pages >= least_pages_of_a_sample && seen_strays >= least_strays_of_a_sample;
  };
  const Status walked = walk_directory(parts, [&](PageId first, PageId end) {
    for (PageId id = first; id < end; id = id + 1) {
      Entry* const entry = parts.directory.find(id);
      if (entry == nullptr) break;
      const Holder holder = entry->holder.load(std::memory_order_relaxed);
      const Holder home = parts.remote.steady_home_of(id);
      HomeTally& tally = tallies[raw(home.slot())];
      tally.home = home;
      if (holder == home) {
        ++tally.placed;
      } else if (holder == Holder::presumed() && !has_inventory) {
        ++tally.presumed;
      } else if (const std::optional<Stray> stray = find_stray(parts.directory, id, *entry, holder, home)) {
        if (tally.strays++ == 0) tally.has_room = home != Holder::nobody() && room_on(parts.remote, home) > 0;
        seen_strays += tally.has_room ? 1 : 0;
        ++tally.strays_by_heat[stray->heat];
      }
    }
    seen_pages += raw(end) - raw(first);
    return has_sample() ? Status(Code::cancelled, "that is enough") : Status();
  });
  if (!has_sample()) RETURN_IF_ERROR(walked);
  const auto of_all = [&](uint64_t count) { return has_sample() ? count * all_pages / seen_pages : count; };

  Census census;
  for (const HomeTally& tally : tallies) {
    if (tally.home == Holder::nobody()) continue;
    const uint64_t held = parts.remote.occupancy_of(tally.home).held_pages;
    const uint64_t unaccounted = held - std::min(tally.placed, held);
    const uint64_t lacking = of_all(tally.strays) + tally.presumed - std::min(unaccounted, tally.presumed);
    const uint64_t room = room_on(parts.remote, tally.home);
    census.pages += std::min(lacking, room);
    for (size_t heat = 0; room > 0 && heat < census.strays_by_heat.size(); ++heat) {
      census.strays_by_heat[heat] += of_all(tally.strays_by_heat[heat]);
    }
  }
  return census;
}

}  // namespace spillway::pool
