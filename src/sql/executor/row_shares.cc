#include "sql/executor/row_shares.h"

#include <xxhash.h>

#include <algorithm>
#include <mutex>
#include <ranges>
#include <span>

#include "base/check.h"
#include "base/memory_account.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/workspace.h"

namespace spillway::sql {
namespace {

// So many are searched one by one, and only further ones are in the hash set.
constexpr size_t unhashed_holds = 4;

// RS4. A hash set takes six bytes for a slot, and is between half full and nearly full. A Listing takes
// eight. This is roughly their sum.
constexpr size_t listed_row_bytes = 16;
constexpr size_t max_listed_bytes = 96 * MiB;

std::array<char, 5> listed_form(uint64_t row) {
  const uint64_t highest = row >> 24;
  return load<std::array<char, 5>>(bytes_of(highest).data());
}

uint64_t hash_of_row(const Table& table, Bytes key) {
  return XXH3_64bits_withSeed(key.data(), key.size(), static_cast<uint64_t>(table.id));
}

// Holders of the engine's lock need not be looked for (RS2). Adders come last, so that nobody claims a row for
// whose key it must wait: a child's transaction would then be kept from adding to its parent.
std::span<const RowLockMode> modes_in_the_way_of(RowLockMode mode) {
  using enum RowLockMode;
  static constexpr std::array of_key_share{update};
  static constexpr std::array of_share{update, add};
  static constexpr std::array of_add{update, share, claim};
  static constexpr std::array of_no_key_update{share, add};  // RS1.
  static constexpr std::array of_update{key_share, share, add};
  switch (mode) {
    case key_share:
      return of_key_share;
    case share:
      return of_share;
    case add:
      return of_add;
    case claim:
      return {};
    case no_key_update:
      return of_no_key_update;
    case update:
      return of_update;
  }
  UNREACHABLE();
}

}  // namespace

RowShareTable::Cover RowShareTable::Hold::covers(uint64_t other) const {
  if (is_for_many ? rows->contains(listed_form(other)) : row == other) return Cover::yes;
  return has_overflowed ? Cover::perhaps : Cover::no;
}

// The rows of a shard have one sum, which errs on the safe side.
RowShareTable::Room RowShareTable::try_reserve(const Table& table, Bytes key, double share) {
  constexpr uint64_t whole = uint64_t{1} << 32;
  if (!(share <= 1)) return nullptr;
  const uint64_t parts = static_cast<uint64_t>(share * whole) + 1;
  Room room(&shard_of(hash_of_row(table, key)).reserved_room, {parts});
  return (*room += parts) <= whole ? std::move(room) : nullptr;
}

RowShares::RowShares(Workspace& workspace, Transaction& transaction)
    : workspace_(workspace), table_(workspace.row_shares()), transaction_(transaction) {}

RowShares::~RowShares() { keep_first(0); }

RowShares::Conflict RowShares::try_acquire(const Table& table, Bytes key, RowLockMode mode) {
  transaction_.observe_others();
  Hold wanted{.row = hash_of_row(table, key), .table = table.id, .mode = mode, .owner = this};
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
  Conflict possible;
  for (const RowLockMode other : modes_in_the_way_of(mode)) {
    Conflict conflict = find_conflict(shard.holds_in(other), wanted);
    if (conflict && conflict.is_certain) return conflict;
    if (conflict) possible = std::move(conflict);
  }
  if (!possible && leaves_hold) add(shard.holds_in(mode), std::move(wanted), has_room);
  return possible;
}

bool RowShares::has_other_adder(const Table& table, Bytes key) const {
  const Hold wanted{.row = hash_of_row(table, key), .table = table.id, .mode = RowLockMode::update};
  RowShareTable::Shard& shard = table_.shard_of(wanted.row);
  const std::lock_guard latched(shard.latch);
  return find_conflict(shard.holds_in(RowLockMode::add), wanted).is_adder;
}

void RowShares::give_way(const Table& table, Bytes key) {
  const uint64_t row = hash_of_row(table, key);
  const auto own = std::ranges::find_if(
      holds_, [&](const Hold& hold) { return hold.mode == RowLockMode::add && hold.row == row; });
  CHECK(own != holds_.end());
  const std::lock_guard latched(table_.shard_of(row).latch);
  own->has_given_way = true;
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
    if (hold->has_given_way && wanted.mode != RowLockMode::update) continue;
    Holder holder = hold->owner->presence();
    if (std::ranges::count(ended_, holder) > 0) continue;
    if (cover == RowShareTable::Cover::yes)
      return {.holder = std::move(holder), .is_adder = hold->mode == RowLockMode::add};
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
    shard.holds_in(hold.mode).erase(hold);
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
