#include "btree/access/split_keys.h"

#include <algorithm>

#include "btree/access/node.h"
#include "io/tasks/preemption.h"

namespace spillway::btree {
namespace {

constexpr int32_t steps_for_a_node = 256;

// Visits the separators of one level in ascending order. A tree that has shrunk meanwhile has none there.
Status for_each_separator(Navigator& navigator, RootId root, uint8_t level, page::KeySpan keys,
                          io::Deadline deadline, absl::FunctionRef<void(Bytes)> visit) {
  std::string next(keys.lower);
  do {
    RETURN_IF_ERROR(io::preemption_point(steps_for_a_node));
    Result<pool::SharedPage> found = navigator.find({.root = root, .key = next, .level = level}, deadline);
    if (found.status().is(Code::not_found)) return {};
    ASSIGN_OR_RETURN(const pool::SharedPage node, std::move(found));
    for (size_t index = 0; index < node->size(); ++index) {
      const Bytes key = node->key(index);
      if (key >= next && key > keys.lower && keys.is_below_upper(key)) visit(key);
    }
    next = node->fences().upper;
  } while (!next.empty() && keys.is_below_upper(next));
  return {};
}

}  // namespace

Result<std::vector<std::string>> find_split_keys(Navigator& navigator, RootId root, page::KeySpan keys,
                                                 size_t ranges, io::Deadline deadline) {
  ASSIGN_OR_RETURN(pool::SharedPage top, navigator.latch(page_of(root), pool::Need::whole(), deadline));
  uint8_t level = top->level();
  top.release();

  std::vector<std::string> chosen;
  for (; level > 0 && chosen.size() + 1 < ranges; --level) {
    // A level may have hundreds of times more than enough, so every other one is dropped whenever they pile
    // up.
    chosen.clear();
    size_t stride = 1;
    size_t seen = 0;
    RETURN_IF_ERROR(for_each_separator(navigator, root, level, keys, deadline, [&](Bytes key) {
      if (++seen % stride != 0) return;
      chosen.emplace_back(key);
      if (chosen.size() < 2 * ranges) return;
      for (size_t index = 0; index < ranges; ++index) chosen[index] = std::move(chosen[2 * index + 1]);
      chosen.resize(ranges);
      stride *= 2;
    }));
  }
  return chosen;
}

Result<std::string> for_each_sibling_leaf(Navigator& navigator, RootId root, page::KeySpan keys,
                                          io::Deadline deadline,
                                          absl::FunctionRef<void(Bytes, PageId)> visit) {
  Result<pool::SharedPage> found = navigator.find({.root = root, .key = keys.lower, .level = 1}, deadline);
  if (found.status().is(Code::not_found)) {
    visit(keys.lower, page_of(root));
    return std::string(keys.upper);
  }
  ASSIGN_OR_RETURN(const pool::SharedPage parent, std::move(found));
  for (size_t index = child_index(*parent, keys.lower);
       index < parent->size() && keys.is_below_upper(parent->key(index)); ++index) {
    visit(std::max(parent->key(index), keys.lower), child_at(*parent, index));
  }
  return std::string(keys.intersection(parent->fences()).upper);
}

}  // namespace spillway::btree
