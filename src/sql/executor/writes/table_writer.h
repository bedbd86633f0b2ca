// TableWriter changes the rows of one table. It is immutable. A row is one value for each column.
//   W1. No row is stored that breaks a NOT NULL, CHECK or unique constraint.
//   W2. Each index changes together with the row, once the statement's EntryQueue is flushed.
//   W3. Each change that may break a foreign key is noted for the end of the statement.
//   W4. No row is stored outside its partition's bounds. The writer of a partitioned table passes each row on
//       to that of its partition, and moves a row whose key has changed.
//   W5. Each change is queued for its AFTER triggers. The caller asks the BEFORE triggers, by admits().
//   W6. Each change of a published table is captured for the change feed, so its rows must be whole.
//   W7. A key with 122 bits that have just been drawn is taken to be new, without a lookup. A short statement
//       still looks, unless another index is written unread anyway: its commit is quickest with all its
//       leaves at hand.
// After a call fails the transaction holds part of the change, and must be rolled back.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/executor/operator.h"
#include "sql/executor/table_triggers.h"
#include "sql/executor/writes/entry_queue.h"
#include "sql/executor/writes/table_references.h"
#include "sql/feed/published_table.h"
#include "sql/rows/index_format.h"
#include "sql/rows/row_format.h"

namespace spillway::sql {

class PartitionMap;

class TableWriter {
 public:
  // There is a check for each of the table's, over a frame that is just the row. Any further ones raise their
  // own errors, and an update is spared those whose columns it leaves alone.
  TableWriter(const Table& table, std::vector<const Expression*> checks, std::vector<IndexFormat> indexes);

  const Table& table() const { return table_; }
  Expressions checks() const { return checks_; }
  const RowFormat& row_format() const { return format_; }
  const TableReferences& references() const { return references_; }
  // While the statement is planned.
  void set_references(TableReferences references) { references_ = std::move(references); }
  void set_triggers(std::shared_ptr<const TableTriggers> triggers) { triggers_ = std::move(triggers); }
  // Likewise. An update that sets such a column to its old value does not leave it alone.
  void set_assigned_columns(std::vector<uint16_t> columns) { assigned_columns_ = std::move(columns); }
  // Likewise. The rows that update() gets may then lack the long values of the other columns.
  void leave_unchanged_all_but(std::vector<bool> touched_columns);
  // Likewise. Each new row of such a change gets a random UUID of its own in that column.
  void note_random_column(TriggerEvent event, uint16_t column);
  // Whether that spares it the lookup in this index.
  bool has_random_keys(TriggerEvent event, const Index& index) const;
  // Those that its checks, indexes and foreign keys look at.
  std::vector<uint16_t> columns_in_rules() const;
  // admits() computes it. The slot is the column's position.
  void generate(Assignment column) {
    generated_.push_back(column);
    has_generated_ = true;
  }
  std::span<const Assignment> generated_columns() const { return generated_; }
  // While the statement is planned. It takes only rows for which the two ways give the same.
  struct MisreadIndex {
    struct Part {
      const Expression* as_indexed;
      const Expression* as_defined;
    };
    const Index* index;
    std::vector<Part> parts;  // The predicate comes first, if there is one.
  };
  void add_misread_index(MisreadIndex index) { misread_indexes_.push_back(std::move(index)); }
  void publish_as(std::shared_ptr<const PublishedTable> published) { published_ = std::move(published); }
  bool is_published() const { return published_ && published_->is_in_a_publication(); }
  const IndexFormat& format_of(const Index& index) const { return indexes_[&index - table_.indexes.data()]; }

  // As in TableTriggers.
  void begin_statement(Execution& execution, TriggerEvent event) const {
    if (triggers_) [[unlikely]] {
      triggers_->begin_statement(execution, event);
    }
  }
  bool admits(Execution& execution, TriggerEvent event, const Value* old_row, Value* new_row,
              Arena& arena) const {
    if (is_partitioned_) return partition_admits(execution, event, old_row, new_row, arena);
    if (triggers_ && !passes_triggers(execution, event, old_row, new_row, arena)) return false;
    if (has_generated_ && new_row != nullptr) [[unlikely]] {
      fill_generated(execution, new_row, arena);
    }
    return true;
  }

  void check_constraints(Execution& execution, const Value* row, const Value* old_row = nullptr) const;
  // Leaves the key and value of a new row in the execution's buffers. It has an old one if it has left
  // another partition.
  void encode_new(Execution& execution, const Value* row, const Value* old_row = nullptr) const;

  void insert(EntryQueue& entries, const Value* row) const;
  // For ON CONFLICT. If the row's key is taken in one of the arbiters, gives that index and has no
  // effect. Either way the row's own key is left in the execution's buffers.
  const Index* try_insert(EntryQueue& entries, const Value* row,
                          std::span<const Index* const> arbiters) const;

  // The caller has locked the row at `key`. The new key is left in the execution's buffers. False if a
  // trigger has kept it from another partition.
  bool update(EntryQueue& entries, Bytes key, const Value* old_row, const Value* new_row) const;
  void erase(EntryQueue& entries, Bytes key, const Value* old_row) const;

  // ---- Patches (patches.cc)

  // Nothing unless a change of those columns concerns only the row's own bytes and its constraints.
  std::optional<RowPatch> patch_for(std::span<const uint16_t> columns) const;
  // In place of update(), for a statement that calls no function. `value` is that of the locked row.
  void patch(Execution& execution, Bytes key, std::string& value, const RowPatch& patch, const Value* old_row,
             const Value* new_row) const;

  // ---- Partitions (partition_writes.cc)

  // While the statement is planned. The writers are those of a partitioned table's partitions, by place.
  void set_partitions(const PartitionMap& map, std::vector<TableWriter> writers);
  bool is_out_of_bounds(const Value* row) const;  // Only a partition has any.
  bool is_partitioned() const { return is_partitioned_; }
  const PartitionMap& partition_map() const { return *partition_map_; }
  std::span<TableWriter> partitions() { return partitions_; }
  std::span<const TableWriter> partitions() const { return partitions_; }
  size_t place_of(const TableWriter& partition) const { return &partition - partitions_.data(); }
  // Of a row that is stored.
  TreeId tree_of(const Value* row) const;
  // Where a new row goes. try_insert() must be called on that. Fails with 23514 if there is none.
  const TableWriter& partition_for(EntryQueue& entries, const Value* row) const;
  // In place of update(). The triggers of the partition that the row moves to may change it, as in admits().
  bool update_partitioned(EntryQueue& entries, Bytes key, const Value* old_row, Value* new_row,
                          Arena& arena) const;

 private:
  void insert_encoded(EntryQueue& entries, const Value* row) const;
  void insert_partitioned(EntryQueue& entries, const Value* row) const;
  const TableWriter& partition_holding(EntryQueue& entries, const Value* row) const;
  void fill_generated(Execution& execution, Value* row, Arena& arena) const;
  const Value* as_triggers_see(Execution& execution, const Value* old_row, Arena& arena) const;
  bool passes_triggers(Execution& execution, TriggerEvent event, const Value* old_row, Value* new_row,
                       Arena& arena) const;
  void check_key(Execution& execution, const MisreadIndex& misread, const Value* row,
                 const Value* old_row) const;
  void check_bounds(Execution& execution, const Value* row) const;
  bool partition_admits(Execution& execution, TriggerEvent event, const Value* old_row, Value* new_row,
                        Arena& arena) const;
  std::pair<Bytes, Bytes> entry_in(const Index& index, const Value* row, RowBuffers& buffers) const;
  bool keeps_entry(const Index& index, const Value* old_row, const Value* new_row) const;
  void check_updated_row(Execution& execution, Bytes key, const Value* old_row, const Value* row) const;
  bool leaves_alone(const Expression& check, const Value* old_row, const Value* row) const;
  bool can_conflict(const Index& index, const Value* row) const;
  void add_entry(EntryQueue& entries, TriggerEvent event, const Index& index, Bytes key, Bytes value,
                 const Value* row) const;
  bool try_add_entry(Execution& execution, const Index& index, const Value* row) const;
  void add_entry(EntryQueue& entries, const Index& index, const Value* row) const;
  void add_row_without_key(Execution& execution) const;
  void require_unchanged(Execution& execution, Bytes key, const Value* old_row) const;
  void finish_row(EntryQueue& entries, TriggerEvent event, const Value* old_row, const Value* new_row) const;
  void capture(Execution& execution, const Value* old_row, const Value* new_row) const;  // W6.

  const Table& table_;
  bool is_partitioned_ = table_.is_partitioned();
  bool has_generated_ = false;
  const PartitionMap* partition_map_ = nullptr;  // For a partitioned table, and for a partition.
  RowFormat format_;
  bool encodes_for_partitions_ = false;  // They all have its constraints and its format.
  std::vector<const Expression*> checks_;
  std::vector<IndexFormat> indexes_;
  std::vector<std::vector<uint16_t>> columns_of_indexes_;  // Those that each one's entries depend on.
  std::vector<std::pair<TriggerEvent, const Index*>> random_indexes_;
  std::vector<MisreadIndex> misread_indexes_;
  TableReferences references_;
  std::vector<bool> touched_columns_;
  PartSet unchanged_parts_ = 0;
  std::shared_ptr<const TableTriggers> triggers_;  // Null if none can fire.
  std::shared_ptr<const PublishedTable> published_;
  std::vector<uint16_t> required_columns_;
  std::span<const Index> secondary_indexes_;
  std::vector<TableWriter> partitions_;
  std::vector<Assignment> generated_;
  std::vector<uint16_t> assigned_columns_;
};

}  // namespace spillway::sql
