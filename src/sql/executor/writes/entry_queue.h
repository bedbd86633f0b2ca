// EntryQueue writes the entries that one statement adds to, or removes from, a table's indexes. The
// entry of the primary key is the row itself. An entry whose leaf is not in the cache waits here while
// that is fetched and the statement goes on, so that the misses of many indexes and rows overlap.
//   N1. Entries are written in the order in which they came, so the same ones collide as without it.
//   N2. The statement must flush() before it ends, and before it reads the latest state of a tree in
//       which an entry may be waiting. Its view shows none of them anyway.
#pragma once

#include <vector>

#include "sql/catalog/table.h"
#include "sql/executor/execution.h"

namespace spillway::sql {

class EntryQueue {
 public:
  // A lone entry has no other to overlap with, and is spared the look into the cache.
  enum class Expected : uint8_t { one, several };

  EntryQueue(Execution& execution, const Table& table, Expected expected)
      : execution_(execution), table_(table), expected_(expected) {}

  Execution& execution() const { return execution_; }

  // In a unique index, a key that is taken fails this call or a later one. The error shows `row`.
  void add(const Index& index, Bytes key, Bytes value, const Value* row) {
    submit({&index, key, value, row});
  }
  void remove(const Index& index, Bytes key) { submit({&index, key}); }
  void flush();

  // For errors: the caller's number for the row that it is at. After a failure, that of the culprit.
  void set_position(uint64_t position) { position_ = position; }
  uint64_t position() const { return position_; }

 private:
  struct Entry {
    const Index* index;
    Bytes key;
    Bytes value = {};
    const Value* row = nullptr;  // Null for a removal.
  };
  struct Waiting {
    Entry entry;
    uint64_t position;
  };

  void submit(const Entry& entry);
  Entry copy(const Entry& entry);
  void write(const Entry& entry);

  Execution& execution_;
  const Table& table_;
  const Expected expected_;
  uint64_t position_ = 0;
  std::vector<Waiting> waiting_;
  Arena copies_;
};

}  // namespace spillway::sql
