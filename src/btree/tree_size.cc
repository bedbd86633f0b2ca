#include "btree/tree_size.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <span>
#include <vector>

#include "btree/access/navigator.h"
#include "btree/access/node.h"
#include "io/tasks/preemption.h"

namespace spillway::btree {
namespace {

constexpr size_t nodes_read_ahead = 32;

// Nothing if the root has changed its level meanwhile, or a whole small level has gone.
Result<std::optional<uint64_t>> try_to_count_pages(pool::BufferPool& pool, RootId root, size_t sample_nodes,
                                                   io::Deadline deadline) {
  Navigator navigator(pool);
  ASSIGN_OR_RETURN(pool::SharedPage top, navigator.latch(page_of(root), pool::Need::whole(), deadline));
  uint8_t level = top->level();
  top.release();

  double pages = 1;
  double nodes_of_level = 1;
  for (std::vector<PageId> sample{page_of(root)}; level > 0; --level) {
    std::vector<PageId> children;
    size_t child_count = 0;
    size_t parent_count = 0;
    for (size_t i = 0; i < sample.size(); ++i) {
      RETURN_IF_ERROR(io::preemption_point(nodes_read_ahead));
      if (i % nodes_read_ahead == 0) {
        pool.prefetch(std::span(sample).subspan(i, std::min(nodes_read_ahead, sample.size() - i)));
      }
      ASSIGN_OR_RETURN(const pool::SharedPage node,
                       navigator.latch_if_written(sample[i], pool::Need::scan(), deadline));
      if (!node || !is_node(*node, root, level)) continue;  // It was merged away meanwhile.
      ++parent_count;
      child_count += node->size();
      for (size_t child = 0; level > 1 && child < node->size(); ++child)
        children.push_back(child_at(*node, child));
    }
    if (parent_count == 0) return std::optional<uint64_t>();
    nodes_of_level *= static_cast<double>(child_count) / static_cast<double>(parent_count);
    pages += nodes_of_level;
    sample = even_sample(children, sample_nodes);
  }
  const auto most_pages = static_cast<double>(pool::Directory::max_pages);
  return std::optional(static_cast<uint64_t>(std::llround(std::min(pages, most_pages))));
}

}  // namespace

std::vector<PageId> even_sample(const std::vector<PageId>& nodes, size_t most) {
  const size_t count = std::min(nodes.size(), most);
  std::vector<PageId> sample;
  sample.reserve(count);
  for (size_t i = 0; i < count; ++i) sample.push_back(nodes[(2 * i + 1) * nodes.size() / (2 * count)]);
  return sample;
}

Result<uint64_t> count_pages(pool::BufferPool& pool, RootId root, size_t sample_nodes,
                             io::Deadline deadline) {
  // Each lost race takes a change of the tree's upper levels, and those are rare.
  constexpr int most_attempts = 100;
  for (int attempt = 0; attempt < most_attempts; ++attempt) {
    ASSIGN_OR_RETURN(const std::optional<uint64_t> pages,
                     try_to_count_pages(pool, root, sample_nodes, deadline));
    if (pages) return *pages;
    RETURN_IF_ERROR(before_retry(deadline));
  }
  return error(Code::corrupt, "the levels of tree {} do not fit each other; run `spillway verify`", root);
}

}  // namespace spillway::btree
