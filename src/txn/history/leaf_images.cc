#include "txn/history/leaf_images.h"

#include <algorithm>
#include <mutex>
#include <shared_mutex>

#include "base/check.h"

namespace spillway::txn {
namespace {

constexpr size_t most_image_sets = 8;
constexpr size_t bytes_around_an_image = 128;

Lsn creation_of_tree(const page::Page& leaf) {
  return Lsn{raw(leaf.generation()) & ~raw(page::Confidential::yes)};
}

}  // namespace

const LeafImages::Image* LeafImages::Set::find(RootId root, Bytes key, bool just_before_key) const {
  const Index::key_type place(root, key);
  auto next = just_before_key ? index.lower_bound(place) : index.upper_bound(place);
  if (just_before_key && key.empty()) next = index.lower_bound({RootId{raw(root) + 1}, {}});
  if (next == index.begin()) return nullptr;
  const auto& [start, image] = *std::prev(next);
  const page::KeySpan keys{start.second, image.upper};
  const bool has_key = just_before_key ? keys.contains_keys_before(key) : keys.contains(key);
  return start.first == root && has_key ? &image : nullptr;
}

bool LeafImages::Set::wants(RootId root, Bytes key, uint32_t heat) const {
  return !has_failed && heat >= uint64_t{least_heat} << (index_bytes / MiB) && find(root, key) == nullptr;
}

page::KeySpan LeafImages::Set::gap_around(RootId root, Bytes key) const {
  page::KeySpan gap;
  auto neighbour = index.upper_bound({root, std::string(key)});
  if (neighbour != index.end() && neighbour->first.first == root) gap.upper = neighbour->first.second;
  if (neighbour != index.begin() && (--neighbour)->first.first == root) gap.lower = neighbour->second.upper;
  return gap;
}

std::unique_ptr<page::Page> LeafImages::find(const btree::LeafQuery& query) const {
  if (query.position > last_begin_.load(std::memory_order_relaxed)) [[likely]] {
    return nullptr;
  }
  std::shared_lock held(latch_);
  for (const std::shared_ptr<Set>& listed : sets_) {
    if (listed->begin < query.position) continue;  // LI1.
    const Image* const image = listed->find(query.root, query.key, query.just_before_key);
    if (image == nullptr || image->offset >= listed->written_bytes) continue;
    if (image->version >= query.version) break;
    const std::shared_ptr<Set> set = listed;  // NOLINT(performance-unnecessary-copy-initialization)
    const uint64_t offset = image->offset;
    std::string bytes(image->bytes, '\0');
    held.unlock();
    auto leaf = std::make_unique_for_overwrite<page::Page>();
    if (!set->file.read(offset, bytes).ok() || !leaf->read_image(bytes).ok()) break;  // LI3.
    return leaf;
  }
  return nullptr;
}

void LeafImages::follow(Snapshots& snapshots, Lsn old, Lsn end_of_log, CacheSpace& space) {
  std::vector<std::shared_ptr<Set>> kept;
  const auto oldest_unserved = [&] {
    return snapshots.oldest(kept.empty() ? no_lsn : kept.back()->begin + 1);
  };
  for (const std::shared_ptr<Set>& set : sets_) {
    if (oldest_unserved() <= set->begin) kept.push_back(set);
  }
  if (kept.size() < most_image_sets && oldest_unserved() < old)
    kept.push_back(std::make_shared<Set>(end_of_log, space));
  last_begin_ = kept.empty() ? no_lsn : kept.back()->begin;
  const std::lock_guard held(latch_);
  sets_.swap(kept);
}

bool LeafImages::wants(RootId root, Bytes key, uint32_t heat) const {
  return std::ranges::any_of(sets_, [&](const auto& set) { return set->wants(root, key, heat); });
}

void LeafImages::add(const page::Page& leaf, Bytes key, uint32_t heat) {
  CHECK(leaf.is_leaf() && !leaf.is_slice() && leaf.fences().contains(key));
  for (const std::shared_ptr<Set>& set : sets_) {
    if (creation_of_tree(leaf) > set->begin || !set->wants(leaf.root(), key, heat)) continue;
    const page::KeySpan keys = leaf.fences().intersection(set->gap_around(leaf.root(), key));
    const size_t start = set->unwritten.size();
    leaf.write_image(set->unwritten);
    set->index_bytes += bytes_around_an_image + keys.lower.size() + keys.upper.size();
    Image image{std::string(keys.upper), leaf.lsn(), set->written_bytes + start,
                set->unwritten.size() - start};
    const std::lock_guard held(latch_);
    set->index.emplace(std::pair(leaf.root(), std::string(keys.lower)), std::move(image));
  }
}

void LeafImages::flush() {
  for (const std::shared_ptr<Set>& set : sets_) {
    const std::string images = std::exchange(set->unwritten, {});
    if (images.empty()) continue;
    set->has_failed = !set->file.append(images).ok();
    const std::lock_guard held(latch_);
    if (!set->has_failed) set->written_bytes += images.size();
  }
}

uint64_t LeafImages::file_bytes() const {
  const std::shared_lock held(latch_);
  uint64_t bytes = 0;
  for (const std::shared_ptr<Set>& set : sets_) bytes += set->written_bytes;
  return bytes;
}

}  // namespace spillway::txn
