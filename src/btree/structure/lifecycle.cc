#include "btree/structure/lifecycle.h"

#include <climits>
#include <vector>

#include "btree/access/node.h"
#include "btree/structure/strays.h"

namespace spillway::btree {
namespace {

// Each freed page is a record for the stores and a message for a memory node, in the queues that payments
// use too. This is 4 GB of pages a second, for some 12 MB of log.
constexpr io::Duration time_to_free_a_page = std::chrono::microseconds(4);
constexpr size_t max_children = page::Page::capacity_bytes / page::Page::footprint(0, sizeof(PageId));

Status not_in_tree(PageId id) {
  return error(Code::corrupt, "page {} does not belong to the tree that is being destroyed", id);
}

Status set_use_of_root(Workshop& workshop, RootId root, Use use, io::Deadline deadline) {
  const PageId id = page_of(root);
  if (Allocator::is_own_page(id)) return not_in_tree(id);
  PageGroup group = workshop.new_group(deadline);
  RETURN_IF_ERROR(prepare_to_change_use(id, group));  // The root may be quarantined.
  ASSIGN_OR_RETURN(const Use present, Allocator::use_of(id, group));
  if (present != Use::root && present != Use::doomed_root) {
    return error(Code::not_found, "there is no tree {}", root);
  }
  if (present == use) return {};
  if (use == Use::free) group.redo().free(id);
  RETURN_IF_ERROR(workshop.allocator.record({&id, 1}, present, use, group));
  group.commit();
  return {};
}

// Frees those children of `parent_id` that lie in the region of `sample`. They are childless.
Status free_children(Workshop& workshop, PageId parent_id, PageId sample, io::Deadline deadline) {
  PageGroup group = workshop.new_group(deadline);
  RETURN_IF_ERROR(group.reserve_frames(1 + Allocator::frames_needed));
  RETURN_IF_ERROR(group.pin(parent_id));
  RETURN_IF_ERROR(Allocator::pin_for(sample, group));
  RETURN_IF_ERROR(group.reserve_log(page::page_bytes + max_children * page::RecordHeader::most_bytes +
                                    Allocator::redo_bytes_for_many_pages));
  group.latch();
  const page::Page& parent = group[parent_id];
  if (parent.level() == 0) return not_in_tree(parent_id);
  std::vector<PageId> freed;
  group.redo().begin_change(parent_id, parent.lsn(), no_root);
  for (size_t i = 0; i < parent.size(); ++i) {
    if (Allocator::region_of(child_at(parent, i)) != Allocator::region_of(sample)) continue;
    if (child_at(parent, i) == parent_id) return not_in_tree(parent_id);
    freed.push_back(child_at(parent, i));
    group.redo().erase(parent.key(i), parent.value(i));
  }
  for (const PageId id : freed) group.redo().free(id);
  if (freed.empty()) return not_in_tree(sample);
  RETURN_IF_ERROR(workshop.allocator.record(freed, Use::part, Use::free, group));
  group.commit();
  return {};
}

Status free_descendants(Workshop& workshop, RootId root, PageId id, int level_above, io::Deadline deadline) {
  Result<pool::SharedPage> latched = workshop.navigator.latch(id, pool::Need::scan(), deadline);
  if (latched.status().is(Code::corrupt)) {
    ASSIGN_OR_RETURN(const bool hides_its_children, is_quarantined(workshop, id, deadline));
    if (hides_its_children) return free_strays(workshop, root, deadline).status();
  }
  ASSIGN_OR_RETURN(pool::SharedPage node, std::move(latched));
  const uint8_t level = node->level();
  if (level >= level_above || !is_node(*node, root, level)) return not_in_tree(id);
  const std::vector<PageId> children = children_of(*node);
  node.release();

  std::map<uint64_t, PageId> sample_by_region;
  for (const PageId child : children) {
    if (level > 1) RETURN_IF_ERROR(free_descendants(workshop, root, child, level, deadline));
    sample_by_region.emplace(Allocator::region_of(child), child);
  }
  for (const auto& [region, sample] : sample_by_region) {
    RETURN_IF_ERROR(free_children(workshop, id, sample, deadline));
    io::yield();
  }
  return io::sleep_for(time_to_free_a_page * children.size());
}

Status withhold_descendants(Workshop& workshop, RootId root, PageId id, int level_above,
                            io::Deadline deadline) {
  Result<pool::SharedPage> latched = workshop.navigator.latch(id, pool::Need::whole(), deadline);
  // A damaged page must not keep the database from opening.
  if (latched.status().is(Code::corrupt) || latched.status().is(Code::not_found)) return {};
  ASSIGN_OR_RETURN(pool::SharedPage node, std::move(latched));
  const uint8_t level = node->level();
  if (level == 0 || level >= level_above || !is_node(*node, root, level)) return {};
  const std::vector<PageId> children = children_of(*node);
  node.release();

  for (const PageId child : children) {
    if (workshop.pool.is_withheld(child)) continue;  // Only a forged tree has two ways to it.
    workshop.pool.withhold(child);
    if (level > 1) RETURN_IF_ERROR(withhold_descendants(workshop, root, child, level, deadline));
  }
  return {};
}

}  // namespace

Status withhold_pages(Workshop& workshop, RootId root, io::Deadline deadline) {
  workshop.pool.withhold(page_of(root));
  return withhold_descendants(workshop, root, page_of(root), INT_MAX, deadline);
}

Result<TreeName> plant_tree(Workshop& workshop, io::Deadline deadline, page::Confidential confidential) {
  ASSIGN_OR_RETURN(Allocator::Claim claim, workshop.allocator.claim(no_root, deadline));
  const PageId id = claim.id();
  const RootId root{static_cast<uint32_t>(raw(id))};
  PageGroup group = workshop.new_group(deadline);
  RETURN_IF_ERROR(prepare_to_add(id, {}, group));
  const page::Generation generation{raw(workshop.tail.end()) | raw(confidential)};
  group.redo().begin_format(id, {.root = root, .generation = generation});
  RETURN_IF_ERROR(workshop.allocator.record(std::move(claim), Use::root, group));
  group.commit();
  return TreeName{root, generation};
}

Status fell_tree(Workshop& workshop, RootId root, io::Deadline deadline) {
  RETURN_IF_ERROR(set_use_of_root(workshop, root, Use::doomed_root, deadline));
  const Status emptied = free_descendants(workshop, root, page_of(root), INT_MAX, deadline);
  // The root exists, so a pointer has led to a page that does not.
  if (emptied.is(Code::not_found))
    return error(Code::corrupt, "cannot destroy tree {}: {}", root, emptied.message());
  RETURN_IF_ERROR(emptied);
  return set_use_of_root(workshop, root, Use::free, deadline);
}

}  // namespace spillway::btree
