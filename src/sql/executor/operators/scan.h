// Scan reads a table through its primary key or a secondary index, in that key's order.
#pragma once

#include <string>

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"
#include "sql/rows/entry_reader.h"
#include "sql/rows/row_format.h"

namespace spillway::sql {

// Where a table's row lies in the frame: its columns, then its stored key and value. That of a partitioned
// table ends with the id of its partition.
struct TableSlots {
  static size_t count(const Table& table) { return table.columns.size() + (table.is_partitioned() ? 3 : 2); }

  Slot key() const { return first + static_cast<Slot>(table->columns.size()); }
  Slot value() const { return key() + 1; }
  Slot partition() const { return key() + 2; }

  const Table* table = nullptr;
  Slot first = 0;
};

// Those of these parts that a statement may leave out. Triggers and functions are shown whole rows.
PartSet parts_left_out(const Execution& execution, PartSet unwanted);

struct Scan final : Operator {
  Scan(TableSlots row_slots, RowReader row_reader)
      : slots(row_slots), key_slot(slots.key()), reader(std::move(row_reader)) {}

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  bool flatten(OperationList& list) const override;
  size_t depth() const override { return 1; }
  bool is_parallel_safe(Execution& owner) const override;

  void load_row(Bytes key, Bytes value, Value* frame) const {
    if (entry_reader) {
      frame[key_slot] = Value::of_bytes(entry_reader->read(key, value, frame + slots.first));
      return;
    }
    frame[key_slot] = Value::of_bytes(key);
    frame[key_slot + 1] = Value::of_bytes(value);
    reader.read(key, value, frame + slots.first);
  }

  TreeId tree() const { return index == nullptr ? slots.table->tree : index->tree; }
  bool fetches_rows() const { return index != nullptr && !index->is_primary() && !entry_reader; }
  bool has_whole_unique_key() const { return index != nullptr && search.names_unique_keys_of(*index); }

  const TableSlots slots;
  const Slot key_slot;
  PartSet unwanted_parts = 0;
  RowReader reader;  // It gives the columns of a secondary index too, which are checked against its entry.
  std::optional<EntryReader> entry_reader;  // If the index's entries hold all that is wanted of the rows.
  std::string alias;
  const Index* index = nullptr;  // Null for the whole table, in no promised order.
  KeySearch search;
  Direction direction = Direction::forward;
  const Expression* searched = nullptr;  // The conditions that `search` stands for, for EXPLAIN.
  const Expression* filter = nullptr;
};

// Null if the statement may use whole rows.
const ValueProjection* columns_shown(const Scan& scan, const Execution& execution);

}  // namespace spillway::sql
