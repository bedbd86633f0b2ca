#include "pool/misses/screen.h"

#include <algorithm>
#include <mutex>
#include <shared_mutex>

#include "pool/local/directory.h"

namespace spillway::pool {
namespace {

bool is_inner_node(const page::Page& page) { return page.kind() == page::Kind::node && page.level() > 0; }

}  // namespace

void Screen::guard(RootId root) {
  const std::lock_guard held(latch_);
  guarded_.push_back(root);
  guarded_bits_ |= bit_of(root);
}

void Screen::stop_guarding(RootId root) {
  const std::lock_guard held(latch_);
  std::erase(guarded_, root);
  uint64_t bits = 0;
  for (const RootId other : guarded_) bits |= bit_of(other);
  guarded_bits_ = bits;
  std::erase_if(pages_, [&](const auto& page) {
    if (page.second == root) --pages_in_bucket_[bucket_of(page.first)];
    return page.second == root;
  });
}

void Screen::add_page(PageId id, RootId root) {
  if ((guarded_bits_ & bit_of(root)) == 0) return;
  const std::lock_guard held(latch_);
  if (std::ranges::count(guarded_, root) == 0) return;
  if (pages_.insert_or_assign(id, root).second) ++pages_in_bucket_[bucket_of(id)];
}

void Screen::remove_page(PageId id) {
  if (pages_in_bucket_[bucket_of(id)] == 0) return;
  const std::lock_guard held(latch_);
  if (pages_.erase(id) > 0) --pages_in_bucket_[bucket_of(id)];
}

bool Screen::is_guarded(PageId id) const {
  if (pages_in_bucket_[bucket_of(id)] == 0) return false;
  const std::shared_lock held(latch_);
  return pages_.contains(id);
}

bool Screen::is_safe(const page::Page& copy) {
  if (!is_inner_node(copy)) return true;
  for (size_t i = 0; i < copy.size(); ++i) {
    const Bytes child = copy.value(i);
    if (child.size() != sizeof(PageId) || load<uint64_t>(child.data()) >= Directory::max_pages) return false;
  }
  return true;
}

bool Screen::needs_storage(const page::Page& copy) const {
  if (is_guarded(copy.id())) return true;
  // A search in it would end before its first entry. Only a tree that is being destroyed has such nodes.
  if (is_inner_node(copy) && (copy.size() == 0 || copy.key(0) != copy.fences().lower)) return true;
  if ((guarded_bits_ & bit_of(copy.root())) == 0) return false;
  const std::shared_lock held(latch_);
  return std::ranges::count(guarded_, copy.root()) > 0;
}

}  // namespace spillway::pool
