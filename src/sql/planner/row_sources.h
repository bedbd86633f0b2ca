// Planning the sources of rows that are not tables.
#pragma once

#include "sql/planner/select.h"

namespace spillway::sql {

[[noreturn]] void fail_for_uneven_values();
PlannedQuery plan_values(ast::List<ast::Exprs> rows, Planner& planner);
// The rows of both sides, duplicates included.
BoundPointer bind_union(const ast::SetOperation& operation, Planner& planner);

// Two queries that leave their rows in the same slots, and with the same types.
struct UnionSides {
  PlannedQuery concatenated() &&;

  OperatorPointer left;
  OperatorPointer right;
  Slot first;
  std::vector<ResultColumn> columns;
};

// Takes the results of bind_operand().
UnionSides align_for_union(const BoundPointer& left, const BoundPointer& right, Planner& planner);

struct TableFunction {
  PlannedQuery query;
  bool is_scalar;                // Its name then stands for its one column, and not for a row.
  Type row_type;                 // If it is named, the first columns are its present fields.
  std::vector<Type> call_types;  // Several for unnest of several arrays.
};

// A function that returns no set gives one row, and one that returns records a column for each field.
TableFunction plan_table_function(const ast::FunctionRef& function, Planner& planner);

}  // namespace spillway::sql
