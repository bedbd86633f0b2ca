// How a gateway's workers share out the primary's, so that both are loaded evenly with the fewest trunks
// (journal/calls.md). Cut one line into equal parts for each side. Wherever two parts overlap there is a trunk, which
// gets that share of the clients. So 4 and 13 workers have 16 trunks: twelve whole ones, and four quarters.
#pragma once

#include <algorithm>
#include <cstddef>

namespace spillway::pgwire::trunk {

// Trunk number `n` of a gateway's worker has the index `worker + n * gateway_workers`.
struct Placement {
  size_t trunks_of(size_t worker) const {
    return ((worker + 1) * primary_workers - 1) / gateway_workers - first_partner_of(worker) + 1;
  }

  // It may be past the last, for a trunk that was made for a primary with more workers.
  size_t partner_of(size_t index) const {
    return first_partner_of(index % gateway_workers) + index / gateway_workers;
  }

  // The shares of one worker's trunks add up to primary_workers. That of a needless one is zero.
  size_t share_of(size_t index) const {
    const size_t own = index % gateway_workers * primary_workers;
    const size_t theirs = partner_of(index) * gateway_workers;
    const size_t begin = std::max(own, theirs);
    return std::max(begin, std::min(own + primary_workers, theirs + gateway_workers)) - begin;
  }

  size_t first_partner_of(size_t worker) const { return worker * primary_workers / gateway_workers; }

  size_t gateway_workers = 1;
  size_t primary_workers = 1;
};

}  // namespace spillway::pgwire::trunk
