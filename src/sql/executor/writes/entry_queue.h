// EntryQueue writes the entries that one statement adds to, or removes from, a table's indexes. The
// entry of the primary key is the row itself. Once an entry's leaf is not in the cache, it and those that
// follow wait here while the statement goes on. Their leaves are then found and fetched together.
// So are those of a long statement, whose misses of the processor's cache overlap in the same way.
//   N1. Waiting entries are written in the order of their keys. So statements that add the same keys in
//       different orders do not deadlock, as long as each fits into the queue. Entries with one key keep
//       their order, and of those that collide, the first to have come is reported. So the error is the same
//       as without the queue.
//   N2. The statement must flush() before it ends, and before it reads the latest state of a tree in
//       which an entry may be waiting. Its view shows none of them anyway.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "sql/catalog/table.h"
#include "sql/executor/execution.h"

namespace spillway::sql {

class EntryQueue {
 public:
  // A lone entry has no other to overlap with, and is spared the look into the cache. So are those whose
  // leaves were fetched before the statement began. Of many, even the first waits (N1).
  enum class Expected : uint8_t { one, fetched, several, many };

  EntryQueue(Execution& execution, const Table& table, Expected expected)
      : execution_(execution), table_(&table), expected_(expected) {}

  Execution& execution() const { return execution_; }
  // The partition that the next entries are for.
  void set_table(const Table& table) { table_ = &table; }

  // In a unique index, a key that is taken fails this call or a later one. The error shows `row`.
  // The row's own entry must have come before those of its other indexes.
  void add(const Index& index, Bytes key, Bytes value, const Value* row, bool can_conflict,
           const ValueLayout* layout = nullptr) {
    submit({table_, &index, key, value, row, can_conflict, layout});
  }
  // In place of add(), for a key with a random UUID that was drawn for this very row. It is not looked up.
  // Nor does it wait here: RETURNING could tell it to another client before it is locked.
  void add_fresh(const Index& index, Bytes key, Bytes value, const ValueLayout* layout);
  // Whether the statement has written too much for a short commit (btree/short_batch.h).
  bool is_long() const { return submitted_ >= entries_of_a_long_statement; }
  void remove(const Index& index, Bytes key, Bytes value) { submit({table_, &index, key, value}); }
  void flush();
  // Runs what makes the entries. If that fails, a collision of an earlier entry is reported instead.
  void fill(absl::FunctionRef<void()> make_entries);

  // For errors: the caller's number for the row that it is at. After a failure, that of the culprit.
  void set_position(uint64_t position) { position_ = position; }
  uint64_t position() const { return position_; }
  bool has_collided() const { return has_collided_; }

 private:
  struct Entry {
    const Table* table;
    const Index* index;
    Bytes key;
    Bytes value = {};
    const Value* row = nullptr;  // Null for a removal.
    bool can_conflict = false;   // Only then is its leaf read.
    const ValueLayout* layout = nullptr;
  };
  struct Waiting {
    Entry entry;
    uint64_t position;
    uint64_t number;  // In the order of arrival.
  };
  struct IndexEntries {
    const Index* index;
    std::vector<Waiting*> entries;
  };

  static constexpr uint64_t entries_of_a_long_statement = 24;

  void submit(const Entry& entry);
  Entry copy(const Entry& entry);
  void write(const Entry& entry);
  bool try_write(const Entry& entry);
  std::vector<Waiting*> take_sorted();
  size_t fetch_first(std::span<Waiting* const> entries, size_t most_lookups);

  Execution& execution_;
  const Table* table_;
  const Expected expected_;
  bool is_cold_ = false;  // The last look found a leaf missing. It is so whenever entries wait.
  bool has_collided_ = false;
  uint64_t submitted_ = 0;
  uint64_t position_ = 0;
  std::vector<IndexEntries> waiting_;
  Arena copies_;
};

}  // namespace spillway::sql
