#include "pool/misses/screen.h"

#include <climits>
#include <optional>

#include "pool/local/frame.h"
#include "pool/local/guards.h"
#include "pool/misses/fetch_tag.h"

namespace spillway::pool {
namespace {

// Far above that of any tree, and far enough below 255 that no count of levels wraps.
constexpr uint8_t highest_level = 200;

bool has_possible_children(const page::Page& inner) {
  for (size_t i = 0; i < inner.size(); ++i) {
    if (inner.value(i).size() != sizeof(PageId)) return false;
    const auto child = load<PageId>(inner.value(i).data());
    if (raw(child) >= Directory::max_pages || Directory::is_allocator_page(child)) return false;
  }
  return true;
}

// `parent` is in charge of the leaf's lower fence.
Credit credit_below(const page::Page& parent, size_t index, const page::Page& leaf) {
  const page::KeySpan place{parent.key(index),
                            index + 1 < parent.size() ? parent.key(index + 1) : parent.fences().upper};
  if (load<PageId>(parent.value(index).data()) != leaf.id() ||
      place.intersection(leaf.fences()) != leaf.fences() ||
      (!leaf.is_slice() && leaf.generation() != parent.generation())) {
    return Credit::refuted;
  }
  // In a tree that is being destroyed, the neighbour may have gone.
  return leaf.is_slice() || leaf.fences() == place ? Credit::believed : Credit::unproven;
}

// S4.
bool is_what_was_sighted(const page::Page& copy, const memory::Operation& fetch) {
  const RootId root = FetchTag::of(fetch).sighted_in;
  if (root == no_root || !copy.is_slice() || copy.root() != root || copy.lsn() != fetch.version) return false;
  const std::optional<page::KeySpan> keys = memory::read_keys(fetch.body);
  return keys && keys->intersection(copy.fences()) == copy.fences();
}

}  // namespace

bool Screen::may_come_as_slice(PageId id, RootId sighted_in) const {
  // Most answers need no look at the digests, whose latches all workers share.
  const bool is_plain_leaf =
      sighted_in != no_root && raw(id) != raw(sighted_in) && !digests_.is_guarded(sighted_in);
  return !holds_trees_ || is_plain_leaf || !digests_.has(id);
}

bool Screen::is_safe(const page::Page& copy) const {
  if (!copy.is_orderly()) return false;
  if (!holds_trees_) return true;
  if (Directory::is_allocator_page(copy.id()))
    return copy.kind() == page::Kind::allocator && copy.level() == 0;
  if (copy.kind() != page::Kind::node) return copy.kind() == page::Kind::free && copy.level() == 0;
  if (raw(copy.id()) == raw(copy.root()) && !copy.is_slice() && copy.fences() != page::KeySpan())
    return false;
  return copy.level() == 0 || (copy.level() <= highest_level && has_possible_children(copy));
}

Credit Screen::credit_of(const page::Page& copy, const memory::Operation& fetch) const {
  if (!is_safe(copy)) return Credit::refuted;
  if (!holds_trees_) return Credit::believed;
  // A split or a merge changes the leaf's version together with its parent. So if this version is still the
  // right one at install(), and was made before we look, then the parent that we see speaks of it.
  if (copy.lsn() >= tail_.durable() || copy.is_quarantined()) return Credit::unproven;
  if (!digests_.needs_digest(copy))
    return is_what_was_sighted(copy, fetch) ? Credit::believed : ask_parent(copy);
  if (copy.is_slice()) return Credit::unproven;
  const std::optional<bool> matches = digests_.matches(copy);
  return !matches ? Credit::unproven : *matches ? Credit::believed : Credit::refuted;
}

// Whoever wants the leaf has come by its ancestors a moment ago, so they are nearly always resident.
Credit Screen::ask_parent(const page::Page& leaf) const {
  const Bytes key = leaf.fences().lower;
  PageId id{raw(leaf.root())};
  for (int above = INT_MAX;;) {
    // A copy may name any root, and the directory takes memory for each stretch of ids that is looked at.
    Entry* const entry = directory_.find(id);
    if (entry == nullptr) return Credit::unproven;
    const SharedPage node(*entry);
    if (!entry->residence.is_resident() || node->kind() != page::Kind::node || node->root() != leaf.root() ||
        node->level() == 0 || node->level() >= above || !node->fences().contains(key)) {
      return Credit::unproven;
    }
    // A scan comes by a parent once for many leaves. If it left meanwhile, the rest would come from storage.
    if (Frame& frame = Frame::of(*node); !frame.is_hot())
      frame.heat.store(Frame::max_heat, std::memory_order_relaxed);
    const auto [next, found] = node->search(key);
    if (!found && next == 0) return Credit::unproven;
    const size_t index = found ? next : next - 1;
    if (node->level() == 1) return credit_below(*node, index, leaf);
    above = node->level();
    id = load<PageId>(node->value(index).data());
  }
}

}  // namespace spillway::pool
