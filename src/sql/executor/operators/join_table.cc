#include "sql/executor/operators/join_table.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace spillway::sql {

bool JoinTable::add(Bytes key, Bytes packed) {
  constexpr size_t most_pending_rows = 64;
  constexpr size_t longest_pending_row_bytes = KiB;
  if (!is_large() || key.size() + packed.size() > longest_pending_row_bytes)
    return (pending_hashes_.empty() || flush()) && insert(hash_of(key), key, packed);
  pending_bytes_.append(key).append(packed);
  pending_sizes_.emplace_back(key.size(), packed.size());
  pending_hashes_.push_back(hash_of(key));
  return pending_hashes_.size() < most_pending_rows || flush();
}

bool JoinTable::add_listed(Bytes key, Bytes packed) {
  const size_t hash = hash_of(key);
  if (!use_memory(sizeof(void*)) || !insert(hash, key, packed)) return false;
  listed_.push_back(buckets_[bucket_of(hash, key)].last);
  return true;
}

bool JoinTable::flush() {
  prefetch(pending_hashes_);
  Bytes rest = pending_bytes_;
  for (size_t i = 0; i < pending_hashes_.size(); ++i) {
    const auto [key_bytes, packed_bytes] = pending_sizes_[i];
    if (!insert(pending_hashes_[i], rest.substr(0, key_bytes), rest.substr(key_bytes, packed_bytes)))
      return false;
    rest.remove_prefix(key_bytes + packed_bytes);
  }
  pending_bytes_.clear();
  pending_sizes_.clear();
  pending_hashes_.clear();
  return true;
}

void JoinTable::prefetch(std::span<const size_t> hashes) const {
  for (const size_t hash : hashes) __builtin_prefetch(&buckets_[wrapped(hash)]);
  for (const size_t hash : hashes) {
    size_t at = wrapped(hash);
    while (buckets_[at].last != nullptr && buckets_[at].hash != hash) at = wrapped(at + 1);
    if (const Entry* entry = buckets_[at].last) {
      __builtin_prefetch(entry);
      __builtin_prefetch(entry + 2);  // Its key may lie in the next cache line.
    }
  }
}

bool JoinTable::insert(size_t hash, Bytes key, Bytes packed) {
  if (4 * keys_ >= 3 * buckets_.size() && !grow()) return false;
  Bucket& bucket = buckets_[bucket_of(hash, key)];
  if (bucket.last != nullptr && !keeps_duplicates_) return true;
  const size_t bytes = sizeof(Entry) + key.size() + packed.size();
  if (!use_memory(bytes)) return false;
  char* const room = arena_.allocate(bytes);
  auto* entry = new (room)
      Entry{nullptr, static_cast<uint32_t>(key.size()), false, static_cast<uint32_t>(packed.size())};
  std::ranges::copy(packed, std::ranges::copy(key, room + sizeof(Entry)).out);
  keys_ += bucket.last == nullptr ? 1 : 0;
  entry->next = bucket.last == nullptr ? entry : std::exchange(bucket.last->next, entry);
  bucket = {hash, entry};
  return true;
}

bool JoinTable::grow() {
  if (!use_memory(buckets_.size() * sizeof(Bucket))) return false;
  for (const Bucket& bucket : std::exchange(buckets_, Buckets(2 * buckets_.size()))) {
    if (bucket.last == nullptr) continue;
    size_t at = wrapped(bucket.hash);
    while (buckets_[at].last != nullptr) at = wrapped(at + 1);
    buckets_[at] = bucket;
  }
  return true;
}

bool JoinTable::use_memory(size_t bytes) {
  if (may_decline_) return memory_.try_use(bytes, limit_bytes_);
  memory_.use(bytes, "a join without an index");
  return true;
}

}  // namespace spillway::sql
