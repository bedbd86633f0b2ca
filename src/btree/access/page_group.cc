#include "btree/access/page_group.h"

#include <algorithm>

#include "base/check.h"
#include "page/apply.h"
#include "pool/local/frame.h"

namespace spillway::btree {
namespace {

constexpr size_t most_members_searched = 32;
constexpr auto id_of = [](const auto& member) { return member.id; };

}  // namespace

Status PageGroup::reserve_frames(size_t frames) {
  ASSIGN_OR_RETURN(frames_, pool_.reserve_frames(frames, deadline_));
  return {};
}

Status PageGroup::pin(PageId id, const pool::Need& need) {
  ASSIGN_OR_RETURN(pool::PinnedPage pinned, pool_.pin(id, need, deadline_));
  members_.push_back({.id = id, .pin = std::move(pinned)});
  return {};
}

Status PageGroup::create(PageId id) {
  ASSIGN_OR_RETURN(pool::PinnedPage pinned, pool_.create(id, deadline_));
  members_.push_back({.id = id, .pin = std::move(pinned)});
  return {};
}

Status PageGroup::pin_busy(PageId id) {
  ASSIGN_OR_RETURN(pool::PinnedPage pinned, pool_.pin(id, pool::Need::whole(), deadline_));
  busy_members_.push_back({.id = id, .pin = std::move(pinned)});
  return {};
}

Status PageGroup::reserve_log(size_t bytes) {
  ASSIGN_OR_RETURN(log::Tail::Reservation reservation, tail_.reserve(bytes, deadline_));
  log_space_.emplace(std::move(reservation));
  redo_.reserve(bytes);
  return {};
}

void PageGroup::latch(Members& members) {
  std::ranges::sort(members, {}, id_of);
  members.erase(std::ranges::unique(members, {}, id_of).begin(), members.end());
  for (Member& member : members) {
    if (!member.page) member.page = pool_.latch_wherever_it_is(member.id);
  }
}

void PageGroup::latch_many_members() {
  constexpr size_t latches_ahead = 8;
  order_.clear();
  order_.reserve(members_.size());
  for (const Member& member : members_) order_.emplace_back(member.id, order_.size());
  std::ranges::sort(order_);
  order_.erase(std::ranges::unique(order_, {}, &std::pair<PageId, size_t>::first).begin(), order_.end());
  for (size_t i = 0; i < order_.size(); ++i) {
    if (i + latches_ahead < order_.size()) pool_.preload_state_of(order_[i + latches_ahead].first);
    Member& member = members_[order_[i].second];
    if (!member.page) member.page = pool_.latch_wherever_it_is(member.id);
  }
}

void PageGroup::latch() {
  return members_.size() > most_members_searched ? latch_many_members() : latch(members_);
}
void PageGroup::latch_busy_pages() { latch(busy_members_); }

Status PageGroup::prepare_to_format(PageId id) {
  RETURN_IF_ERROR(reserve_frames(1));
  RETURN_IF_ERROR(create(id));
  RETURN_IF_ERROR(reserve_log(2 * page::page_bytes));
  latch();
  return {};
}

PageGroup::Member* PageGroup::member_of(Members& members, PageId id) {
  if (&members == &members_ && !order_.empty()) {
    for (const size_t place : {last_place_, last_place_ + 1}) {
      if (place < members.size() && members[place].id == id && members[place].page)
        return &members[last_place_ = place];
    }
    const auto found = std::ranges::lower_bound(order_, id, {}, &std::pair<PageId, size_t>::first);
    if (found == order_.end() || found->first != id || !members[found->second].page) return nullptr;
    return &members[last_place_ = found->second];
  }
  const auto member = std::ranges::lower_bound(members, id, {}, id_of);
  return member != members.end() && member->id == id && member->page ? &*member : nullptr;
}

page::Page* PageGroup::find(Members& members, PageId id) {
  const Member* const member = member_of(members, id);
  return member != nullptr && member->page.is_resident() ? &*member->page : nullptr;
}

const page::Page& PageGroup::operator[](PageId id) {
  const page::Page* page = find(members_, id);
  if (page == nullptr) page = find(busy_members_, id);
  CHECK(page != nullptr);
  return *page;
}

bool PageGroup::make_room(PageId id, size_t growth) {
  const Member* const member = member_of(members_, id);
  CHECK(member != nullptr && member->page.is_resident());
  return pool_.make_room(member->page, growth);
}

Lsn PageGroup::commit() {
  const Bytes group = redo_.finish();
  return change_pages(group, tail_.append(*log_space_, group));
}

Result<Lsn> PageGroup::commit_if(absl::FunctionRef<Status(Lsn end)> allow) {
  const Bytes group = redo_.finish();
  ASSIGN_OR_RETURN(const Lsn start, tail_.append_if(*log_space_, group, allow));
  return change_pages(group, start);
}

size_t PageGroup::change_members(Bytes group, Lsn start, Members& members) {
  size_t others = 0;
  page::RecordReader reader(group, start);
  while (const std::optional<page::Record> record = reader.next()) {
    Member* const member = member_of(members, record->page);
    if (member != nullptr && member->blind_bytes) {
      pool_.note_blind_write(*record, *member->blind_bytes);
    } else if (member != nullptr) {
      // Only create() promises the whole frame that a format needs.
      CHECK(!page::replaces_page(record->kind) || page::frees_page(record->kind) ||
            !pool::Frame::of(*member->page).is_small());
      CHECK_OK(page::apply_to_cache(*record, *member->page));
    }
    if (member != nullptr && releases_early_) member->page.release();
    if (!page::frees_page(record->kind)) {
      others += member == nullptr ? 1 : 0;
    } else if (&members == &members_) {
      freed_.emplace_back(record->page, record->lsn);
    }
  }
  return others;
}

Lsn PageGroup::change_pages(Bytes group, Lsn start) {
  const size_t busy_pages = busy_members_.size();
  if (busy_pages > 0) {
    change_members(group, start, busy_members_);
    busy_members_.clear();
  }
  const size_t other_records = change_members(group, start, members_);
  CHECK(other_records <= busy_pages);
  if (releases_early_) {
    for (Member& member : members_) member.page.release();
  }
  return start + group.size();
}

void PageGroup::discard_freed_pages() {
  members_.clear();  // A1: the pool latches the pages in the order of the log.
  for (const auto& [id, lsn] : freed_) pool_.free(id, lsn);
}

}  // namespace spillway::btree
