#include "btree/structure/allocator.h"

#include <algorithm>
#include <mutex>
#include <vector>

#include "base/check.h"
#include "base/memory_account.h"
#include "btree/access/node.h"
#include "btree/structure/region_map.h"
#include "io/tasks/preemption.h"

namespace spillway::btree {
namespace {

static_assert(pages_per_region == pool::Directory::pages_per_region);

constexpr Bytes totals_key = "totals";
constexpr uint64_t pages_per_block = pool::DirectoryOptions().block_pages;
constexpr size_t most_growing_trees = 4096;

bool has_duplicates(std::span<const PageId> ids) {
  if (ids.size() < 2) return false;
  std::vector<PageId> sorted(ids.begin(), ids.end());
  std::ranges::sort(sorted);
  return std::ranges::adjacent_find(sorted) != sorted.end();
}

void write_totals(const page::Page& page, const Allocator::Totals& totals, page::GroupBuilder& redo) {
  redo.begin_change(page);
  redo.update(totals_key, page.value(0), bytes_of(totals));
}

}  // namespace

Result<Allocator::Totals> Allocator::totals_in(const page::Page& page) {
  const Bytes value = page.find(totals_key).value_or("");
  const Totals totals = value.size() == sizeof(Totals) ? load<Totals>(value.data()) : Totals{};
  if (page.size() == 1 && totals.regions > 0 &&
      totals.regions <= pool::Directory::max_pages / pages_per_region) {
    return totals;
  }
  return error(Code::corrupt, "page {} does not hold the allocator's totals", page.id());
}

void Allocator::format_totals(const Totals& totals, page::GroupBuilder& redo) {
  redo.begin_format(totals_page, {.kind = page::Kind::allocator, .root = no_root});
  redo.add_entry({totals_key, bytes_of(totals)});
}

Allocator::Claim::~Claim() {
  if (allocator_ != nullptr) allocator_->give_back(tree_, id_);
}

Status Allocator::open(RootId first_root, io::Deadline deadline) {
  first_root_ = first_root;
  if (pool_.pin(totals_page, pool::Need::whole(), deadline).status().is(Code::not_found)) {
    RETURN_IF_ERROR(write_first_pages(first_root, deadline));
  }
  const Result<pool::PinnedPage> pinned = pool_.pin(totals_page, pool::Need::whole(), deadline);
  if (!pinned.status().is(Code::corrupt)) RETURN_IF_ERROR(pinned.status());
  ASSIGN_OR_RETURN(const Totals totals, pinned.ok() ? totals_in(*pinned->shared()) : count_totals(deadline));
  regions_ = unread_regions_ = totals.regions;
  used_pages_ = totals.used_pages;
  return {};
}

Result<Allocator::Totals> Allocator::count_totals(io::Deadline deadline) {
  for (Totals totals{};; ++totals.regions) {
    RETURN_IF_ERROR(io::preemption_point_before_long_step());
    const Result<pool::PinnedPage> pinned = pool_.pin(map_of(totals.regions), pool::Need::scan(), deadline);
    if (pinned.status().is(Code::not_found) && totals.regions > 0) return totals;
    if (pinned.status().is(Code::corrupt)) continue;
    RETURN_IF_ERROR(pinned.status());
    const pool::SharedPage map = pinned->shared();
    RETURN_IF_ERROR(check_region_map(*map));
    for (uint64_t i = 0; i < pages_per_region; ++i) totals.used_pages += use_in(*map, PageId{i}) != Use::free;
  }
}

Status Allocator::rebuild_totals(io::Deadline deadline) {
  ASSIGN_OR_RETURN(const Totals counted, count_totals(deadline));
  PageGroup group(pool_, tail_, deadline);
  RETURN_IF_ERROR(group.prepare_to_format(totals_page));
  used_pages_ = counted.used_pages;
  format_totals({regions_, counted.used_pages}, group.redo());
  group.commit();
  return {};
}

Status Allocator::write_first_pages(RootId first_root, io::Deadline deadline) {
  const std::array first_pages{totals_page, map_of(0), page_of(first_root)};
  PageGroup group(pool_, tail_, deadline);
  RETURN_IF_ERROR(group.reserve_frames(first_pages.size()));
  for (const PageId id : first_pages) RETURN_IF_ERROR(group.create(id));
  RETURN_IF_ERROR(group.reserve_log(page::page_bytes));
  group.latch();
  format_totals({.regions = 1, .used_pages = first_pages.size()}, group.redo());
  format_region_map(map_of(0),
                    {{totals_page, Use::part}, {map_of(0), Use::part}, {page_of(first_root), Use::root}},
                    group.redo());
  group.redo().begin_format(page_of(first_root), {.root = first_root});
  group.commit();
  return {};
}

std::optional<Allocator::Claim> Allocator::take_available(RootId tree) {
  const ChargedTo nobody(nullptr);
  const std::lock_guard guard(latch_);
  Growth& growth = growth_of(tree);
  const bool takes_block = growth.claims >= pages_per_block && tree != no_root;
  while (growth.reserved.empty() && !available_.empty()) {
    auto& [region, is_free] = *available_.begin();
    const size_t first = is_free._Find_first();
    if (first == pages_per_region) {
      available_.erase(available_.begin());
      continue;
    }
    for (size_t index = takes_block ? round_up(first + 1, pages_per_block) : first + 1; index-- > first;) {
      const PageId id{region * pages_per_region + index};
      // Only a forged map calls those pages free.
      if (is_free[index] && !is_own_page(id) && id != page_of(first_root_)) growth.reserved.push_back(id);
      is_free.reset(index);
    }
  }
  if (growth.reserved.empty()) return std::nullopt;
  const PageId id = growth.reserved.back();
  growth.reserved.pop_back();
  ++growth.claims;
  return Claim(*this, tree, id);
}

void Allocator::give_back(RootId tree, PageId id) {
  const ChargedTo nobody(nullptr);
  const std::lock_guard guard(latch_);
  Growth& growth = growth_of(tree);
  growth.reserved.push_back(id);
  if (growth.claims <= pages_per_block || tree == no_root) end_reservation(growth);
}

Allocator::Growth& Allocator::growth_of(RootId tree) {
  if (growths_.size() == most_growing_trees && !growths_.contains(tree)) {
    const auto neighbour = growths_.upper_bound(tree);
    end_growth((neighbour == growths_.end() ? growths_.begin() : neighbour)->first);
  }
  return growths_[tree];
}

void Allocator::end_growth(RootId tree) {
  if (const auto growth = growths_.extract(tree)) end_reservation(growth.mapped());
}

void Allocator::end_reservation(Growth& growth) {
  for (const PageId id : growth.reserved) available_[region_of(id)].set(raw(id) % pages_per_region);
  growth.reserved.clear();
}

void Allocator::make_available(PageId id) {
  const std::lock_guard guard(latch_);
  // A region whose map has not been read will show this page when it is.
  if (region_of(id) >= unread_regions_) available_[region_of(id)].set(raw(id) % pages_per_region);
}

Result<Allocator::Claim> Allocator::claim(RootId tree, io::Deadline deadline) {
  if (std::optional<Claim> claim = take_available(tree)) return *std::move(claim);
  std::optional<Result<Claim>> found;
  const Status searched =
      searches_.run(deadline, [&] { return found.emplace(search(tree, deadline)).status(); });
  if (!found) return searched;
  return *std::move(found);
}

Result<Allocator::Claim> Allocator::search(RootId tree, io::Deadline deadline) {
  // A commit waits for this search, so it grows the database rather than read thousands of maps.
  for (size_t maps_to_read = 16;;) {
    if (std::optional<Claim> claim = take_available(tree)) return *std::move(claim);
    if (unread_regions_ > 0 && maps_to_read > 0) {
      --maps_to_read;
      RETURN_IF_ERROR(read_map(unread_regions_ - 1, deadline));
    } else {
      RETURN_IF_ERROR(add_region(deadline));
    }
  }
}

Status Allocator::read_map(uint64_t region, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const pool::PinnedPage pinned, pool_.pin(map_of(region), pool::Need::whole(), deadline));
  const pool::SharedPage page = pinned.shared();  // Keeps record() out until the region counts as read.
  RETURN_IF_ERROR(check_region_map(*page));
  std::bitset<pages_per_region> free;
  for (uint64_t i = 0; i < pages_per_region; ++i) free[i] = use_in(*page, PageId{i}) == Use::free;
  const std::lock_guard guard(latch_);
  available_[region] = free;
  unread_regions_ = region;
  return {};
}

Status Allocator::add_region(io::Deadline deadline) {
  const uint64_t region = regions_;
  if ((region + 1) * pages_per_region > pool::Directory::max_pages) {
    return error(Code::disk_full, "the database has reached its largest size");
  }
  PageGroup group(pool_, tail_, deadline);
  RETURN_IF_ERROR(group.reserve_frames(frames_needed));
  RETURN_IF_ERROR(group.pin(totals_page));
  RETURN_IF_ERROR(group.create(map_of(region)));
  RETURN_IF_ERROR(group.reserve_log(page::page_bytes));
  group.latch();
  RETURN_IF_ERROR(totals_in(group[totals_page]).status());
  format_region_map(map_of(region), {{map_of(region), Use::part}}, group.redo());
  write_totals(group[totals_page], {++regions_, ++used_pages_}, group.redo());
  group.commit();
  const std::lock_guard guard(latch_);
  available_[region].set().reset(raw(map_of(region)) % pages_per_region);
  return {};
}

Status Allocator::pin_for(PageId id, PageGroup& group) {
  RETURN_IF_ERROR(group.pin_busy(totals_page));
  return group.pin_busy(map_of(region_of(id)));
}

Result<Use> Allocator::use_of(PageId id, PageGroup& group) {
  group.latch_busy_pages();
  const page::Page& map = group[map_of(region_of(id))];
  RETURN_IF_ERROR(check_region_map(map));
  return use_in(map, id);
}

Status Allocator::record(std::span<const PageId> ids, Use old_use, Use use, PageGroup& group) {
  const uint64_t region = region_of(ids.front());
  group.latch_busy_pages();
  const page::Page& map = group[map_of(region)];
  RETURN_IF_ERROR(check_region_map(map));
  ASSIGN_OR_RETURN(Totals totals, totals_in(group[totals_page]));
  if (has_duplicates(ids)) return error(Code::corrupt, "a page of region {} is in a tree twice", region);
  for (const PageId id : ids) {
    CHECK(region_of(id) == region && old_use != use);
    if (use_in(map, id) != old_use || is_own_page(id)) {
      return error(Code::corrupt, "page {} is not used as its map says; run `spillway verify`", id);
    }
  }
  if (old_use == Use::free) totals.used_pages += ids.size();
  if (use == Use::free) {
    totals.used_pages -= ids.size();
    // Whoever claims one now must latch the map too, and so comes after this group in the log.
    for (const PageId id : ids) make_available(id);
    if (old_use != Use::part) {
      const std::lock_guard guard(latch_);
      for (const PageId id : ids) end_growth(RootId{static_cast<uint32_t>(raw(id))});
    }
  }
  change_region_map(map, ids, use, group.redo());
  write_totals(group[totals_page], totals, group.redo());
  used_pages_.store(totals.used_pages, std::memory_order_relaxed);
  return {};
}

Status Allocator::record(Claim claim, Use use, PageGroup& group) {
  claim.allocator_ = nullptr;  // If the map refuses this id, the next attempt should get another.
  return record({&claim.id_, 1}, Use::free, use, group);
}

Status Allocator::for_each_used_page(io::Deadline deadline, absl::FunctionRef<void(PageId, Use)> visit) {
  for (uint64_t region = 0; region < regions_; ++region) {
    ASSIGN_OR_RETURN(const pool::PinnedPage pinned, pool_.pin(map_of(region), pool::Need::scan(), deadline));
    const auto map = std::make_unique<const page::Page>(*pinned.shared());
    RETURN_IF_ERROR(check_region_map(*map));
    for (uint64_t i = 0; i < pages_per_region; ++i) {
      const PageId id{region * pages_per_region + i};
      if (const Use use = use_in(*map, id); use != Use::free) visit(id, use);
      RETURN_IF_ERROR(io::preemption_point());
    }
  }
  return {};
}

}  // namespace spillway::btree
