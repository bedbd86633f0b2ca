#include "sql/executor/row_shares.h"

#include <xxhash.h>

#include <algorithm>
#include <mutex>
#include <ranges>

#include "base/memory_account.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/workspace.h"

namespace spillway::sql {
namespace {

// So many are searched one by one, and only further ones are in the hash set.
constexpr size_t unhashed_holds = 4;

// RS4. A hash set takes eight bytes for a slot, and is between half full and nearly full. A Listing takes
// ten. This is roughly their sum.
constexpr size_t listed_row_bytes = 21;
constexpr size_t max_listed_bytes = 126 * MiB;

std::array<char, 7> listed_form(uint64_t row) {
  const uint64_t highest = row >> 8;
  return load<std::array<char, 7>>(bytes_of(highest).data());
}

bool is_remover(RowLockMode mode) { return mode == RowLockMode::update; }

}  // namespace

RowShareTable::Cover RowShareTable::Hold::covers(uint64_t other) const {
  if (is_for_many ? rows->contains(listed_form(other)) : row == other) return Cover::yes;
  return has_overflowed ? Cover::perhaps : Cover::no;
}

RowShares::RowShares(Workspace& workspace, Transaction& transaction)
    : workspace_(workspace), table_(workspace.row_shares()), transaction_(transaction) {}

RowShares::~RowShares() { keep_first(0); }

RowShares::Conflict RowShares::try_acquire(const Table& table, Bytes key, RowLockMode mode) {
  transaction_.observe_others();
  Hold wanted{.row = XXH3_64bits_withSeed(key.data(), key.size(), static_cast<uint64_t>(table.id)),
              .table = table.id,
              .mode = mode,
              .owner = this};
  const bool leaves_hold = mode != RowLockMode::no_key_update;  // RS2.
  bool has_room = false;
  if (leaves_hold) {
    const uint64_t identity = identity_of(wanted);
    const auto is_same = [&](const Hold& hold) { return identity_of(hold) == identity; };
    if (std::ranges::any_of(holds_ | std::views::take(unhashed_holds), is_same)) return {};
    if (holds_.size() > unhashed_holds && held_.contains(identity)) return {};
    wanted.is_for_many = holds_.size() >= max_single_holds;
    if (wanted.is_for_many) {
      // Such a hold may cover a row for whose other holders it has never waited, so we look for them anyway.
      const auto own = held_.find(identity_of(wanted));
      has_room = (own != held_.end() && own->second->covers(wanted.row) != RowShareTable::Cover::no) ||
                 make_room_for_row();
    }
    if (!presence_) presence_ = std::make_shared<const ExternalLock>();
    if (!is_present_) or_fail(transaction_.lock(*presence_, LockMode::shared));
    is_present_ = true;
  }

  const auto refusal = MemoryRefusal::forbidden();
  RowShareTable::Shard& shard = table_.shard_of(wanted.row);
  const std::lock_guard latched(shard.latch);
  const bool writes = mode >= RowLockMode::no_key_update;
  if (Conflict conflict = find_conflict(writes ? shard.sharers : shard.removers, wanted)) return conflict;
  if (!leaves_hold) return {};
  add(is_remover(mode) ? shard.removers : shard.sharers, std::move(wanted), has_room);
  return {};
}

bool RowShares::make_room_for_row() {
  if (!memory_) memory_ = std::make_unique<MemoryGrant>(workspace_);
  return memory_->try_use(listed_row_bytes, max_listed_bytes);
}

// The caller has the shard's latch.
void RowShares::add(io::IntrusiveList<Hold>& holds, Hold wanted, bool has_room) {
  const uint64_t row = wanted.row;
  const uint64_t identity = identity_of(wanted);
  Hold* hold = wanted.is_for_many && held_.contains(identity) ? held_.at(identity) : nullptr;
  const bool is_first = hold == nullptr;
  if (is_first) {
    wanted.place = static_cast<uint32_t>(holds_.size());
    hold = &holds_.emplace_back(std::move(wanted));
    holds.push_back(*hold);
    if (holds_.size() > unhashed_holds) held_.emplace(identity, hold);
    if (hold->is_for_many) hold->rows = std::make_unique<HashSet<RowShareTable::ListedRow>>();
  }
  if (!hold->is_for_many || hold->covers(row) != RowShareTable::Cover::no) return;
  if (has_room) hold->rows->insert(listed_form(row));
  hold->has_overflowed = !has_room;
  listings_.push_back({listed_form(row), hold->place, is_first, !has_room});
}

uint64_t RowShares::identity_of(const Hold& hold) const {
  const uint64_t of_shard = static_cast<uint64_t>(hold.table) << 32 | hold.row % table_.shards_.size();
  return (hold.is_for_many ? of_shard : hold.row) ^ static_cast<uint64_t>(hold.mode) << 16;
}

RowShares::Conflict RowShares::find_conflict(const io::IntrusiveList<Hold>& holds, const Hold& wanted) const {
  Conflict possible;
  for (const Hold* hold = holds.first(); hold != nullptr; hold = hold->next) {
    if (hold->table != wanted.table || hold->owner == this) continue;
    const RowShareTable::Cover cover = hold->covers(wanted.row);
    if (cover == RowShareTable::Cover::no) continue;
    if (hold->mode == RowLockMode::key_share && wanted.mode == RowLockMode::no_key_update) continue;  // RS1.
    Holder holder = hold->owner->presence();
    if (std::ranges::count(ended_, holder) > 0) continue;
    if (cover == RowShareTable::Cover::yes) return {std::move(holder)};
    possible = {std::move(holder), /*is_certain=*/false};
  }
  return possible;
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

void RowShares::roll_back_to(Mark count) {
  has_dropped_holds_ |= mark() > count;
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
  size_t kept = holds_.size();
  for (; !listings_.empty() && mark() > count; listings_.pop_back()) {
    const Listing listing = listings_.back();
    if (listing.is_first) --kept;
    Hold& hold = holds_[listing.hold];
    if (count <= max_single_holds) continue;
    const std::lock_guard latched(table_.shard_of(hold.row).latch);
    hold.rows->erase(listing.row);
    if (listing.overflows) hold.has_overflowed = false;
  }
  for (; holds_.size() > std::min(kept, count); holds_.pop_back()) {
    Hold& hold = holds_.back();
    if (count > 0) held_.erase(identity_of(hold));
    RowShareTable::Shard& shard = table_.shard_of(hold.row);
    const std::lock_guard latched(shard.latch);
    (is_remover(hold.mode) ? shard.removers : shard.sharers).erase(hold);
  }
  if (count == 0 && !held_.empty()) held_.clear();
  if (count <= max_single_holds) memory_.reset();
}

void RowShares::end(TransactionEnd /*how*/) {
  keep_first(0);
  ended_.clear();
  is_present_ = has_dropped_holds_ = false;
  // Whoever is still about to wait for this transaction must not wait for the next.
  if (presence_.use_count() > 1) presence_.reset();
}

}  // namespace spillway::sql
