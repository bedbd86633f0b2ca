#include "pool/local/digests.h"

#include <algorithm>
#include <mutex>
#include <shared_mutex>
#include <string>

#include "base/memory_account.h"
#include "io/crypto.h"
#include "pool/local/directory.h"

namespace spillway::pool {
namespace {

static_assert(Directory::max_pages - 1 <= UINT32_MAX);

uint32_t short_id(PageId id) { return static_cast<uint32_t>(raw(id)); }
bool is_leaf_below_root(const page::Page& page) {
  return page.is_leaf() && raw(page.id()) != raw(page.root());
}

}  // namespace

void Digests::guard(RootId root) {
  const ChargedTo nobody(nullptr);
  const std::lock_guard held(guarded_latch_);
  if (guarded_.insert(root).second) ++guarded_in_bucket_[raw(root) % bucket_count];
}

void Digests::stop_guarding(RootId root) {
  const std::lock_guard held(guarded_latch_);
  if (guarded_.erase(root) > 0) --guarded_in_bucket_[raw(root) % bucket_count];
}

bool Digests::is_guarded(RootId root) const {
  if (guarded_in_bucket_[raw(root) % bucket_count] == 0) return false;
  const std::shared_lock held(guarded_latch_);
  return guarded_.contains(root) || presumed_.contains(root);
}

std::vector<RootId> Digests::guarded_trees() const {
  const std::shared_lock held(guarded_latch_);
  std::vector<RootId> roots(guarded_.begin(), guarded_.end());
  std::ranges::sort(roots);
  return roots;
}

void Digests::presume_guarded(RootId root, Lsn created) {
  const ChargedTo nobody(nullptr);
  const std::lock_guard held(guarded_latch_);
  if (created >= corrected_as_of_ && presumed_.insert_or_assign(root, created).second)
    ++guarded_in_bucket_[raw(root) % bucket_count];
}

void Digests::correct_presumptions(std::span<const RootId> guarded, Lsn as_of) {
  const ChargedTo nobody(nullptr);
  const absl::flat_hash_set<RootId> listed(guarded.begin(), guarded.end());
  absl::flat_hash_set<RootId> released;
  std::unique_lock held(guarded_latch_);
  corrected_as_of_ = as_of;
  for (const RootId root : guarded) {
    if (presumed_.try_emplace(root).second) ++guarded_in_bucket_[raw(root) % bucket_count];
  }
  absl::erase_if(presumed_, [&](const auto& tree) {
    if (tree.second >= as_of || listed.contains(tree.first)) return false;
    --guarded_in_bucket_[raw(tree.first) % bucket_count];
    if (!guarded_.contains(tree.first)) released.insert(tree.first);
    return true;
  });
  held.unlock();
  if (!released.empty()) forget_leaves_of_all(released);
}

void Digests::end_presumptions() {
  const ChargedTo nobody(nullptr);
  const std::lock_guard held(guarded_latch_);
  for (const auto& [root, position] : presumed_) --guarded_in_bucket_[raw(root) % bucket_count];
  presumed_.clear();
}

void Digests::forget_leaves_of(RootId root) { forget_leaves_of_all({root}); }

void Digests::forget_leaves_of_all(const absl::flat_hash_set<RootId>& roots) {
  const ChargedTo nobody(nullptr);
  for (Shard& shard : shards_) {
    const std::lock_guard held(shard.latch);
    const size_t size = shard.departures.size();
    absl::erase_if(shard.departures, [&](const auto& page) { return roots.contains(page.second.leaf_of); });
    if (shard.departures.size() < size / 2) shard.departures.rehash(0);
  }
}

bool Digests::needs_digest(const page::Page& page) const {
  return !is_leaf_below_root(page) || is_guarded(page.root());
}

void Digests::remember(const page::Page& leaving) {
  if (leaving.is_slice()) return;
  if (!needs_digest(leaving)) return forget(leaving.id());
  if (const std::optional<Departure> last = find(leaving.id()); last && last->version == leaving.lsn())
    return;
  remember(leaving.id(),
           {leaving.lsn(), is_leaf_below_root(leaving) ? leaving.root() : no_root, digest_of(leaving)});
}

void Digests::remember(PageId id, const Departure& departure) {
  const ChargedTo nobody(nullptr);  // Not the statement that happens to need a frame.
  Shard& shard = shards_[raw(id) % shard_count];
  const std::lock_guard held(shard.latch);
  shard.departures.insert_or_assign(short_id(id), departure);
}

void Digests::forget(PageId id) {
  Shard& shard = shards_[raw(id) % shard_count];
  const std::lock_guard held(shard.latch);
  shard.departures.erase(short_id(id));
}

std::optional<bool> Digests::matches(const page::Page& copy) const {
  const std::optional<Departure> departure = find(copy.id());
  if (!departure || departure->version != copy.lsn()) return std::nullopt;
  return departure->digest == digest_of(copy);
}

std::optional<Digests::Departure> Digests::find(PageId id) const {
  const Shard& shard = shards_[raw(id) % shard_count];
  const std::shared_lock held(shard.latch);
  const auto found = shard.departures.find(short_id(id));
  return found == shard.departures.end() ? std::nullopt : std::optional(found->second);
}

Digests::Digest Digests::digest_of(const page::Page& page) {
  std::string image;
  image.reserve(page::page_bytes);
  page.write_image(image);
  return load<Digest>(io::sha256(image).data());
}

}  // namespace spillway::pool
