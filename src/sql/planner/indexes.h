// The expressions of indexes: binding them, and recognising them in a statement.
#pragma once

#include "sql/planner/planner.h"
#include "sql/rows/index_format.h"

namespace spillway::sql {

struct RowWrites;

// Folded, over a frame that is just the table's row. Fails with 42P17 unless it is immutable (I4).
const Expression* plan_index_expression(const std::string& text, const Table& table, Plan& plan);
// An index's format leaves out the checks of domains, so that an old row can always be deleted. This
// condition has them, for a new entry. It is true or fails. Null if there are none.
const Expression* plan_index_checks(const Table& table, const Index& index, Plan& plan);

IndexFormat plan_index_format(const Table& table, const Index& index, Plan& plan);
// The same for an index of the plan's schema. The plan keeps it.
IndexFormat use_index_format(const Table& table, const Index& index, Plan& plan);

// A write that may make an entry needs the right to execute the functions that compute it.
void require_index_functions(const Table& table, const RowWrites& writes, Planner& planner);

// pg_dump writes lower(email::text) where the application writes lower(email), and likewise
// abs(price::numeric) for a domain that has a scale.
const Expression& without_relabelling(const Expression& value);

// Whether the two always have the same value, if the row that `of_index` reads begins at slot `first`.
bool matches_index_expression(const Expression& value, const Expression& of_index, Slot first);

// Whether the predicate holds for every row for which all the conditions do. It may miss that it does.
bool implies_predicate(Expressions conditions, const Expression& predicate, Slot first);

}  // namespace spillway::sql
