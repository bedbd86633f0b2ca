#include "btree/estimates.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>
#include <random>
#include <vector>

#include "btree/access/navigator.h"
#include "btree/access/node.h"
#include "btree/tree_size.h"

namespace spillway::btree {
namespace {

// The entries of a leaf that lie in a range, or the children of an inner node that it touches.
struct Overlap {
  Overlap(const page::Page& node, page::KeySpan keys) {
    const page::KeySpan fences = node.fences();
    if (!fences.is_below_upper(keys.lower) || !keys.is_below_upper(fences.lower)) return;
    if (fences.contains(keys.lower))
      first = node.level() == 0 ? node.search(keys.lower).index : child_index(node, keys.lower);
    const size_t end =
        !keys.upper.empty() && fences.contains(keys.upper) ? node.search(keys.upper).index : node.size();
    count = end - std::min(first, end);
  }

  size_t first = 0;
  size_t count = 0;
};

struct RangeEstimator {
  // `level` is unknown for the root. `holds_all` says that no other node of this level is in the range.
  Result<SpanSize> size_below(PageId id, std::optional<uint8_t> level, bool holds_all) {
    const bool tries_slice = level == 0 && holds_all;
    ASSIGN_OR_RETURN(
        pool::SharedPage node,
        navigator.latch_if_written(id, tries_slice ? pool::Need::span(keys) : pool::Need::whole(), deadline));
    if (!node || !is_node(*node, root, level.value_or(node->level()))) return SpanSize();
    if (tries_slice && !node->fences().contains_keys_before(keys.upper)) {
      node.release();
      return size_below(id, level, false);
    }
    const auto [first, count] = Overlap(*node, keys);
    if (node->level() == 0 || count == 0) return SpanSize{.entries = static_cast<double>(count)};

    // Among many, the two at the edges count as one.
    const auto whole_children = static_cast<double>(count - 1);
    if (node->level() == 1 && count > 3) return SpanSize{.leaves = whole_children};
    absl::InlinedVector<std::pair<PageId, double>, 3> weighted;
    if (count > 8) {
      weighted.emplace_back(child_at(*node, first + count / 2), whole_children);
    } else {
      weighted.emplace_back(child_at(*node, first), 1);
      if (count > 1) weighted.emplace_back(child_at(*node, first + count - 1), 1);
      if (count > 2) weighted.emplace_back(child_at(*node, first + count / 2), whole_children - 1);
    }
    const auto below = static_cast<uint8_t>(node->level() - 1);
    node.release();
    SpanSize size;
    for (const auto& [child, weight] : weighted) {
      ASSIGN_OR_RETURN(const SpanSize part, size_below(child, below, holds_all && count == 1));
      size.entries += weight * part.entries;
      size.leaves += weight * part.leaves;
    }
    return size;
  }

  Navigator navigator;
  RootId root;
  page::KeySpan keys;
  io::Deadline deadline;
};

Result<std::vector<PageId>> pick_leaves(pool::BufferPool& pool, RootId root, page::KeySpan keys,
                                        size_t leaves, io::Deadline deadline) {
  Navigator navigator(pool);
  std::vector<PageId> picked{page_of(root)};
  ASSIGN_OR_RETURN(pool::SharedPage top, navigator.latch(page_of(root), pool::Need::whole(), deadline));
  uint8_t level = top->level();
  top.release();
  for (; level > 0; --level) {
    std::vector<PageId> children;
    for (const PageId id : picked) {
      ASSIGN_OR_RETURN(const pool::SharedPage node,
                       navigator.latch_if_written(id, pool::Need::whole(), deadline));
      if (!node || !is_node(*node, root, level)) continue;
      const auto [first, count] = Overlap(*node, keys);
      for (size_t i = 0; i < count; ++i) children.push_back(child_at(*node, first + i));
    }
    picked = even_sample(children, leaves);
    pool.prefetch(picked);
  }
  return picked;
}

}  // namespace

Result<SpanSize> estimate_range(pool::BufferPool& pool, RootId root, page::KeySpan keys,
                                io::Deadline deadline) {
  if (keys.is_empty()) return SpanSize();
  return RangeEstimator{Navigator(pool), root, keys, deadline}.size_below(page_of(root), std::nullopt, true);
}

Result<double> sample_range(pool::BufferPool& pool, RootId root, page::KeySpan keys, size_t leaves,
                            size_t entries, absl::FunctionRef<void(Bytes, Bytes)> visit,
                            io::Deadline deadline) {
  ASSIGN_OR_RETURN(const std::vector<PageId> picked, pick_leaves(pool, root, keys, leaves, deadline));
  // Fixed steps could fall in with a period in the data. A fixed seed gives the same tree the same sample.
  std::minstd_rand jitter(picked.size());
  size_t seen = 0;
  for (const PageId id : picked) {
    ASSIGN_OR_RETURN(const pool::SharedPage leaf, Navigator(pool).latch(id, pool::Need::scan(), deadline));
    if (!is_node(*leaf, root, 0)) continue;
    const auto [first, count] = Overlap(*leaf, keys);
    seen += count;
    const size_t taken = std::min(count, (entries + picked.size() - 1) / picked.size());
    for (size_t i = 0; i < taken; ++i) {
      const size_t index = first + i * count / taken + jitter() % (count / taken);
      visit(leaf->key(index), leaf->value(index));
    }
  }
  return static_cast<double>(seen) / static_cast<double>(std::max<size_t>(picked.size(), 1));
}

}  // namespace spillway::btree
