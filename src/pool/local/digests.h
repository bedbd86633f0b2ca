// Digests remembers what some pages held when they left the cache, so that a memory node cannot change them:
// inner nodes, roots, the allocator's pages, and all pages of guarded trees. Any thread may call it.
//   DG1. A copy matches only if it has the id, version and content with which its page last left, however
//        that is laid out. Other leaves have no digest, since a slice could not be checked against one.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <optional>

#include "base/latch.h"
#include "page/page.h"

namespace spillway::pool {

class Digests {
 public:
  void guard(RootId root);
  void stop_guarding(RootId root);
  bool is_guarded(RootId root) const;
  // For a tree that lives on after that. It looks at all digests.
  void forget_leaves_of(RootId root);

  bool needs_digest(const page::Page& page) const;
  // Under the page's latch.
  void remember(const page::Page& leaving, bool has_changed);
  void forget(PageId id);

  bool has(PageId id) const { return find(id).has_value(); }
  // The same, but only for roots, inner nodes and the allocator's pages.
  bool has_structural(PageId id) const;
  // Nothing if the page has not left this primary's cache.
  std::optional<bool> matches(const page::Page& copy) const;

 private:
  using Digest = std::array<char, 16>;
  struct Departure {
    RootId leaf_of;  // Or no_root, if the page needs a digest whether its tree is guarded or not.
    Digest digest;
  };
  // Small enough to grow under a spin latch.
  struct alignas(cache_line_bytes) Shard {
    mutable Latch latch;
    absl::flat_hash_map<uint32_t, Departure> departures;
  };

  static constexpr size_t shard_count = 256;
  static constexpr size_t bucket_count = 4096;

  static Digest digest_of(const page::Page& page);
  std::optional<Departure> find(PageId id) const;

  std::array<Shard, shard_count> shards_;

  mutable Latch guarded_latch_;
  absl::flat_hash_set<RootId> guarded_;
  std::array<std::atomic<uint32_t>, bucket_count> guarded_in_bucket_{};  // So that most leaves need no latch.
};

}  // namespace spillway::pool
