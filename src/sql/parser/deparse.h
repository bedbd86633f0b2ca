// From an expression back to SQL text, which is how the catalog keeps defaults and checks.
#pragma once

#include <map>
#include <string>

#include "sql/parser/ast/expressions.h"

namespace spillway::sql {

// New values for quoted literals, and ids for the names of types, by their offset in the statement.
using Respellings = std::map<uint32_t, std::string>;

// The text parses back to the same tree when it follows "SELECT ". Fails with 0A000 on what no definition
// may hold: subqueries, parameters, aggregates and the like.
std::string deparse_expression(const ast::Expr& expression, const Respellings& respellings = {});

// The same, for after a column or its table has been renamed. Only OLD and NEW need their qualifiers kept.
std::string deparse_renaming_column(const ast::Expr& expression, std::string_view old_name,
                                    std::string_view new_name, bool keeps_qualifiers = false);

}  // namespace spillway::sql
