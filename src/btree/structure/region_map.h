// The page that says, in two bits each, what the pages of one region are used for. It is cut into
// entries named by one byte, so that changing one page's use touches and logs only a few bytes.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "page/group_builder.h"

namespace spillway::btree {

inline constexpr uint64_t pages_per_region = 32 * 1024;

enum class Use : uint8_t {
  free,
  part,  // Of a tree, or of the allocator itself.
  root,
  doomed_root,  // Of a tree that is partly destroyed.
};

Status check_region_map(const page::Page& map);
// The functions below take only a map that has passed.
Use use_in(const page::Page& map, PageId id);

// Whether a record of the map of the root's region leaves it doomed.
bool dooms_root(const page::Record& record, PageId root);

// Each adds one record to `redo`. In a new map, the pages that are not named are free.
void format_region_map(PageId map_id, const std::vector<std::pair<PageId, Use>>& uses,
                       page::GroupBuilder& redo);
void change_region_map(const page::Page& map, std::span<const PageId> ids, Use use, page::GroupBuilder& redo);

}  // namespace spillway::btree
