#include "btree/structure/strays.h"

#include <algorithm>
#include <climits>
#include <memory>

#include "btree/access/node.h"
#include "io/tasks/preemption.h"
#include "page/page_source.h"

namespace spillway::btree {
namespace {

constexpr size_t read_ahead_pages = 32;
constexpr int32_t steps_for_a_node = 100;
constexpr io::Duration patience_with_stores = std::chrono::seconds(20);

class StraySearch {
 public:
  StraySearch(Workshop& workshop, PageId sought, io::Deadline deadline)
      : workshop_(workshop), navigator_(workshop.pool), sought_(sought), deadline_(deadline) {}

  Result<Strays> run() {
    found_.as_of = workshop_.tail.end();
    std::vector<std::pair<PageId, Use>> roots;
    RETURN_IF_ERROR(workshop_.allocator.for_each_used_page(deadline_, [&](PageId id, Use use) {
      is_unnamed_.resize(raw(id) + 1);
      is_unnamed_[raw(id)] = !Allocator::is_own_page(id);
      if (use != Use::part) roots.emplace_back(id, use);
    }));
    for (const auto& [id, use] : roots) {
      root_ = RootId{static_cast<uint32_t>(raw(id))};
      note_name(id);
      RETURN_IF_ERROR(use == Use::root ? walk_by_keys() : walk_by_pointers(id, INT_MAX));
    }
    for (PageId id{}; raw(id) < is_unnamed_.size(); id = id + 1) {
      RETURN_IF_ERROR(io::preemption_point());
      if (is_unnamed_[raw(id)] && !workshop_.pool.may_have_changed_since(id, found_.as_of))
        found_.pages.push_back(id);
    }
    return std::move(found_);
  }

 private:
  void note_name(PageId id) {
    if (raw(id) < is_unnamed_.size()) is_unnamed_[raw(id)] = false;
    if (id == sought_) found_.tree_of_sought = root_;
  }

  Status walk_by_keys() {
    for (uint8_t level = 1; level < UINT8_MAX; ++level) {
      Status walked = walk_level(level);
      if (walked.is(Code::not_found)) break;
      RETURN_IF_ERROR(walked);
      if (navigator_.latch(page_of(root_), pool::Need::whole(), deadline_).status().is(Code::corrupt)) break;
    }
    return {};
  }

  // SY2. It fails as not_found if the tree is not that tall.
  Status walk_level(uint8_t level) {
    std::string key;
    do {
      RETURN_IF_ERROR(io::preemption_point(steps_for_a_node));
      const Destination destination{.root = root_, .key = key, .level = level};
      const Result<pool::SharedPage> node = navigator_.find(destination, deadline_);
      if (node.status().is(Code::corrupt)) {
        found_.has_met_damage = true;
        ASSIGN_OR_RETURN(key, end_of_damage(navigator_, destination, deadline_));
        continue;
      }
      RETURN_IF_ERROR(node.status());
      for (size_t i = 0; i < (*node)->size(); ++i) note_name(child_at(**node, i));
      key = (*node)->fences().upper;
    } while (!key.empty());
    return {};
  }

  // For a tree that is partly destroyed. It has lost children here and there, but stands still.
  Status walk_by_pointers(PageId id, int level_above) {
    Result<pool::SharedPage> latched = navigator_.latch(id, pool::Need::scan(), deadline_);
    if (latched.status().is(Code::corrupt) || latched.status().is(Code::not_found)) return {};
    ASSIGN_OR_RETURN(pool::SharedPage node, std::move(latched));
    const uint8_t level = node->level();
    if (level == 0 || level >= level_above || !is_node(*node, root_, level)) return {};
    const std::vector<PageId> children = children_of(*node);
    node.release();
    for (const PageId child : children) {
      note_name(child);
      if (level > 1) RETURN_IF_ERROR(walk_by_pointers(child, level));
    }
    return {};
  }

  Workshop& workshop_;
  Navigator navigator_;  // Its own, since the damage that it meets fails no statement.
  const PageId sought_;
  const io::Deadline deadline_;
  std::vector<bool> is_unnamed_;
  RootId root_{};
  Strays found_;
};

// SY3.
Result<bool> may_be_needed(Workshop& workshop, const page::Page& stray, io::Deadline deadline) {
  if (stray.kind() != page::Kind::node || stray.root() == no_root) return false;
  Navigator navigator(workshop.pool);
  const PageId root = page_of(stray.root());
  {
    ASSIGN_OR_RETURN(
        const pool::SharedPage map,
        navigator.latch(Allocator::map_of(Allocator::region_of(root)), pool::Need::whole(), deadline));
    RETURN_IF_ERROR(check_region_map(*map));
    if (use_in(*map, root) != Use::root) return false;
  }
  const Result<PageId> in_charge = navigator.find_id(
      {.root = stray.root(), .key = stray.fences().lower, .level = stray.level()}, deadline);
  if (in_charge.ok()) return *in_charge == stray.id();
  if (in_charge.status().is(Code::not_found)) return false;
  if (in_charge.status().is(Code::corrupt)) return true;
  return in_charge.status();
}

}  // namespace

Status read_stored_page(Workshop& workshop, PageId id, page::Page& out, io::Deadline deadline) {
  deadline = std::min(deadline, io::after(patience_with_stores));
  page::PageSource& storage = workshop.pool.storage();
  Lsn version = no_lsn;
  if (raw(id) < pool::Directory::max_pages)
    RETURN_IF_ERROR(storage.read_versions(id, workshop.tail.durable(), {&version, 1}, deadline));
  if (version == no_lsn) return error(Code::not_found, "page {} is not in use", id);
  return storage.read_as_stored(id, version, out, deadline);
}

Status free_page(Workshop& workshop, PageId id, Use use, io::Deadline deadline) {
  PageGroup group = workshop.new_group(deadline);
  RETURN_IF_ERROR(prepare_to_change_use(id, group));
  ASSIGN_OR_RETURN(const Use present, Allocator::use_of(id, group));
  if (present != use) return {};
  group.redo().free(id);
  if (use != Use::free) RETURN_IF_ERROR(workshop.allocator.record({&id, 1}, use, Use::free, group));
  group.commit();
  return {};
}

Result<bool> is_quarantined(Workshop& workshop, PageId id, io::Deadline deadline) {
  const auto page = std::make_unique<page::Page>();
  const Status read = read_stored_page(workshop, id, *page, deadline);
  if (!read.is(Code::not_found)) RETURN_IF_ERROR(read);
  return read.ok() && page->is_quarantined();
}

Status read_best_copy(Workshop& workshop, PageId id, page::Page& out, io::Deadline deadline) {
  const Result<pool::SharedPage> page = workshop.navigator.latch(id, pool::Need::scan(), deadline);
  if (page.status().is(Code::corrupt)) return read_stored_page(workshop, id, out, deadline);
  if (page.ok()) out = **page;
  return page.status();
}

Status for_each_best_copy(Workshop& workshop, std::span<const PageId> ids, io::Deadline deadline,
                          absl::FunctionRef<Status(const page::Page&)> visit) {
  const auto page = std::make_unique<page::Page>();
  for (size_t i = 0; i < ids.size(); ++i) {
    RETURN_IF_ERROR(io::preemption_point(steps_for_a_node));
    if (i % read_ahead_pages == 0)
      workshop.pool.prefetch(ids.subspan(i, std::min(read_ahead_pages, ids.size() - i)));
    const Status read = read_best_copy(workshop, ids[i], *page, deadline);
    if (read.is(Code::not_found)) continue;
    RETURN_IF_ERROR(read);
    if (page->kind() != page::Kind::free) RETURN_IF_ERROR(visit(*page));
  }
  return {};
}

Result<std::string> end_of_damage(Navigator& navigator, Destination node, io::Deadline deadline) {
  Result<pool::SharedPage> root = navigator.latch(page_of(node.root), pool::Need::whole(), deadline);
  if (root.status().is(Code::corrupt)) return std::string();
  RETURN_IF_ERROR(root.status());
  const uint8_t top_level = (*root)->level();
  root->release();
  while (node.level++ < top_level) {
    const Result<pool::SharedPage> above = navigator.find(node, deadline);
    if (above.status().is(Code::corrupt)) continue;
    RETURN_IF_ERROR(above.status());
    const page::Page& parent = **above;
    const size_t next = child_index(parent, node.key) + 1;
    return std::string(next < parent.size() ? parent.key(next) : parent.fences().upper);
  }
  return std::string();
}

Result<Strays> find_strays(Workshop& workshop, io::Deadline deadline, PageId sought) {
  ASSIGN_OR_RETURN(Strays strays, StraySearch(workshop, sought, deadline).run());
  if (!std::ranges::binary_search(strays.pages, sought)) return strays;
  RETURN_IF_ERROR(
      for_each_best_copy(workshop, {&sought, 1}, deadline, [&](const page::Page& stray) -> Status {
        ASSIGN_OR_RETURN(const bool is_needed, may_be_needed(workshop, stray, deadline));
        if (is_needed) strays.tree_of_sought = stray.root();
        return {};
      }));
  return strays;
}

Result<size_t> free_strays(Workshop& workshop, RootId root, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const Strays strays, find_strays(workshop, deadline));
  size_t left = 0;
  RETURN_IF_ERROR(
      for_each_best_copy(workshop, strays.pages, deadline, [&](const page::Page& stray) -> Status {
        if (stray.lsn() > strays.as_of || (root != no_root && stray.root() != root)) return {};
        ASSIGN_OR_RETURN(bool is_kept, may_be_needed(workshop, stray, deadline));
        is_kept |= stray.root() == no_root &&
                   strays.has_met_damage;  // It has lost its format, and may be anybody's.
        left += is_kept ? 1 : 0;
        return is_kept ? Status() : free_page(workshop, stray.id(), Use::part, deadline);
      }));
  return left;
}

}  // namespace spillway::btree
