// TableTriggers is the triggers that one statement's writes to one table may fire. It is immutable. A row is
// one value for each column, and null where the event has none.
//   TT1. Every row that a TableWriter changes has passed before_row(), and reaches after_row().
//   TT2. A row's index entries are all written before any function runs, since that may read or write them.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "sql/catalog/stored_function.h"
#include "sql/catalog/table.h"
#include "sql/executor/function_runner.h"
#include "sql/expression/expression.h"

namespace spillway::sql {

class Execution;
class SessionState;

struct BoundTrigger {
  const Trigger& trigger;
  const StoredFunction& function;
  const Expression* condition = nullptr;  // Over a frame of the old row and then the new one.
  bool watches_update = true;             // False if the statement sets none of the columns of its UPDATE OF.
};

class TableTriggers {
 public:
  TableTriggers(const Table& table, std::vector<BoundTrigger> triggers);

  const Table& table() const { return table_; }

  // Fires those for the whole statement, or queues them. See TQ3 and TQ4 in trigger_queue.h for a second
  // call.
  void begin_statement(Execution& execution, TriggerEvent event) const;
  // False if a trigger has the row skipped. The new row may be changed, to values that lie in the arena.
  bool before_row(Execution& execution, TriggerEvent event, const Value* old_row, Value* new_row,
                  Arena& arena) const;
  // Returns how many of the queue's events come before the row's work for foreign keys.
  size_t after_row(Execution& execution, TriggerEvent event, const Value* old_row,
                   const Value* new_row) const;

  // The rows are NEW and OLD, as records.
  Value fire(const BoundTrigger& bound, TriggerEvent event, std::span<const Value> rows,
             SessionState& session, Execution* caller, Arena& arena,
             const TransitionRows& transition = {}) const;
  // The same for a deferred trigger, which gets the names that it, its table and the columns have by now.
  void fire_deferred(const BoundTrigger& bound, TriggerEvent event, std::array<Value, 2> rows,
                     SessionState& session, Arena& arena) const;

 private:
  bool applies(const BoundTrigger& bound, Execution& execution, TriggerEvent event, const Value* old_row,
               const Value* new_row) const;
  Value pack(const Value* row, Arena& arena) const;

  const Table& table_;
  std::vector<BoundTrigger> triggers_;
  std::string shape_;
};

}  // namespace spillway::sql
