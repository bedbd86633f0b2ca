#include "btree/unproven_leaves.h"

#include <memory>

#include "btree/access/node.h"
#include "btree/structure/page_set.h"
#include "btree/structure/strays.h"
#include "io/tasks/preemption.h"
#include "page/page_source.h"

namespace spillway::btree {
namespace {

constexpr uint64_t pages_in_a_range = 2048;

// It fails as corrupt if an inner node hides some.
Status list_leaves(Workshop& workshop, RootId root, PageSet& leaves, io::Deadline deadline) {
  constexpr int32_t steps_for_a_parent = 100;
  Navigator navigator(workshop.pool);
  leaves.insert(page_of(root));
  std::string key;
  do {
    RETURN_IF_ERROR(io::preemption_point(steps_for_a_parent));
    const Result<pool::SharedPage> parent = navigator.find({.root = root, .key = key, .level = 1}, deadline);
    if (parent.status().is(Code::not_found)) return {};
    RETURN_IF_ERROR(parent.status());
    for (const PageId child : children_of(**parent)) leaves.insert(child);
    key = (*parent)->fences().upper;
  } while (!key.empty());
  return {};
}

// A leaf that has an outline is not quarantined.
Status erase_outlined(Workshop& workshop, PageSet& pages, io::Deadline deadline) {
  const Lsn position = workshop.tail.end();
  RETURN_IF_ERROR(workshop.tail.wait_durable(position, deadline));
  std::vector<page::PageRange> ranges;
  for (PageId id{}; id < pages.end(); id = id + 1) {
    RETURN_IF_ERROR(io::preemption_point());
    if (!pages.contains(id)) continue;
    if (ranges.empty() || raw(id) / pages_in_a_range != raw(ranges.back().first) / pages_in_a_range)
      ranges.push_back({id, id});
    ranges.back().end = id + 1;
  }
  const auto take = [&pages](PageId first, std::span<const page::LeafOutline> outlines) {
    for (size_t i = 0; i < outlines.size(); ++i) {
      if (outlines[i].place != 0) pages.erase(first + i);
    }
  };
  workshop.pool.storage().read_outlines({ranges, position, deadline, take});
  return {};
}

}  // namespace

Result<std::vector<page::Doubt>> find_unproven_leaves(Workshop& workshop, TreeName tree,
                                                      io::Deadline deadline) {
  std::vector<page::Doubt> found;
  if (tree.root == lost_root) return found;
  PageSet suspects;
  Status listed = list_leaves(workshop, tree.root, suspects, deadline);
  if (listed.is(Code::corrupt))
    listed = workshop.allocator.for_each_used_page(deadline, [&](PageId id, Use) { suspects.insert(id); });
  RETURN_IF_ERROR(listed);
  RETURN_IF_ERROR(erase_outlined(workshop, suspects, deadline));

  const auto page = std::make_unique<page::Page>();
  for (PageId id{}; id < suspects.end(); id = id + 1) {
    RETURN_IF_ERROR(io::preemption_point());
    if (!suspects.contains(id)) continue;
    const Status read = read_stored_page(workshop, id, *page, deadline);
    if (read.is(Code::not_found)) continue;
    RETURN_IF_ERROR(read);
    if (!page->is_quarantined()) continue;
    const Lsn version = page->lsn();
    // After a format that did not apply, only a cache knows whose leaf it is.
    if (!tree.is_borne_by(*page)) RETURN_IF_ERROR(read_best_copy(workshop, id, *page, deadline));
    if (!page->is_leaf() || !tree.is_borne_by(*page)) continue;
    const auto [lower, upper] = page->fences();
    found.push_back({id, version, tree.root, tree.generation, std::string(lower), std::string(upper)});
  }
  return found;
}

Status restate_skipped_updates(Workshop& workshop, PageId leaf, io::Deadline deadline) {
  const auto stored = std::make_unique<page::Page>();
  const Status read = read_stored_page(workshop, leaf, *stored, deadline);
  if (!read.is(Code::not_found)) RETURN_IF_ERROR(read);
  if (!read.ok() || !stored->lacks_an_update() || !stored->is_leaf()) return {};

  PageGroup group = workshop.new_group(deadline);
  RETURN_IF_ERROR(group.reserve_frames(1));
  RETURN_IF_ERROR(group.pin(leaf));
  RETURN_IF_ERROR(group.reserve_log(page::max_record_bytes));
  group.latch();
  const page::Page& cached = group[leaf];
  if (!cached.is_leaf() || !TreeName{stored->root(), stored->generation()}.is_borne_by(cached)) return {};
  for (size_t index = 0; index < cached.size(); ++index) {
    const auto [key, value] = cached.entry(index);
    if (stored->find(key) == value) continue;
    if (group.redo().is_empty()) group.redo().begin_change(cached);
    group.redo().restate(key, value);
  }
  if (!group.redo().is_empty()) group.commit();
  return {};
}

}  // namespace spillway::btree
