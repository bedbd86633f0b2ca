#include "sql/catalog/seal_floors.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "io/crypto.h"

namespace spillway::sql {
namespace {

uint64_t digest_of(Bytes key) { return load<uint64_t>(io::sha256(key).data()); }

}  // namespace

SealStamp SealFloors::of(Bytes key) const {
  const auto found = by_digest.find(digest_of(key));
  return found == by_digest.end() ? SealStamp{} : found->second;
}

SealStamp SealFloors::highest() const {
  SealStamp highest{};
  for (const auto& [digest, floor] : by_digest) highest = std::max(highest, floor);
  return highest;
}

void SealFloors::raise(Bytes key, SealStamp floor) { merge({{{digest_of(key), floor}}}); }

void SealFloors::merge(const SealFloors& news) {
  for (const auto& [digest, floor] : news.by_digest) by_digest[digest] = std::max(by_digest[digest], floor);
  if (by_digest.size() <= max_keys) return;
  std::vector<std::pair<SealStamp, uint64_t>> by_age;
  by_age.reserve(by_digest.size());
  for (const auto& [digest, floor] : by_digest) by_age.emplace_back(floor, digest);
  const auto first_kept = by_age.end() - max_keys;
  std::ranges::nth_element(by_age, first_kept);
  for (auto old = by_age.begin(); old != first_kept; ++old) by_digest.erase(old->second);
}

}  // namespace spillway::sql
