// The entries of a secondary index (docs/internals/sql-storage.md).
//   I1. Rows that a unique index must keep apart have the same key in it, so the engine's own check
//       for a taken key enforces uniqueness. The entry's value is then the row's key.
//   I2. Every other entry's key ends with the row's key, which makes it distinct.
//   I3. A partial index has entries only for the rows that its predicate holds for.
//   I4. Its expressions are immutable, so a row gives the same entry to every session and for good.
#pragma once

#include <string>

#include "sql/catalog/table.h"
#include "sql/expression/expression.h"
#include "sql/types/value.h"

namespace spillway::sql {

// It is immutable, and cheap to copy.
class IndexFormat {
 public:
  // For a simple index.
  IndexFormat(const Table& table, const Index& index);
  // There is a key for each part. The expressions are over a frame that is just the row.
  IndexFormat(const Table& table, const Index& index, Expressions keys, const Expression* predicate)
      : table_(&table), index_(&index), keys_(keys), predicate_(predicate) {}

  const Index& index() const { return *index_; }
  Expressions keys() const { return keys_; }  // Empty for a simple index.
  const Expression* predicate() const { return predicate_; }
  // Those that a row's entry depends on.
  std::vector<uint16_t> columns() const;

  // Replaces the content of `key`, and leaves it empty if the row has no entry. Fails with 54000 if it is too
  // long for the engine.
  void encode(const Value* row, Bytes row_key, std::string& key) const;
  // Whether the row has an entry that can be in the way of another. One with a NULL usually cannot.
  bool can_conflict(const Value* row) const;
  // Of the parts of its key. Empty if it has no entry.
  std::vector<Value> values_of(const Value* row, Arena& arena) const;

 private:
  const Table* table_;
  const Index* index_;
  Expressions keys_;
  const Expression* predicate_ = nullptr;
};

inline Bytes index_value(const Index& index, Bytes row_key) { return index.is_unique() ? row_key : Bytes(); }

Bytes row_key_in(const Table& table, const Index& index, Bytes entry_key, Bytes entry_value);

void check_key_size(const Index& index, Bytes key);

// XX001, for an entry whose row is absent or has other values, as after a leaf has lost a change.
[[noreturn, gnu::cold]] void fail_stray_entry(const Table& table, const Index& index);
[[noreturn, gnu::cold]] void fail_invalid_index(const Table& table, const Index& index);
[[noreturn, gnu::cold]] void fail_misread_index(const Index& index);  // See planner/inlined_calls.h.

}  // namespace spillway::sql
