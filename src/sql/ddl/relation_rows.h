// The row type of a table or a view changes with its columns, while a definition is text that lists a row's
// fields by position, or selects one by name (journal/no-table-rows-in-definitions.md).
//   RW1. No index, check, column default, generated column or domain has a value of such a type. It would
//        give another result for the same row after a change of the columns.
//   RW2. A view, a trigger's WHEN and the default of a parameter store no result, and may pass such values
//        on. They build none from a ROW or a literal. Only a view, which follows renames, selects a field.
//   RW3. Earlier versions have stored definitions that break these rules. They still work, and the columns
//        of the relation cannot change while one exists.
// Each function fails with 0A000.
#pragma once

#include <string>

#include "sql/executor/session_state.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

// RW1, for the stored text of an expression over that table's row. A domain has an empty table.
void require_no_relation_rows(const std::string& text, const Expression& bound, const Table& table,
                              const Schema& schema);
// RW1, for a new table that has copied definitions from another.
void require_no_relation_rows(const Table& table, const SessionState& session);
// RW2, for all that the planner has bound, apart from the queries of stored views.
void require_no_fixed_rows(const Planner& planner);
// RW3, before a column of the table or view is added, dropped, renamed or given another type. It answers
// for a table's partitions too.
void require_changeable_columns(const Object& relation, const SessionState& session);

}  // namespace spillway::sql
