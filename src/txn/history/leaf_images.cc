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

bool LeafImages::Set::accepts(uint32_t heat) const {
  return !has_failed && heat >= uint64_t{least_heat} << (index_bytes / MiB);
}

std::vector<page::KeySpan> LeafImages::Set::gaps_in(RootId root, page::KeySpan keys) const {
  std::vector<page::KeySpan> gaps;
  auto next = index.upper_bound({root, std::string(keys.lower)});
  if (find(root, keys.lower) != nullptr) --next;
  for (; next != index.end() && next->first.first == root && keys.is_below_upper(next->first.second);
       ++next) {
    if (keys.lower < next->first.second) gaps.push_back({keys.lower, next->first.second});
    if (next->second.upper.empty()) return gaps;
    keys.lower = next->second.upper;
  }
  if (!keys.is_empty()) gaps.push_back(keys);
  return gaps;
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
    reads_.add();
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

bool LeafImages::accepts(uint32_t heat) const {
  return std::ranges::any_of(sets_, [&](const auto& set) { return set->accepts(heat); });
}

bool LeafImages::lacks(RootId root, Bytes key, uint32_t heat) const {
  return std::ranges::any_of(
      sets_, [&](const auto& set) { return set->accepts(heat) && set->find(root, key) == nullptr; });
}

void LeafImages::add(const page::Page& leaf, uint32_t heat) {
  CHECK(leaf.is_leaf() && !leaf.is_slice());
  for (const std::shared_ptr<Set>& set : sets_) {
    if (creation_of_tree(leaf) > set->begin || !set->accepts(heat)) continue;
    const std::vector<page::KeySpan> gaps = set->gaps_in(leaf.root(), leaf.fences());
    const size_t start = set->unwritten.size();
    if (!gaps.empty()) leaf.write_image(set->unwritten);
    for (const page::KeySpan& keys : gaps) {
      set->index_bytes += bytes_around_an_image + keys.lower.size() + keys.upper.size();
      Image image{std::string(keys.upper), leaf.lsn(), set->written_bytes + start,
                  set->unwritten.size() - start};
      const std::lock_guard held(latch_);
      set->index.emplace(std::pair(leaf.root(), std::string(keys.lower)), std::move(image));
    }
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

void LeafImages::report(MetricsVisitor& visitor) const {
  std::shared_lock held(latch_);
  uint64_t bytes = 0;
  for (const std::shared_ptr<Set>& set : sets_) bytes += set->written_bytes;
  held.unlock();
  visitor.gauge("history_image_bytes", "Copies of hot leaves kept on disk for old snapshots",
                static_cast<double>(bytes));
  visitor.counter("history_image_reads_total", "Reads that went back from a copy of a hot leaf",
                  reads_.value());
}

}  // namespace spillway::txn
