#include "pool/eviction/parking_policy.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <mutex>
#include <utility>

namespace spillway::pool {
namespace {

using GhostMark = uint16_t;

// Under uniform traffic on twice as much data as fits, one miss in so many is parked, all for nothing.
constexpr uint64_t pages_per_ghost = 16;
constexpr uint64_t least_ghosts = 64;
constexpr uint64_t most_ghosts = 32 * 1024 * 1024;  // 64 MiB, for 8 TiB.
// If each left a mark, two pages that share a slot and come in turn would keep each other out for ever.
constexpr uint64_t candidates_per_mark = 2;

// One page in so many is a probe, to which PP2 does not apply. A page that is parked at once never comes back
// as a candidate, so without probes the evidence for PP2 would vanish as soon as it took effect.
constexpr uint64_t pages_per_probe = 8;
constexpr uint64_t candidates_for_a_verdict = 4096;
// How much hotter they must be. Uniform traffic makes them equal, but for chance.
constexpr double margin_of_a_move = 1.5;

}  // namespace

ParkingPolicy::ParkingPolicy() : ghosts_(most_ghosts * sizeof(GhostMark), Growth::gradual) {}

bool ParkingPolicy::admits(PageId id, uint64_t capacity_pages, absl::FunctionRef<uint64_t()> remote_reads) {
  const uint64_t ghosts = std::clamp(capacity_pages / pages_per_ghost, least_ghosts, most_ghosts);
  const uint64_t hash = XXH3_64bits(&id, sizeof id);
  const auto mark = static_cast<GhostMark>(hash | 1);
  const bool is_probe = (hash >> 16) % pages_per_probe == 0;

  const std::lock_guard lock(latch_);
  GhostMark& slot = reinterpret_cast<GhostMark*>(ghosts_.data())[(hash >> 32) % ghosts];
  const bool has_returned = slot == mark;
  if (has_returned) {
    returned_probes_ += is_probe ? 1 : 0;
  } else if (random_.below(candidates_per_mark) == 0) {
    slot = mark;
    marked_probes_ += is_probe ? 1 : 0;
  }
  if (++candidates_ == candidates_for_a_verdict) judge(ghosts, capacity_pages, remote_reads());
  return has_returned || (has_hot_set_moved_ && !is_probe);
}

// A mark ends either by its page's return or by being overwritten. The odds of the two are the ratio of their
// rates, and the second rate is known.
void ParkingPolicy::judge(uint64_t ghosts, uint64_t capacity_pages, uint64_t remote_reads) {
  const uint64_t overwritten = std::max(marked_probes_, returned_probes_ + 1) - returned_probes_;
  const double overwrites_of_a_slot =
      static_cast<double>(candidates_) / static_cast<double>(candidates_per_mark * ghosts);
  const double uses_of_a_candidate =
      overwrites_of_a_slot * static_cast<double>(returned_probes_) / static_cast<double>(overwritten);
  const auto uses_of_all_held =
      static_cast<double>(remote_reads - std::exchange(remote_reads_before_, remote_reads));
  has_hot_set_moved_ =
      uses_of_a_candidate * static_cast<double>(capacity_pages) > margin_of_a_move * uses_of_all_held;
  candidates_ = marked_probes_ = returned_probes_ = 0;
}

}  // namespace spillway::pool
