// Digests remembers what some pages held when they left the cache, so that a memory node cannot change them:
// inner nodes, roots, the allocator's pages, and all pages of guarded trees. Any thread may call it.
//   DG1. A copy matches only if it has the id, version and content with which its page last left, however
//        that is laid out. Other leaves have no digest, since a slice could not be checked against one.
//   DG2. A standby also guards what its primary does, such as the layers of a large commit, or as a successor
//        it would have to read them from storage. It hears of them late, so it presumes that of every new
//        tree.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "base/latch.h"
#include "page/page.h"

namespace spillway::pool {

class Digests {
 public:
  using Digest = std::array<char, 16>;
  struct Departure {
    Lsn version;
    RootId leaf_of;  // Or no_root, if the page needs a digest whether its tree is guarded or not.
    Digest digest;
  };

  void guard(RootId root);
  void stop_guarding(RootId root);
  bool is_guarded(RootId root) const;
  // For a tree that lives on after that. It looks at all digests.
  void forget_leaves_of(RootId root);

  // DG2. The list is what the primary's guarded_trees() gave when the log had reached `as_of`.
  std::vector<RootId> guarded_trees() const;
  void presume_guarded(RootId root, Lsn created);
  void correct_presumptions(std::span<const RootId> guarded, Lsn as_of);
  // For a successor, which knows what to guard. The digests stay.
  void end_presumptions();

  bool needs_digest(const page::Page& page) const;
  // Under the page's latch.
  void remember(const page::Page& leaving);
  void remember(PageId id, const Departure& departure);
  void forget(PageId id);

  std::optional<Departure> find(PageId id) const;
  bool has(PageId id) const { return find(id).has_value(); }
  // Nothing if the page did not last leave the cache at that version.
  std::optional<bool> matches(const page::Page& copy) const;

 private:
  // Small enough to grow under a spin latch.
  struct alignas(cache_line_bytes) Shard {
    mutable Latch latch;
    absl::flat_hash_map<uint32_t, Departure> departures;
  };

  static constexpr size_t shard_count = 256;
  static constexpr size_t bucket_count = 4096;

  static Digest digest_of(const page::Page& page);
  void forget_leaves_of_all(const absl::flat_hash_set<RootId>& roots);

  std::array<Shard, shard_count> shards_;

  mutable Latch guarded_latch_;
  absl::flat_hash_set<RootId> guarded_;
  absl::flat_hash_map<RootId, Lsn> presumed_;  // With the position at which each was created, if known.
  Lsn corrected_as_of_{};
  std::array<std::atomic<uint32_t>, bucket_count> guarded_in_bucket_{};  // So that most leaves need no latch.
};

}  // namespace spillway::pool
