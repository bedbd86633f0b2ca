#include "btree/page_group.h"

#include <algorithm>

#include "base/check.h"
#include "page/apply.h"

namespace spillway::btree {
namespace {

constexpr auto id_of = [](const auto& member) { return member.pin.id(); };

}  // namespace

Status PageGroup::reserve_frames(size_t frames) {
  ASSIGN_OR_RETURN(frames_, pool_.reserve_frames(frames, deadline_));
  return {};
}

Status PageGroup::pin(PageId id, const pool::Need& need) {
  ASSIGN_OR_RETURN(pool::PinnedPage pinned, pool_.pin(id, need, deadline_));
  members_.push_back({.pin = std::move(pinned)});
  return {};
}

Status PageGroup::create(PageId id) {
  ASSIGN_OR_RETURN(pool::PinnedPage pinned, pool_.create(id, deadline_));
  members_.push_back({.pin = std::move(pinned)});
  return {};
}

Status PageGroup::reserve_log(size_t bytes) {
  ASSIGN_OR_RETURN(log::Tail::Reservation reservation, tail_.reserve(bytes, deadline_));
  log_space_.emplace(std::move(reservation));
  redo_.reserve(bytes);
  return {};
}

void PageGroup::latch() {
  std::ranges::sort(members_, {}, id_of);
  members_.erase(std::ranges::unique(members_, {}, id_of).begin(), members_.end());
  for (Member& member : members_) member.page = member.pin.exclusive();
}

page::Page& PageGroup::latched(PageId id) {
  const auto member = std::ranges::lower_bound(members_, id, {}, id_of);
  CHECK(member != members_.end() && member->pin.id() == id && member->page);
  return *member->page;
}

Lsn PageGroup::commit() {
  const Bytes group = redo_.finish();
  return apply(group, tail_.append(*log_space_, group));
}

Result<Lsn> PageGroup::commit_if(absl::FunctionRef<Status(Lsn end)> allow) {
  const Bytes group = redo_.finish();
  ASSIGN_OR_RETURN(const Lsn start, tail_.append_if(*log_space_, group, allow));
  return apply(group, start);
}

Lsn PageGroup::apply(Bytes group, Lsn start) {
  page::RecordReader reader(group, start);
  while (const std::optional<page::Record> record = reader.next()) {
    CHECK_OK(page::apply(*record, latched(record->page)));
  }
  return start + group.size();
}

}  // namespace spillway::btree
