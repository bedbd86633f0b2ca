#include "pool/standby/heat_map.h"

#include <algorithm>
#include <shared_mutex>

#include "pool/standby/internals.h"

namespace spillway::pool {
namespace {

constexpr size_t entries_between_yields = 1024;

PageHeat heat_of(const Entry& entry, const Digests& digests) {
  PageHeat heat{entry.residence.heat(), Caching::none};
  if (!entry.residence.is_resident()) return heat;
  const page::Page& page = *entry.residence.page();
  if (page.kind() == page::Kind::blank || page.kind() == page::Kind::free) return heat;
  if (digests.needs_digest(page)) return {Residence::max_heat, Caching::essential};
  return Frame::of(page).is_hot() ? PageHeat{Residence::max_heat, Caching::hot_leaf} : heat;
}

void add_page(HeatMap& map, PageId id, Entry* entry, const Digests& digests) {
  const auto index = static_cast<uint32_t>(map.pages.size());
  PageHeat& heat = map.pages.emplace_back();
  if (entry == nullptr) return;
  const std::shared_lock lock(entry->latch);
  heat = heat_of(*entry, digests);
  if (!entry->residence.is_absent()) return;
  if (const auto departure = digests.find(id))
    map.digests.push_back({departure->version, index, departure->leaf_of, departure->digest});
}

}  // namespace

HeatMap map_heat(const Internals& primary, uint64_t part) {
  const Loader::Parts& parts = primary.transfers.parts;
  Directory& directory = parts.directory;
  const uint64_t most_blocks = HeatMap::max_pages / directory.block_pages();
  const uint64_t numbers = directory.block_numbers();
  const uint64_t begin = std::min(part, numbers) * most_blocks;
  HeatMap map{.part = part, .is_last = begin + most_blocks >= numbers};
  for (uint64_t number = begin; number < std::min(begin + most_blocks, numbers); ++number) {
    const std::optional<PageId> first = directory.block_numbered(number);
    if (!first || *first >= parts.versions.end()) continue;
    map.blocks.push_back(*first);
    for (uint64_t i = 0; i < directory.block_pages(); ++i) {
      add_page(map, *first + i, directory.find(*first + i), primary.digests);
      if (map.pages.size() % entries_between_yields == 0) io::yield();
    }
  }
  map.as_of = parts.tail.durable();
  map.guarded_trees = primary.digests.guarded_trees();
  return map;
}

}  // namespace spillway::pool
