// INSERT, with ON CONFLICT.
#pragma once

#include <optional>
#include <vector>

#include "sql/executor/writes/modify.h"

namespace spillway::sql {

struct ConflictUpdate {
  RowLock lock;
  const Expression* condition = nullptr;
  RowChange change;
};

struct OnConflict {
  std::vector<const Index*> arbiters;
  std::optional<ConflictUpdate> update;  // Absent for DO NOTHING.
  // A conflict must be known before the next row begins, so an EntryQueue cannot overlap these misses.
  // If VALUES has several rows, this is the place of each row, for some of the arbiters.
  std::vector<std::vector<KeyHint>> hints = {};
  std::vector<std::vector<const Index*>> arbiters_of_partitions = {};  // By place.
};

class Insertion final : public Command {
 public:
  struct Parts {
    TableWriter writer;
    Slot row = 0;  // Where each new row is made, and where RETURNING finds it.
    // Each makes a whole row. With a query there is one, which is used for each of its results.
    std::vector<std::vector<Assignment>> rows;
    OperatorPointer query;
    std::optional<OnConflict> on_conflict;
    Returning returning;
    // Applications tell by `xmax = 0` that an upsert has inserted. It is 1 if the row was updated.
    std::optional<Slot> xmax;
    bool is_hinted = false;  // The plan's hints name all its entries.
  };

  explicit Insertion(Parts parts) : Command(parts.returning.columns), parts_(std::move(parts)) {}

  Completion run(Execution& execution, RowSink& sink) const override;
  void explain(Explanation& explanation) const override;
  bool flatten(OperationList& list) const override;

 private:
  EntryQueue::Expected expected_entries() const;
  void prefetch_arbiter(Execution& execution, Evaluation& evaluation, size_t row) const;

  Parts parts_;
};

}  // namespace spillway::sql
