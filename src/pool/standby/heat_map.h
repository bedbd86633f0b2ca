// A heat map tells a standby which pages its primary uses, for some blocks of that one's directory. Redo
// shows only those that are written. It is advice: whatever it says, no page is taken from anywhere but
// storage and the log.
#pragma once

#include <vector>

#include "base/ids.h"

namespace spillway::pool {

struct Internals;

enum class Caching : uint8_t {
  none,
  hot_leaf,
  essential,  // No memory node is believed about it (S2), so a new primary would have to ask storage.
  digest,     // The same, but it has left the primary's cache, so its digest is enough.
};

struct PageHeat {
  uint8_t misses : 2;  // Residence::heat().
  Caching caching : 6;
};

struct HeatMap {
  // Making one takes the primary some milliseconds at most.
  static constexpr uint64_t max_pages = 64 * 1024;

  uint64_t part = 0;  // A sweep asks for one after the other, from zero.
  bool is_last = false;
  std::vector<PageId> blocks;   // Their first pages.
  std::vector<PageHeat> pages;  // Of one block after the other.
};

HeatMap map_heat(const Internals& primary, uint64_t part);

}  // namespace spillway::pool
