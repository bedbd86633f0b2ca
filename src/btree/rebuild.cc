#include "btree/rebuild.h"

#include <algorithm>
#include <vector>

#include "btree/access/node.h"
#include "btree/structure/strays.h"
#include "pool/local/frame.h"

namespace spillway::btree {
namespace {

using Entries = std::map<std::string, std::string>;

// The end of as many entries as fit in a node, whatever its fences are.
Entries::const_iterator end_of_node(Entries::const_iterator entry, Entries::const_iterator end) {
  for (size_t bytes = 2 * page::max_key_bytes; entry != end; ++entry) {
    bytes += page::Page::footprint(entry->first.size(), entry->second.size());
    if (bytes > page::Page::capacity_bytes) break;
  }
  return entry;
}

void format_node(PageId id, const page::Shape& shape, const Entries& entries, page::GroupBuilder& redo) {
  redo.begin_format(id, shape);
  for (auto entry = entries.lower_bound(std::string(shape.fences.lower));
       entry != entries.end() && shape.fences.is_below_upper(entry->first); ++entry) {
    redo.add_entry({entry->first, entry->second});
  }
}

// Returns the entries of the level above.
Result<Entries> write_level(Workshop& workshop, page::Shape shape, const Entries& entries,
                            io::Deadline deadline) {
  Entries pointers;
  for (auto next = entries.begin(); next != entries.end(); shape.fences.lower = shape.fences.upper) {
    next = end_of_node(next, entries.end());
    shape.fences.upper = next == entries.end() ? Bytes() : next->first;
    ASSIGN_OR_RETURN(Allocator::Claim claim, workshop.allocator.claim(shape.root, deadline));
    const PageId id = claim.id();
    PageGroup group = workshop.new_group(deadline);
    RETURN_IF_ERROR(prepare_to_add(id, {}, group));
    format_node(id, shape, entries, group.redo());
    RETURN_IF_ERROR(workshop.allocator.record(std::move(claim), Use::part, group));
    group.commit();
    pointers.emplace(shape.fences.lower, bytes_of(id));
  }
  return pointers;
}

}  // namespace

Status rebuild_in_place(Workshop& workshop, TreeName tree, Entries entries, io::Deadline deadline) {
  page::Shape shape{.root = tree.root, .generation = tree.generation};
  for (; end_of_node(entries.begin(), entries.end()) != entries.end(); ++shape.level) {
    ASSIGN_OR_RETURN(entries, write_level(workshop, shape, entries, deadline));
  }
  PageGroup group = workshop.new_group(deadline);
  RETURN_IF_ERROR(group.prepare_to_format(page_of(tree.root)));
  format_node(page_of(tree.root), shape, entries, group.redo());
  group.commit();
  return {};
}

Status rewrite_sound_copy(Workshop& workshop, PageId id, io::Deadline deadline) {
  PageGroup group = workshop.new_group(deadline);
  RETURN_IF_ERROR(group.pin(id));
  RETURN_IF_ERROR(group.prepare_to_format(id));
  const page::Page& page = group[id];
  group.redo().begin_format(id, page.shape(), page::Ancestry::of(page.lsn()));
  copy_entries(page, 0, group.redo());
  group.commit();
  return {};
}

Status rebuild_map(Workshop& workshop, PageId map, std::span<const RootId> roots, io::Deadline deadline) {
  const std::optional<Lsn> version = workshop.pool.version_of(map);
  std::vector<PageId> region;
  for (uint64_t i = 0; i < pages_per_region; ++i)
    region.push_back(PageId{Allocator::region_of(map) * pages_per_region + i});
  std::vector<std::pair<PageId, Use>> uses;
  RETURN_IF_ERROR(for_each_best_copy(workshop, region, deadline, [&](const page::Page& page) {
    const RootId as_root{static_cast<uint32_t>(raw(page.id()))};
    const bool is_root =
        page.root() == as_root || (page.is_quarantined() && std::ranges::count(roots, as_root) > 0);
    uses.emplace_back(page.id(), is_root && !Allocator::is_own_page(page.id()) ? Use::root : Use::part);
    return Status();
  }));
  PageGroup group = workshop.new_group(deadline);
  RETURN_IF_ERROR(group.prepare_to_format(map));
  // A memory node may have come back with a sound copy, and the allocator may have used that.
  if (group[map].kind() != page::Kind::blank || pool::Frame::of(group[map]).base_version != version)
    return error(Code::conflict, "page {} has changed during the repair; try again", map);
  format_region_map(map, uses, group.redo());
  group.commit();
  return {};
}

}  // namespace spillway::btree
