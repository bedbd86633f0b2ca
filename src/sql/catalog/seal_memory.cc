#include "sql/catalog/seal_memory.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/codec.h"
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

void SealMemory::raise(Bytes key, SealFloor floor) { merge({.floors = {{digest_of(key), floor}}}); }

void SealMemory::merge(const SealMemory& news) {
  sealings.insert(news.sealings.begin(), news.sealings.end());
  for (const auto& [digest, floor] : news.floors) floors[digest] = std::max(floors[digest], floor);
  if (floors.size() <= max_keys) return;
  std::vector<std::pair<SealStamp, uint64_t>> by_age;
  by_age.reserve(floors.size());
  for (const auto& [digest, floor] : floors) by_age.emplace_back(floor.stamp, digest);
  const auto first_kept = by_age.end() - max_keys;
  std::ranges::nth_element(by_age, first_kept);
  for (auto old = by_age.begin(); old != first_kept; ++old) floors.erase(old->second);
}

}  // namespace spillway::sql
