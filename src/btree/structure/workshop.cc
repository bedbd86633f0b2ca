#include "btree/structure/workshop.h"

namespace spillway::btree {

Status Workshop::prepare(PageGroup& group, std::initializer_list<PageId> nodes, PageId allocated,
                         bool fresh) {
  constexpr size_t redo_bytes =
      page::page_bytes + 3 * page::max_key_bytes + 2 * Allocator::redo_bytes_for_one_page;
  RETURN_IF_ERROR(group.reserve_frames(nodes.size() + Allocator::frames_needed));
  for (const PageId id : nodes) RETURN_IF_ERROR(fresh && id == allocated ? group.create(id) : group.pin(id));
  RETURN_IF_ERROR(Allocator::pin_for(allocated, group));
  RETURN_IF_ERROR(group.reserve_log(redo_bytes));
  group.latch();
  return {};
}

void copy_entries(const page::Page& node, size_t first, page::GroupBuilder& redo) {
  for (size_t i = first; i < node.size(); ++i) redo.add_entry(node.entry(i));
}

}  // namespace spillway::btree
