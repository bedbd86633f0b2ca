#include "btree/structure/merger.h"

#include <spdlog/spdlog.h>

#include "btree/access/node.h"

namespace spillway::btree {
namespace {

constexpr size_t max_suggested_bytes = 8 * MiB;

// A merged node keeps some room, or the next insert would split it again.
bool should_merge(const page::Page& left, const page::Page& right) {
  const size_t merged_bytes = used_bytes(left) + used_bytes(right) - 2 * right.fences().lower.size();
  const bool one_is_empty = left.size() == 0 || right.size() == 0;
  return merged_bytes <= (one_is_empty ? page::Page::capacity_bytes : page::Page::capacity_bytes * 3 / 4);
}

// A stale pointer may still lead to the page, so it must stop saying that it is a node (N2).
Status free_node(PageId id, Allocator& allocator, PageGroup& group) {
  group.redo().free(id);
  return allocator.record({&id, 1}, Use::part, Use::free, group);
}

}  // namespace

Merger::Merger(io::Environment& environment, Workshop& workshop)
    : workshop_(workshop),
      suggestions_(environment, {.worker = io::worker_index(),
                                 .most_bytes = max_suggested_bytes,
                                 .follow = std::bind_front(&Merger::follow, this),
                                 .rest = [this] { keep_pace(); }}) {}

bool Merger::is_sparse(const page::Page& node) {
  const size_t fence_bytes = node.fences().lower.size() + node.fences().upper.size();
  return used_bytes(node) < fence_bytes + page::Page::capacity_bytes / 4;
}

void Merger::follow(const Suggestion& suggestion, io::Deadline deadline) {
  const Lsn end_before = workshop_.tail.end();
  const Status status = merge_upward(suggestion, deadline);
  if (status.is(Code::corrupt)) spdlog::error("cannot merge in tree {}: {}", suggestion.root, status);
  // Others write meanwhile, but a merge moves a page at most.
  unpaced_bytes_ = std::min<size_t>(workshop_.tail.end() - end_before, page::page_bytes);
}

// After a mass erasure the merges are bulk work.
void Merger::keep_pace() {
  // Unbounded: the pace has a longest wait of its own.
  workshop_.tail.bulk_pace().after_bulk_group(std::exchange(unpaced_bytes_, 0), workshop_.tail.end(),
                                              io::no_deadline);
}

Status Merger::merge_upward(const Suggestion& suggestion, io::Deadline deadline) {
  Destination node{.root = suggestion.root, .key = suggestion.key};
  while (true) {
    ASSIGN_OR_RETURN(pool::SharedPage page, workshop_.navigator.find(node, deadline));
    const bool is_root = page->id() == page_of(node.root);
    if (!is_sparse(*page)) return {};
    page.release();
    ASSIGN_OR_RETURN(const bool merged, is_root ? pull_only_child_up(node.root, deadline)
                                                : merge_with_a_sibling(node, deadline));
    if (is_root && !merged) return {};
    // Merging two parents makes siblings of their children, so the climb then begins again.
    node.level = merged ? 0 : node.level + 1;
  }
}

Result<bool> Merger::merge_with_a_sibling(const Destination& node, io::Deadline deadline) {
  Destination above = node;
  ++above.level;
  ASSIGN_OR_RETURN(pool::SharedPage parent, workshop_.navigator.find(above, deadline));
  const size_t index = child_index(*parent, node.key);
  absl::InlinedVector<Siblings, 2> candidates;
  for (size_t right = std::max<size_t>(index, 1); right <= index + 1 && right < parent->size(); ++right) {
    candidates.push_back({parent->id(), child_at(*parent, right - 1), child_at(*parent, right)});
  }
  parent.release();
  for (const Siblings& siblings : candidates) {
    ASSIGN_OR_RETURN(const bool merged, merge(node, siblings, deadline));
    if (merged) return true;
  }
  return false;
}

Result<bool> Merger::merge(const Destination& node, const Siblings& siblings, io::Deadline deadline) {
  PageGroup group = workshop_.new_group(deadline);
  RETURN_IF_ERROR(prepare_to_retire(siblings.right, {siblings.parent, siblings.left}, group));
  const page::Page& parent = group[siblings.parent];
  const page::Page& left = group[siblings.left];
  const page::Page& right = group[siblings.right];
  // Only this task frees nodes of a living tree, so splits alone can have got in between.
  const Bytes boundary = right.fences().lower;
  if (!is_node(parent, node.root, node.level + 1) || !is_child_of(parent, left) ||
      !is_child_of(parent, right) || boundary.empty() || left.fences().upper != boundary ||
      !should_merge(left, right)) {
    return false;
  }

  page::GroupBuilder& redo = group.redo();
  page::Shape merged = left.shape();
  merged.fences.upper = right.fences().upper;
  redo.begin_format(left.id(), merged, {.below = left.lsn(), .above = right.lsn(), .boundary = boundary});
  copy_entries(left, 0, redo);
  copy_entries(right, 0, redo);
  redo.compress_format();
  redo.begin_change(parent.id(), parent.lsn(), no_root);
  redo.erase(boundary, bytes_of(siblings.right));
  RETURN_IF_ERROR(free_node(siblings.right, workshop_.allocator, group));
  group.commit();
  merges_.add();
  return true;
}

Result<bool> Merger::pull_only_child_up(RootId root_id, io::Deadline deadline) {
  const auto only_child = [](const page::Page& root) {
    return root.level() > 0 && root.size() == 1 ? child_at(root, 0) : no_hint;
  };
  ASSIGN_OR_RETURN(pool::SharedPage root,
                   workshop_.navigator.latch(page_of(root_id), pool::Need::whole(), deadline));
  const PageId child_id = only_child(*root);
  root.release();
  if (child_id == no_hint) return false;

  PageGroup group = workshop_.new_group(deadline);
  RETURN_IF_ERROR(prepare_to_retire(child_id, {page_of(root_id)}, group));
  if (only_child(group[page_of(root_id)]) != child_id) return false;
  const page::Page& child = group[child_id];
  if (!is_child_of(group[page_of(root_id)], child)) return misfit_error(child_id, page_of(root_id));
  group.redo().begin_format(page_of(root_id), child.shape(), page::Ancestry::of(child.lsn()));
  copy_entries(child, 0, group.redo());
  RETURN_IF_ERROR(free_node(child_id, workshop_.allocator, group));
  group.commit();
  return true;
}

}  // namespace spillway::btree
