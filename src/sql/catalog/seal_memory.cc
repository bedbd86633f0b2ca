#include "sql/catalog/seal_memory.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "io/crypto.h"

namespace spillway::sql {
namespace {

uint64_t digest_of(Bytes key) { return load<uint64_t>(io::sha256(key).data()); }

// What lies before the oldest timeline that the log remembers is given the benefit of the doubt.
bool is_abandoned(const log::Lineage& lineage, log::TimelineId timeline, Lsn position) {
  return position > lineage.timelines.front().start && position > lineage.end_of(timeline);
}

}  // namespace

SealStamp SealFloor::stamp_in(const log::Lineage& lineage) const {
  return is_abandoned(lineage, timeline, position) ? SealStamp{} : stamp;
}

std::set<std::string> SealMemory::former_seals(const log::Lineage& lineage, std::string_view own) const {
  std::set<std::string> borne{""};
  for (const Sealing& sealing : sealings) {
    if (is_abandoned(lineage, sealing.timeline, sealing.position)) continue;
    if (sealing.former.empty()) borne.clear();
    borne.erase("");
    borne.erase(sealing.former);
    borne.insert(sealing.seal);
  }
  borne.erase(std::string(own));
  return borne;
}

bool SealMemory::is_witnessed(const log::Lineage& lineage, std::string_view former,
                              const std::set<std::string>& keepers,
                              const std::set<std::string>& named) const {
  const auto first_lost = std::ranges::find_if(sealings, [&](const Sealing& sealing) {
    return sealing.former == former && is_abandoned(lineage, sealing.timeline, sealing.position);
  });
  if (first_lost == sealings.end() || keepers == first_lost->keepers || keepers == named) return true;
  return keepers.size() > 1 && std::ranges::all_of(keepers, [&](const std::string& keeper) {
           return first_lost->keepers.contains(keeper) || named.contains(keeper);
         });
}

SealFloor SealMemory::floor_of(Bytes key) const {
  const auto found = floors.find(digest_of(key));
  return found == floors.end() ? SealFloor{} : found->second;
}

SealStamp SealMemory::oldest_stamp_of(Bytes key, const log::Lineage& lineage) const {
  return std::max(floor_of(key).stamp_in(lineage), common_floor.stamp_in(lineage));
}

// The newest floors stay above it, so that it lies well in the past of any clock.
std::optional<SealStamp> SealMemory::common_floor_due(const log::Lineage& lineage) const {
  constexpr size_t spare_keys = max_keys / 4;
  const SealStamp common = common_floor.stamp_in(lineage);
  std::vector<SealStamp> above;
  for (const auto& [digest, floor] : floors) {
    if (floor.stamp > common) above.push_back(floor.stamp);
  }
  if (above.size() < max_keys - spare_keys) return std::nullopt;
  const auto due = above.end() - spare_keys;
  std::ranges::nth_element(above, due);
  return std::max(*due, SealStamp{raw(common_floor.stamp) + 1});  // It must win against an abandoned one.
}

void SealMemory::raise(Bytes key, SealFloor floor, size_t most_keys) {
  SealFloor& known = floors[digest_of(key)];
  known = std::max(known, floor);
  if (floors.size() > most_keys) merge({}, most_keys);
}

void SealMemory::merge(const SealMemory& news, size_t most_keys) {
  sealings.insert(news.sealings.begin(), news.sealings.end());
  common_floor = std::max(common_floor, news.common_floor);
  for (const auto& [digest, floor] : news.floors) floors[digest] = std::max(floors[digest], floor);
  if (floors.size() <= max_keys) return;
  std::vector<std::pair<SealStamp, uint64_t>> by_age;
  by_age.reserve(floors.size());
  size_t needed = 0;
  for (const auto& [digest, floor] : floors) {
    by_age.emplace_back(floor.stamp, digest);
    if (floor.stamp > common_floor.stamp) ++needed;
  }
  const auto first_kept = by_age.end() - static_cast<ptrdiff_t>(std::clamp(needed, max_keys, most_keys));
  std::ranges::nth_element(by_age, first_kept);
  for (auto old = by_age.begin(); old != first_kept; ++old) floors.erase(old->second);
}

}  // namespace spillway::sql
