// UPDATE and DELETE, and the parts that INSERT shares with them.
#pragma once

#include <optional>
#include <vector>

#include "sql/executor/command.h"
#include "sql/executor/operators/row_lock.h"
#include "sql/executor/writes/table_writer.h"

namespace spillway::sql {

struct Returning {
  void emit(Execution& execution, Evaluation& evaluation, RowSink& sink) const {
    if (outputs.empty()) return;
    evaluation.assign(outputs);
    sink.row({execution.frame() + outputs.front().slot, outputs.size()});
  }

  ResultColumns columns;
  std::vector<Assignment> outputs;  // To consecutive slots.
};

// A SET clause. It makes the new row from the old one, which is locked, and stores it.
struct RowChange {
  void make_new_row(Execution& execution, Evaluation& evaluation, const Table& table) const;
  // False if a trigger has had the row skipped.
  bool apply(EntryQueue& entries, Evaluation& evaluation, const TableWriter& writer, Bytes key) const;

  Slot old_row = 0;
  Slot new_row = 0;
  std::vector<Assignment> subqueries;  // Each leaves a row whose fields several assignments read.
  std::vector<Assignment> assignments;
};

class Modification final : public Command {
 public:
  struct Parts {
    TableWriter writer;
    RowLock lock;
    OperatorPointer scan;
    Recheck recheck;
    // If the condition is exactly a primary key, that row is locked without being read first.
    std::vector<KeyPart> primary_key;
    std::optional<RowChange> change;  // Absent for DELETE.
    Returning returning;
    // The UPDATE returns nothing, changes no key and is not volatile: its row alone decides its answer.
    bool is_decided_by_row = false;
  };

  explicit Modification(Parts parts) : Command(parts.returning.columns), parts_(std::move(parts)) {}

  Completion run(Execution& execution, RowSink& sink) const override;
  void explain(Explanation& explanation) const override;
  bool flatten(OperationList& list) const override;

  const Parts& parts() const { return parts_; }
  // After an UPDATE by key that is decided by its row. Its answer may then not have to wait for the log.
  void excuse(Execution& execution) const { excuse(parts_.writer, parts_.lock, execution); }

 private:
  uint64_t modify_by_key(EntryQueue& entries, RowSink& sink) const;
  // The writer and the lock are those of the table, or of the row's partition. The key is in the buffers.
  uint64_t modify_at_key(const TableWriter& writer, const RowLock& lock, EntryQueue& entries,
                         Evaluation& evaluation, RowSink& sink) const;
  void excuse(const TableWriter& writer, const RowLock& lock, Execution& execution) const;
  bool would_succeed(const TableWriter& writer, const RowLock& lock, Execution& execution, Bytes value) const;
  uint64_t modify_by_scan(EntryQueue& entries, RowSink& sink) const;
  bool modify_locked(EntryQueue& entries, Evaluation& evaluation, Bytes key, RowSink& sink) const;

  Parts parts_;
};

}  // namespace spillway::sql
