#include "pool/misses/uncached_rows.h"

#include <bit>

namespace spillway::pool {
namespace {

bool lies_in(const UncachedRow& row, PageId leaf) { return row.leaf == leaf; }
bool lies_in(const UncachedRow& row, RootId root) { return row.root == root; }

}  // namespace

UncachedRow*& UncachedRows::slot_for(List& list, auto place, Bytes key) {
  for (size_t index = list.first_slot_of(key);; ++index) {
    UncachedRow*& slot = list.slots[index & (list.slots.size() - 1)];
    if (slot == nullptr || (lies_in(*slot, place) && page::compare_keys(slot->key, key) == 0)) return slot;
  }
}

void UncachedRows::begin_list(size_t most_rows) {
  constexpr size_t most_bytes_of_a_joined_list = 384 * KiB;  // UR2.
  const bool joins = lists_[newest_].memory.used_bytes() <= most_bytes_of_a_joined_list;
  if (!joins) newest_ ^= 1;
  List& list = lists_[newest_];
  if (!joins) {
    list.count = 0;
    list.first = list.last = nullptr;
    list.memory.reset();
  } else if (list.count + most_rows <= list.slots.size() / 2) {
    return;
  }
  list.slots.assign(std::bit_ceil(2 * (list.count + most_rows)), nullptr);
  for (UncachedRow* row = list.first; row != nullptr; row = row->next)
    slot_for(list, row->leaf, row->key) = row;
}

UncachedRow* UncachedRows::add(PageId leaf, RootId root, Bytes key) {
  List& list = lists_[newest_];
  if (list.count == list.slots.size() / 2) return nullptr;
  ++list.count;
  const ChargedTo owner(account_);
  auto* const row =
      new (list.memory.allocate(sizeof(UncachedRow))) UncachedRow{leaf, root, list.memory.copy(key)};
  (list.last != nullptr ? list.last->next : list.first) = row;
  list.last = row;
  return slot_for(list, leaf, key) = row;
}

UncachedRow* UncachedRows::find_in(auto place, Bytes key) {
  UncachedRow* const row = slot_for(lists_[newest_], place, key);
  return row != nullptr ? row : slot_for(lists_[newest_ ^ 1], place, key);
}

UncachedRow* UncachedRows::find(PageId leaf, Bytes key) { return find_in(leaf, key); }
UncachedRow* UncachedRows::find(RootId root, Bytes key) { return find_in(root, key); }

void UncachedRows::fill(UncachedRow& row, const page::Page& slice) {
  const ChargedTo owner(account_);
  const std::optional<Bytes> value = slice.find(row.key);
  row.value = value ? std::optional(lists_[newest_].memory.copy(*value)) : std::nullopt;
  if (value) lists_[newest_].memory.preload(2 * value->size());
  row.version = slice.lsn();
  row.leaf_free_bytes = slice.free_bytes();
}

}  // namespace spillway::pool
