#include "pool/local/digests.h"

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
  return guarded_.contains(root);
}

void Digests::forget_leaves_of(RootId root) {
  const ChargedTo nobody(nullptr);
  for (Shard& shard : shards_) {
    const std::lock_guard held(shard.latch);
    const size_t size = shard.departures.size();
    absl::erase_if(shard.departures, [root](const auto& page) { return page.second.leaf_of == root; });
    if (shard.departures.size() < size / 2) shard.departures.rehash(0);
  }
}

bool Digests::needs_digest(const page::Page& page) const {
  return !is_leaf_below_root(page) || is_guarded(page.root());
}

void Digests::remember(const page::Page& leaving, bool has_changed) {
  if (leaving.is_slice()) return;
  if (!needs_digest(leaving)) return forget(leaving.id());
  if (!has_changed && has(leaving.id())) return;
  const ChargedTo nobody(nullptr);  // Not the statement that happens to need a frame.
  const Departure departure{is_leaf_below_root(leaving) ? leaving.root() : no_root, digest_of(leaving)};
  Shard& shard = shards_[raw(leaving.id()) % shard_count];
  const std::lock_guard held(shard.latch);
  shard.departures.insert_or_assign(short_id(leaving.id()), departure);
}

void Digests::forget(PageId id) {
  Shard& shard = shards_[raw(id) % shard_count];
  const std::lock_guard held(shard.latch);
  shard.departures.erase(short_id(id));
}

bool Digests::has_structural(PageId id) const {
  const std::optional<Departure> departure = find(id);
  return departure && departure->leaf_of == no_root;
}

std::optional<bool> Digests::matches(const page::Page& copy) const {
  const std::optional<Departure> departure = find(copy.id());
  return departure ? std::optional(departure->digest == digest_of(copy)) : std::nullopt;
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
