// TableWriter changes the rows of one table. It is immutable. A row is one value for each column.
//   W1. No row is stored that breaks a NOT NULL, CHECK or unique constraint.
//   W2. Each index changes together with the row.
// After a call fails the transaction holds part of the change, and must be rolled back.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/executor/execution.h"
#include "sql/expression/expression.h"
#include "sql/rows/row_format.h"

namespace spillway::sql {

struct Assignment {
  Slot slot;
  const Expression* value;
};

inline void assign(std::span<const Assignment> assignments, Value* frame, EvaluationContext& context) {
  for (const Assignment& assignment : assignments)
    frame[assignment.slot] = assignment.value->evaluate(context);
}

class TableWriter {
 public:
  // There is a check for each of the table's, over a frame that is just the row.
  TableWriter(const Table& table, std::vector<const Expression*> checks);

  const Table& table() const { return table_; }

  // For W1, before any of the calls below gets a new row.
  void check_constraints(Execution& execution, const Value* row) const;

  void insert(Execution& execution, const Value* row) const;
  // Gives the first unique index in which the row's key is taken, if there is one.
  const Index* try_insert(Execution& execution, const Value* row) const;
  [[noreturn]] void fail_as_duplicate(Execution& execution, const Index& index, const Value* row) const;

  // The caller has locked the row at `key`.
  void update(Execution& execution, Bytes key, const Value* old_row, const Value* new_row) const;
  void erase(Execution& execution, Bytes key, const Value* old_row) const;

  // False if the index is unique and has that key already.
  bool add_to_index(Execution& execution, const Index& index, Bytes key, const Value* row) const;

 private:
  const Table& table_;
  RowFormat format_;
  std::vector<const Expression*> checks_;
  std::vector<uint16_t> required_columns_;
  std::span<const Index> secondary_indexes_;
};

}  // namespace spillway::sql
