#pragma once

#include <bit>
#include <cstdint>

#include "base/ids.h"
#include "memory/protocol.h"
#include "pool/misses/arrivals.h"

namespace spillway::pool {

// What the primary remembers with a fetch until its answer comes. The memory node never sees it.
struct FetchTag {
  static constexpr uint16_t any_worker = UINT16_MAX;

  static FetchTag of(const memory::Operation& fetch) { return std::bit_cast<FetchTag>(fetch.tag); }
  uint64_t packed() const { return std::bit_cast<uint64_t>(*this); }

  // The tree whose parent gave the fetch's keys to this version of the page, if a descent has seen that.
  RootId sighted_in = no_root;
  uint16_t worker = any_worker;  // Which is to install the copy.
  ArrivalTicket ticket : 15 = ArrivalTicket::none;
  bool bypasses_cache : 1 = false;
};

}  // namespace spillway::pool
