// The nodes that make rows, take them apart and test them (types/composite.h).
#pragma once

#include <span>
#include <vector>

#include "sql/expression/expression.h"
#include "sql/types/composite.h"

namespace spillway::sql {

// Each field has the type of its value.
const Expression* make_row(Type type, std::vector<CompositeField> fields, Expressions values, Arena& arena);
// These two are for a node that make_row() has made.
bool is_row_constructor(const Expression& node);
std::vector<CompositeField> fields_of_constructor(const Expression& node);
inline Expressions values_of_constructor(const Expression& node) { return node.arguments.subspan(1); }

const Expression* make_field(const Expression* row, size_t position, Type type, Arena& arena);
const Expression* make_field(const Expression* row, size_t position, const CompositeField& field,
                             Arena& arena);

// The value, once `check` has been evaluated over it as column 0.
const Expression* make_checked(const Expression* value, const Expression* check, Arena& arena);
// The same for each element that is not NULL.
const Expression* make_checked_elements(const Expression* array, const Expression* check, Arena& arena);
bool is_checked(const Expression& node);
// For an index, which is computed without a session, and must find the key of a stored row that fails them.
const Expression* without_checks(const Expression& root, Arena& arena);

// A row IS NULL if all its fields are, and IS NOT NULL if none is.
const Expression* make_row_null_test(const Expression* row, bool negated, Arena& arena);

// The Evaluator of a cast from any record to a named row type.
Value reshape_row(const Expression& cast, EvaluationContext& context);

}  // namespace spillway::sql
