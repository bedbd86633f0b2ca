// A heat map tells a standby which pages its primary uses, for some blocks of that one's directory. Redo
// shows only those that are written. Whatever it says, no page is taken from anywhere but storage and the
// log. Only its digests are more than advice: they come from a primary of the standby's own timeline, in
// which a durable version has only one content (LI2).
#pragma once

#include <vector>

#include "base/ids.h"
#include "pool/local/digests.h"

namespace spillway::pool {

struct Internals;

enum class Caching : uint8_t {
  none,
  hot_leaf,
  essential,  // No memory node is believed about it (S2), so a new primary would have to ask storage.
};

struct PageHeat {
  uint8_t misses : 2;  // Residence::heat().
  Caching caching : 6;
};

// Of a page that has left the primary's cache.
struct PageDigest {
  Lsn version;
  uint32_t index;  // Among the map's pages.
  RootId leaf_of;
  Digests::Digest digest;
};

struct HeatMap {
  // Making one takes the primary some milliseconds at most.
  static constexpr uint64_t max_pages = 64 * 1024;

  uint64_t part = 0;  // A sweep asks for one after the other, from zero.
  bool is_last = false;
  std::vector<PageId> blocks;   // Their first pages.
  std::vector<PageHeat> pages;  // Of one block after the other.
  std::vector<PageDigest> digests;
  std::vector<RootId> guarded_trees;  // Of the whole database (DG2),
  Lsn as_of{};                        // when the log had reached this.
};

HeatMap map_heat(const Internals& primary, uint64_t part);

}  // namespace spillway::pool
