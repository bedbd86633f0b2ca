// UncachedRows holds rows that one task has fetched past the cache (pool/misses/cache_bypass.h). Only tasks
// of its worker may call it.
//   UR1. A row is what its leaf held for the key at one version. Nobody keeps it current, so its reader must
//        compare that version with the leaf's (R2).
//   UR2. It keeps the rows of the last two lists, since a statement may begin a list before it has changed
//        all rows of the one before. While they are few, it keeps those of earlier lists too: a batch may lock its
//        rows, insert others, and only then change the first.
#pragma once

#include <absl/hash/hash.h>

#include <array>
#include <optional>
#include <vector>

#include "base/bump_allocator.h"
#include "base/ids.h"
#include "page/page.h"

namespace spillway::pool {

struct UncachedRow {
  bool has_come() const { return version != no_lsn; }
  // Rows are mostly read in the order in which they were asked for.
  void preload_successors() const {
    if (next == nullptr) return;
    if (next->value) preload(next->value->data(), next->value->size());
    preload(next->next, usual_bytes);
  }

  static constexpr size_t usual_bytes = 2 * cache_line_bytes;  // With its key, which follows it.

  PageId leaf;
  RootId root;
  Bytes key;
  Lsn version = no_lsn;
  std::optional<Bytes> value = {};
  size_t leaf_free_bytes = 0;
  UncachedRow* next = nullptr;
  bool is_counted = false;  // In PageReads.
};

class UncachedRows {
 public:
  // Rows that were found before do not outlast this.
  void begin_list(size_t most_rows);
  // Null if the list is full.
  UncachedRow* add(PageId leaf, RootId root, Bytes key);
  UncachedRow* find(PageId leaf, Bytes key);
  UncachedRow* find(RootId root, Bytes key);
  void preload_row_of(Bytes key) const {
    preload(lists_[newest_].slots[lists_[newest_].first_slot_of(key)], UncachedRow::usual_bytes);
  }
  void fill(UncachedRow& row, const page::Page& slice);

 private:
  // A hash table with linear probing.
  struct List {
    size_t first_slot_of(Bytes key) const { return absl::HashOf(key) & (slots.size() - 1); }

    std::vector<UncachedRow*> slots{nullptr};  // A power of two, and at most half full.
    size_t count = 0;
    UncachedRow* first = nullptr;
    UncachedRow* last = nullptr;
    BumpAllocator memory{16 * KiB};
  };

  // `place` is a leaf or a root.
  static UncachedRow*& slot_for(List& list, auto place, Bytes key);
  UncachedRow* find_in(auto place, Bytes key);

  // The rows are added and filled by other tasks.
  MemoryAccount* const account_ = MemoryContext::current().account;
  std::array<List, 2> lists_;
  size_t newest_ = 0;
};

}  // namespace spillway::pool
