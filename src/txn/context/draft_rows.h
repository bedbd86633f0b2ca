// DraftRows holds, in the order of their keys, the rows that a draft has in memory. A load writes tens of
// thousands in random order, and each pointer that a search follows is then a miss of the processor's cache.
// So the rows are in a B-tree whose slots hold eight bytes of each key: the first in which any two differ.
//   DR1. A row stays where it is until the memory is freed. Nothing is freed by itself.
#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <cstdint>
#include <memory_resource>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "btree/access/mutation.h"

namespace spillway::txn {

// Counts the steps of a transaction. A view or a savepoint is the number of the last step before it.
enum class Step : uint64_t {};

inline constexpr Step latest_step{UINT64_MAX};

// The stored value follows it in memory.
struct Version {
  const Version* older;
  Step step;
  size_t size;

  Bytes stored_value() const { return {reinterpret_cast<const char*>(this + 1), size}; }
};

// Its stored key follows it in memory.
struct DraftRow {
  const Version* newest = nullptr;  // Null if all were rolled back.
  PageId leaf_hint = btree::no_hint;
  const btree::Prior* prior = nullptr;  // What the base holds, if that was kept.
  size_t key_size = 0;

  Bytes key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
  const Version* as_of(Step step) const {
    const Version* version = newest;
    while (version != nullptr && version->step > step) version = version->older;
    return version;
  }
};

class DraftRows {
  // Those of two keys are equal, or in the order of the keys.
  static uint64_t head_of(Bytes key) {
    if (key.size() >= sizeof(uint64_t)) return big_endian(load<uint64_t>(key.data()));
    uint64_t head = 0;
    for (size_t i = 0; i < key.size(); ++i) head |= uint64_t{static_cast<uint8_t>(key[i])} << (56 - 8 * i);
    return head;
  }

  struct Slot {
    Bytes key() const { return row->key(); }

    mutable uint64_t head;
    DraftRow* row;
  };
  struct Sought {
    Bytes key() const { return bytes; }

    uint64_t head;
    Bytes bytes;
  };
  struct Less {
    using is_transparent = void;
    bool operator()(const auto& a, const auto& b) const {
      return a.head != b.head ? a.head < b.head : page::compare_keys(a.key(), b.key()) < 0;
    }
  };
  using Slots = absl::btree_set<Slot, Less, std::pmr::polymorphic_allocator<Slot>>;
  static const DraftRow& row_of(const Slot& slot) { return *slot.row; }

 public:
  explicit DraftRows(std::pmr::memory_resource* memory) : slots_(memory) {}

  bool empty() const { return slots_.empty(); }
  size_t size() const { return slots_.size(); }
  auto all() const {
    return std::views::transform(std::ranges::subrange(slots_.begin(), slots_.end()), row_of);
  }
  auto between(Bytes lower, Bytes upper) const {
    return std::views::transform(
        std::ranges::subrange(slots_.lower_bound(sought_for(lower)), slots_.lower_bound(sought_for(upper))),
        row_of);
  }

  const DraftRow* find(Bytes key) const {
    const Sought sought = sought_for(key);
    const auto place = place_of(sought);
    return holds(place, sought) ? place->row : nullptr;
  }

  DraftRow& find_or_add(Bytes key) {
    if (size() == rows_before_prefix || !key.starts_with(prefix_)) [[unlikely]] {
      choose_prefix(key);
    }
    const Sought sought = sought_for(key);
    const auto place = place_of(sought);
    if (holds(place, sought)) return *place->row;
    auto* const bytes = static_cast<char*>(
        slots_.get_allocator().allocate_bytes(sizeof(DraftRow) + key.size(), alignof(DraftRow)));
    copy_bytes(bytes + sizeof(DraftRow), key);
    return *slots_.insert(place, Slot{sought.head, new (bytes) DraftRow{.key_size = key.size()}})->row;
  }

 private:
  static constexpr size_t rows_before_prefix = 256;
  static constexpr size_t longest_prefix = 48;  // Each time that it gets shorter, all heads are made anew.

  Sought sought_for(Bytes key) const {
    if (!key.starts_with(prefix_)) return {key < prefix_ ? 0 : UINT64_MAX, key};
    return {head_of(key.substr(prefix_.size())), key};
  }

  // The entries that one statement adds to an index on (state, time) agree in their first twenty bytes.
  [[gnu::noinline]] void choose_prefix(Bytes new_key) {
    Bytes prefix = slots_.begin()->key().substr(0, longest_prefix);
    for (const Bytes key : {slots_.rbegin()->key(), new_key})
      prefix = {prefix.begin(), std::ranges::mismatch(prefix, key).in1};
    if (std::exchange(prefix_, prefix).size() == prefix.size()) return;
    for (const Slot& slot : slots_) slot.head = head_of(slot.key().substr(prefix_.size()));
  }

  // Loads come in the order of their keys, and so need not search.
  Slots::const_iterator place_of(const Sought& key) const {
    return empty() || Less()(*slots_.rbegin(), key) ? slots_.end() : slots_.lower_bound(key);
  }
  bool holds(Slots::const_iterator place, const Sought& key) const {
    return place != slots_.end() && place->head == key.head && place->key() == key.bytes;
  }

  Slots slots_;
  Bytes prefix_;  // Of all keys.
};

}  // namespace spillway::txn
