// JoinTable holds the rows of a hash join by their keys. Those of one key stay in the order in which they
// came. A large one is far beyond the processor's caches, and a lookup would wait for two misses in turn. So
// it inserts in batches, and lets a reader that knows its next keys prefetch for them.
#pragma once

#include <absl/hash/hash.h>

#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/workspace.h"
#include "sql/types/arena.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {

class JoinTable {
 public:
  // Its key and its packed slots follow it.
  struct Entry {
    Bytes key() const { return {reinterpret_cast<const char*>(this + 1), key_bytes}; }
    Bytes packed() const { return {key().end(), packed_bytes}; }

    Entry* next;  // After the last of a key comes its first.
    uint32_t key_bytes : 31;
    mutable bool is_matched : 1;  // For a FULL JOIN to set.
    uint32_t packed_bytes;
  };

  JoinTable(Workspace& workspace, bool keeps_duplicates, bool may_decline, size_t limit_bytes = SIZE_MAX)
      : memory_(workspace),
        keeps_duplicates_(keeps_duplicates),
        may_decline_(may_decline),
        limit_bytes_(limit_bytes) {}

  // If memory runs out, these are false if it `may_decline`, and fail with 53200 otherwise.
  bool add(Bytes key, Bytes packed);
  bool flush();  // After the last add().
  // In place of those two, for a reader that will also go through all entries.
  bool add_listed(Bytes key, Bytes packed);
  const std::deque<const Entry*>& listed() const { return listed_; }

  static size_t hash_of(Bytes key) { return absl::Hash<absl::string_view>()({key.data(), key.size()}); }
  // The last with that key, or null.
  const Entry* find(Bytes key) const { return buckets_[bucket_of(hash_of(key), key)].last; }

  bool is_large() const { return buckets_.size() > most_cached_buckets; }
  void prefetch(std::span<const size_t> hashes) const;

 private:
  struct Bucket {
    size_t hash = 0;
    Entry* last = nullptr;
  };

  using Buckets =
      std::vector<Bucket, UnrefusedAllocator<Bucket>>;  // The grant decides whether they may grow.

  static constexpr size_t most_cached_buckets = 32 * 1024;

  size_t wrapped(size_t position) const { return position & (buckets_.size() - 1); }
  // An empty one if the key is missing.
  size_t bucket_of(size_t hash, Bytes key) const {
    for (size_t at = wrapped(hash);; at = wrapped(at + 1)) {
      const Bucket& bucket = buckets_[at];
      if (bucket.last == nullptr || (bucket.hash == hash && bucket.last->key() == key)) return at;
    }
  }
  bool insert(size_t hash, Bytes key, Bytes packed);
  bool grow();
  bool use_memory(size_t bytes);

  MemoryGrant memory_;
  const bool keeps_duplicates_;
  const bool may_decline_;
  const size_t limit_bytes_;  // Beyond which it declines.
  Arena arena_;
  Buckets buckets_ = Buckets(8);  // A power of two of them, with linear probing.
  size_t keys_ = 0;
  std::deque<const Entry*> listed_;
  // The rows that wait for flush(): their bytes, the sizes of each key and row, and the hashes.
  std::string pending_bytes_;
  std::vector<std::pair<size_t, size_t>> pending_sizes_;
  std::vector<size_t> pending_hashes_;
};

}  // namespace spillway::sql
