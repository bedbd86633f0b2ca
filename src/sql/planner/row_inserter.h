// RowInserter puts rows into a table for COPY: it fills in defaults, enforces the constraints and
// maintains the indexes. It is made while planning, and is immutable like its Command.
#pragma once

#include <span>
#include <vector>

#include "sql/executor/writes/table_writer.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

class RowInserter {
 public:
  // `columns` are the positions in the table of the values that insert() will get.
  RowInserter(Planner& planner, const Table& table, std::vector<size_t> columns);

  void begin_statement(Execution& execution) const {
    writer_.begin_statement(execution, TriggerEvent::insert);
  }
  // The values have their columns' types, modifiers included. It polls the execution. False if a trigger has
  // had the row skipped.
  bool insert(EntryQueue& entries, std::span<const Value> values) const;

 private:
  TableWriter writer_;
  Slot row_;
  std::vector<size_t> columns_;
  std::vector<const Expression*> checks_;  // See DomainGuard.
  std::vector<Assignment> defaults_;
};

}  // namespace spillway::sql
