// The nodes around subqueries. Their arguments are the values of the outer query that they refer to. One
// without any runs at most once for a statement, when its result is first needed.
#pragma once

#include <vector>

#include "sql/expression/expression.h"

namespace spillway::sql {

struct PlannedSubquery {
  const Subquery* subquery;
  std::vector<Type> column_types;
  std::vector<const Expression*> arguments = {};  // For Subquery::pass().
  bool is_volatile = false;
  bool is_semi_join = false;     // See Expression.
  Domains domains = {};          // Of its first column.
  bool has_c_collation = false;  // Likewise.
};

const Expression* make_exists(const PlannedSubquery& planned, Arena& arena);
// NULL if there is no row; 21000 if there are several.
const Expression* make_scalar_subquery(const PlannedSubquery& planned, Arena& arena);
// The same for the result of `conversion`, which reads the columns of the row (row_subquery.h).
const Expression* make_row_subquery(const PlannedSubquery& planned, const Expression* conversion,
                                    Arena& arena);
// ARRAY(SELECT ...).
const Expression* make_array_subquery(const PlannedSubquery& planned, Arena& arena);
// A sorted array of the results of `conversion`, for each row.
const Expression* make_subquery_set(const PlannedSubquery& planned, const Expression* conversion,
                                    Arena& arena);

}  // namespace spillway::sql
