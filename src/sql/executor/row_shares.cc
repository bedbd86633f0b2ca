#include "sql/executor/row_shares.h"

#include <xxhash.h>

#include <algorithm>
#include <mutex>
#include <ranges>

#include "base/memory_account.h"
#include "sql/catalog/engine_errors.h"

namespace spillway::sql {
namespace {

// So many are searched one by one, and only further ones are in the hash set.
constexpr size_t unhashed_holds = 4;

bool is_remover(RowLockMode mode) { return mode == RowLockMode::update; }

}  // namespace

RowShares::Holder RowShares::try_acquire(const Table& table, Bytes key, RowLockMode mode) {
  Hold wanted{.row = XXH3_64bits_withSeed(key.data(), key.size(), static_cast<uint64_t>(table.id)),
              .table = table.id,
              .mode = mode,
              .owner = this};
  const bool leaves_hold = mode != RowLockMode::no_key_update;  // RS2.
  if (leaves_hold) {
    const uint64_t identity = identity_of(wanted);
    const auto is_same = [&](const Hold& hold) { return identity_of(hold) == identity; };
    if (std::ranges::any_of(holds_ | std::views::take(unhashed_holds), is_same)) return nullptr;
    if (holds_.size() > unhashed_holds && held_.contains(identity)) return nullptr;
    wanted.covers_shard = holds_.size() >= max_named_rows;
    if (wanted.covers_shard && held_.contains(identity_of(wanted))) return nullptr;
    if (!presence_) presence_ = std::make_shared<const ExternalLock>();
    if (!is_present_) or_fail(transaction_.lock(*presence_, LockMode::shared));
    is_present_ = true;
  }

  const auto refusal = MemoryRefusal::forbidden();
  RowShareTable::Shard& shard = table_.shard_of(wanted.row);
  const std::lock_guard latched(shard.latch);
  const bool writes = mode >= RowLockMode::no_key_update;
  if (Holder holder = find_conflict(writes ? shard.sharers : shard.removers, wanted)) return holder;
  if (!leaves_hold) return nullptr;
  if (holds_.size() >= unhashed_holds) held_.insert(identity_of(wanted));
  (is_remover(mode) ? shard.removers : shard.sharers).push_back(holds_.emplace_back(wanted));
  return nullptr;
}

uint64_t RowShares::identity_of(const Hold& hold) const {
  const uint64_t of_shard = static_cast<uint64_t>(hold.table) << 32 | hold.row % table_.shards_.size();
  return (hold.covers_shard ? of_shard : hold.row) ^ static_cast<uint64_t>(hold.mode) << 16;
}

RowShares::Holder RowShares::find_conflict(const io::IntrusiveList<Hold>& holds, const Hold& wanted) const {
  for (const Hold* hold = holds.first(); hold != nullptr; hold = hold->next) {
    if (hold->table != wanted.table || hold->owner == this) continue;
    if (hold->row != wanted.row && !hold->covers_shard && !wanted.covers_shard) continue;
    if (hold->mode == RowLockMode::key_share && wanted.mode == RowLockMode::no_key_update) continue;  // RS1.
    if (Holder holder = hold->owner->presence(); std::ranges::count(ended_, holder) == 0) return holder;
  }
  return nullptr;
}

void RowShares::await(Holder holder) {
  // Others wait for the same lock, so it is given back at once.
  const Savepoint before = or_fail(transaction_.savepoint());
  or_fail(transaction_.lock(*holder, LockMode::exclusive));
  or_fail(transaction_.rollback_to(before));
  or_fail(transaction_.release(before));
  std::erase_if(ended_, [](const Holder& ended) { return ended.use_count() == 1; });
  ended_.push_back(std::move(holder));
}

RowShares::Holder RowShares::presence() const {
  const std::lock_guard latched(presence_latch_);
  return presence_;
}

void RowShares::roll_back_to(size_t count) {
  has_dropped_holds_ |= holds_.size() > count;
  keep_first(count);
  if (presence_.use_count() <= 1) has_dropped_holds_ = false;
  if (!has_dropped_holds_) return;
  Holder other = std::make_shared<const ExternalLock>();
  // That fails in a statement that was cancelled. The client's ROLLBACK TO then comes here again.
  if (!transaction_.lock(*other, LockMode::shared).ok()) return;
  {
    const std::lock_guard latched(presence_latch_);
    presence_.swap(other);
  }
  transaction_.unlock_shared(*other);  // Last, or a waiter would take our other holds to have ended.
  has_dropped_holds_ = false;
}

void RowShares::keep_first(size_t count) {
  for (; holds_.size() > count; holds_.pop_back()) {
    Hold& hold = holds_.back();
    if (count > 0) held_.erase(identity_of(hold));
    RowShareTable::Shard& shard = table_.shard_of(hold.row);
    const std::lock_guard latched(shard.latch);
    (is_remover(hold.mode) ? shard.removers : shard.sharers).erase(hold);
  }
  if (count == 0 && !held_.empty()) held_.clear();
}

void RowShares::end() {
  keep_first(0);
  ended_.clear();
  is_present_ = has_dropped_holds_ = false;
  // Whoever is still about to wait for this transaction must not wait for the next.
  if (presence_.use_count() > 1) presence_.reset();
}

}  // namespace spillway::sql
