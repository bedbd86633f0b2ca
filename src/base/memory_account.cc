#include "base/memory_account.h"

#include <algorithm>
#include <mutex>
#include <new>

#include "base/bytes.h"
#include "base/check.h"
#include "base/ids.h"
#include "base/large_blocks.h"
#include "base/pinned_pages.h"

namespace spillway {
namespace {

// An account draws whole steps, and gives them back only when it has this much to spare (MA4).
constexpr size_t draw_step_bytes = 1 * KiB;
constexpr size_t spare_draw_bytes = 16 * KiB;
// A statement has several copies of a row of some kilobytes. While memory is plentiful, it may keep the room.
constexpr size_t generous_spare_draw_bytes = 48 * KiB;
constexpr size_t plentiful_below_bytes = raw(MemoryNeed::spillable) / 3;

// The top of the vital ceiling. Half of it is for statements that are not small, such as psql's \d.
constexpr size_t administrator_bytes = 8 * MiB;
constexpr size_t login_margin_bytes = 4 * MiB;
// For other users. 10,000 connections with ten statements each need the rest.
constexpr size_t most_left_by_a_writer_bytes = 8 * MiB;

// Each worker has a page open for each size of block, and most of that has never been touched.
constexpr size_t hole_bytes_of_a_worker = 1 * MiB;
constexpr size_t fewest_workers_with_holes = 16;
constinit std::atomic<size_t> tolerated_hole_bytes = fewest_workers_with_holes * hole_bytes_of_a_worker;
constexpr size_t most_hole_bytes_with_grace = 32 * MiB;

// A reader's small connections count together, but not a writer's, which may be posting payments.
constexpr size_t much_for_a_connection_bytes = 1 * MiB;
constexpr size_t much_for_a_reader_bytes = 8 * MiB;

alignas(cache_line_bytes) constinit std::atomic<size_t> process_bytes = 0;
constinit std::atomic<size_t> unowned_bytes = 0;          // The part of those that is charged to no user.
constinit std::atomic<size_t> process_watched_bytes = 0;  // The part of those that lies in the pages below.
alignas(cache_line_bytes) constinit PinnedPages process_pages;  // It counts users where they count blocks.

// Accounts are used again and never freed. Whoever frees an account's last block may still be looking
// at it when another thread finds it empty.
constinit Latch spare_accounts_latch;
constinit MemoryAccount* spare_accounts = nullptr;

size_t minus(size_t bytes, size_t taken) { return bytes - std::min(bytes, taken); }
size_t large_part(size_t bytes) { return minus(bytes, MemoryAccount::small_bytes); }

size_t hole_bytes_of_process() {
  return minus(process_pages.bytes(), process_watched_bytes + tolerated_hole_bytes);
}

// What a ceiling leaves for somebody who holds `own_bytes` of the process's.
size_t left_by_others(size_t ceiling_bytes, size_t own_bytes) {
  return minus(ceiling_bytes, minus(MemoryAccount::bytes_of_process(), own_bytes));
}

// Other users may be over their shares, by what cannot be refused. That must not lock the administrator out.
size_t left_for_administrator(size_t own_bytes, size_t other_kind_bytes) {
  const size_t left = left_by_others(raw(MemoryNeed::vital), own_bytes);
  const bool would_have_room = unowned_bytes <= raw(MemoryNeed::vital) - administrator_bytes;
  return would_have_room ? std::max(left, minus(administrator_bytes, other_kind_bytes)) : left;
}

// What a reader may have of one kind of memory, small or large, beside what it has of the other.
size_t rest_of_readers_share(size_t own_bytes, size_t other_kind_bytes) {
  return minus(left_by_others(raw(MemoryNeed::refusable), own_bytes + other_kind_bytes) / 8 * 5,
               other_kind_bytes);
}

// The ledger is a writer with thousands of connections.
size_t small_share(MemoryRank rank, size_t own_bytes, size_t large_bytes) {
  const size_t left = left_by_others(raw(MemoryNeed::vital) - administrator_bytes, own_bytes);
  switch (rank) {
    case MemoryRank::stranger:
      return left / 2;
    case MemoryRank::reader:
      return rest_of_readers_share(own_bytes, large_bytes);
    case MemoryRank::writer:
      return left - std::min(left / 16, most_left_by_a_writer_bytes);
    case MemoryRank::administrator:
      return left_for_administrator(own_bytes, large_bytes);
  }
  UNREACHABLE();
}

size_t large_share(MemoryRank rank, size_t own_bytes, size_t small_bytes, MemoryNeed need) {
  const size_t left = left_by_others(raw(need), own_bytes);
  // Writing the longest row takes some nine times its size, when it arrives as text, and an INSERT of
  // 100,000 rows takes more still.
  if (rank == MemoryRank::writer) return left / 8 * 7;
  if (rank == MemoryRank::reader) return std::min(left / 2, rest_of_readers_share(own_bytes, small_bytes));
  if (rank == MemoryRank::stranger) return left / 2;
  if (need == MemoryNeed::spillable) return left;
  return std::max(left, std::min(administrator_bytes / 2, left_for_administrator(own_bytes, small_bytes)));
}

}  // namespace

UserMemory::UserMemory(MemoryRank rank) : rank_(rank), pinned_pages_(sizeof(PinnedPages), Growth::gradual) {}

// What looks like a hole to one user may be full of another's blocks.
size_t UserMemory::hole_bytes() const {
  return std::min(minus(pinned_pages().bytes(), watched_bytes_), hole_bytes_of_process());
}

MemoryAccount::Handle MemoryAccount::open(std::shared_ptr<UserMemory> user) {
  MemoryAccount* account = nullptr;
  {
    const std::lock_guard held(spare_accounts_latch);
    if (spare_accounts != nullptr) account = std::exchange(spare_accounts, spare_accounts->next_spare_);
  }
  if (account == nullptr) {
    const ChargedTo nobody(nullptr);
    account = new MemoryAccount;
  }
  const std::lock_guard held(account->latch_);
  CHECK(account->used_bytes_ == 0);
  account->user_ = std::move(user);
  account->is_open_ = true;
  account->granted_bytes_ = 0;
  account->settle_below_bytes_ = 0;
  return Handle(account);
}

size_t MemoryAccount::bytes_of_process() { return process_bytes + hole_bytes_of_process(); }

void MemoryAccount::tolerate_holes_of(size_t workers) {
  tolerated_hole_bytes = std::max(workers, fewest_workers_with_holes) * hole_bytes_of_a_worker;
}

void MemoryAccount::watch_block(uintptr_t address, size_t bytes) {
  if (user_->pinned_pages().add(address, bytes)) process_pages.add(address, bytes);
  // Until the account settles, the block itself looks like a hole.
  const auto unsettled_bytes = static_cast<ptrdiff_t>(watched_change_bytes_ += with_rounding(bytes));
  if (std::cmp_greater(unsettled_bytes, draw_step_bytes)) [[unlikely]] {
    const std::lock_guard held(latch_);
    settle_watched();
  }
}

void MemoryAccount::unwatch_block(uintptr_t address, size_t bytes) {
  if (user_->pinned_pages().remove(address, bytes)) process_pages.remove(address, bytes);
  watched_change_bytes_ -= with_rounding(bytes);
}

bool MemoryAccount::holds_much(size_t lasting_bytes) const {
  const size_t of_reader = user_->rank_ == MemoryRank::reader ? user_->used_bytes() : 0;
  if (of_reader > much_for_a_reader_bytes / 2) lasting_bytes = 0;  // A reader may leave only so much behind.
  return used_bytes() > lasting_bytes + much_for_a_connection_bytes || of_reader > much_for_a_reader_bytes;
}

// Thousands of connections could otherwise fill new pages with their grace, keep one block in each, and begin
// again.
bool MemoryAccount::deserves_grace() const { return user_->hole_bytes() <= most_hole_bytes_with_grace; }

bool MemoryAccount::has_room(size_t bytes, MemoryNeed need) const {
  if (used_bytes() + bytes > small_bytes) return has_large_room(bytes, need);
  return need == MemoryNeed::spillable ? bytes_of_process() + bytes <= raw(need) : has_small_room(bytes);
}

bool MemoryAccount::has_room_to_begin() const {
  return has_small_room(user_->rank_ == MemoryRank::administrator ? 0 : login_margin_bytes);
}

// Others can spread the administrator's blocks, and must not use up its room in that way.
size_t MemoryAccount::hole_bytes_to_pay() const {
  return user_->rank_ == MemoryRank::administrator ? 0 : user_->hole_bytes();
}

// Holes count as whichever kind of memory is asked for.
bool MemoryAccount::has_small_room(size_t bytes) const {
  const size_t own_bytes = user_->small_bytes_ + hole_bytes_to_pay();
  return own_bytes + bytes <= small_share(user_->rank_, own_bytes, user_->large_bytes_);
}

bool MemoryAccount::has_large_room(size_t bytes, MemoryNeed need) const {
  const size_t of_user = user_->large_bytes_ + hole_bytes_to_pay();
  const size_t of_other_connections = minus(of_user, large_part(drawn_bytes_));
  const size_t left =
      minus(large_share(user_->rank_, of_user, user_->small_bytes_, need), of_other_connections);
  // A writer's INSERT of 100,000 rows needs some 165 MiB, and should not fail for what the plan cache holds.
  const size_t eighths = user_->rank_ < MemoryRank::writer ? 6 : 7;
  const size_t spillable =
      need == MemoryNeed::spillable ? 0 : std::min(spillable_bytes_.load(), left);  // MA6.
  return large_part(used_bytes() + bytes) <= spillable + (left - spillable) / 8 * eighths;
}

void MemoryAccount::settle() {
  std::shared_ptr<UserMemory> last_user;  // Freeing it may settle another account, so not under the latch.
  const std::lock_guard held(latch_);
  if (!user_) return;
  const size_t drawn = round_up(used_bytes_.load(), draw_step_bytes);
  const size_t before = drawn_bytes_.exchange(drawn);
  const size_t of_process = process_bytes += drawn - before;
  const size_t spare_bytes =
      of_process < plentiful_below_bytes ? generous_spare_draw_bytes : spare_draw_bytes;
  if (is_open_) settle_below_bytes_ = minus(drawn, spare_bytes);
  // These may wrap, to subtract.
  const size_t large_change = large_part(drawn) - large_part(before);
  user_->large_bytes_ += large_change;
  user_->small_bytes_ += drawn - before - large_change;
  // Spare blocks take only what clients leave of the budget.
  trim_spare_blocks(minus(raw(MemoryNeed::spillable), of_process + hole_bytes_of_process()));
  settle_watched();
  if (is_open_ || drawn > 0) return;

  last_user = std::move(user_);
  const std::lock_guard spare(spare_accounts_latch);
  next_spare_ = std::exchange(spare_accounts, this);
}

void MemoryAccount::settle_watched() {
  const size_t change = watched_change_bytes_.exchange(0);
  if (change == 0) return;
  user_->watched_bytes_ += change;
  process_watched_bytes += change;
}

void MemoryAccount::close() {
  {
    const std::lock_guard held(latch_);
    is_open_ = false;
    settle_below_bytes_ = SIZE_MAX;
  }
  settle();
}

bool has_memory_for(size_t bytes, MemoryNeed need) {
  const MemoryAccount* account = MemoryContext::current().account;
  return account != nullptr ? account->has_room(bytes, need)
                            : MemoryAccount::bytes_of_process() + bytes <= raw(need);
}

// Of two racing requests the later sees the earlier in its second look. The first look keeps a
// hopeless request from crowding others out meanwhile.
MemoryAccount* charge_block(size_t bytes) {
  const auto [account, may_refuse] = MemoryContext::current();
  if (account == nullptr) return nullptr;
  if (may_refuse && account->is_refusal_due()) throw std::bad_alloc();
  const bool is_refusable = may_refuse && bytes >= MemoryRefusal::smallest_refused_bytes;
  if (is_refusable && !account->has_room(bytes, MemoryNeed::refusable)) throw std::bad_alloc();
  account->charge(bytes);
  if (is_refusable && !account->has_room(0, MemoryNeed::refusable)) {
    account->credit(bytes);
    throw std::bad_alloc();
  }
  return account;
}

void SpillableBytes::resize(size_t bytes) {
  if (bytes == bytes_) return;
  if (bytes_ == 0) account_ = MemoryContext::current().account;
  if (account_ != nullptr) account_->spillable_bytes_ += bytes - bytes_;  // May wrap, to subtract.
  bytes_ = bytes;
}

void MemoryReservation::resize(size_t bytes) {
  if (bytes == bytes_) return;
  if (bytes_ == 0) account_ = MemoryContext::current().account;
  const size_t before = std::exchange(bytes_, bytes);
  if (account_ == nullptr) {
    process_bytes += bytes - before;
    unowned_bytes += bytes - before;
  } else if (bytes > before) {
    account_->charge(bytes - before);
  } else {
    account_->credit(before - bytes);
  }
}

// It looks twice, as charge_block() does.
bool MemoryReservation::try_resize(size_t bytes, MemoryNeed need) {
  const size_t before = bytes_;
  if (bytes > before && !has_memory_for(bytes - before, need)) return false;
  resize(bytes);
  if (bytes <= before || has_memory_for(0, need)) return true;
  resize(before);
  return false;
}

}  // namespace spillway
